// Package fair shares what an edge has little of among its tenants, by one rule: a tenant may take more only while
// it holds less than twice what is free. So one tenant gets at most two thirds, an idle tenant has nothing
// set aside, and whoever holds less than a flood does is not refused for it. See journal/tenants.md.
package fair

import (
	"strings"

	"headroom/internal/core/unit"
)

// Allows reports whether a tenant that holds so much of something may take more of it.
func Allows(held, free int) bool { return held < 2*free }

// Seats counts who has the places in something of a fixed size. The zero value has none taken.
type Seats struct {
	taken int
	held  map[unit.Tenant]int
}

// Fit reports whether a tenant may take some more out of so many seats. Unless they are shared, it may take them all.
func (s *Seats) Fit(t unit.Tenant, more, of int, shared bool) bool {
	free := of - s.taken - (more - 1) // So many are free when it takes its last.
	return free > 0 && (!shared || Allows(s.held[t]+more-1, free))
}

// Left is how many more seats would Fit, one at a time.
func (s *Seats) Left(t unit.Tenant, of int, shared bool) int {
	free := of - s.taken
	if shared {
		free -= (free + s.held[t]) / 3
	}
	return max(free, 0)
}

// Add counts seats that a tenant takes, or gives up if the number is negative.
func (s *Seats) Add(t unit.Tenant, seats int) {
	if s.held == nil {
		s.held = map[unit.Tenant]int{}
	}
	s.taken += seats
	if held := s.held[t] + seats; held == 0 {
		delete(s.held, t)
	} else {
		s.held[unit.Tenant(strings.Clone(string(t)))] = held
	}
}
