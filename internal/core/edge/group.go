package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// The members of a group share one stream. Each link, and each limit on it, is charged the highest
// rate among the members that cross it. Restored reservations are not members, since a fence covers them.

// group is the live members of one group. A nil group has none.
type group struct {
	name    string
	cohorts []cohort
}

// cohort is the members of a group that are on one route. It is never empty.
type cohort struct {
	route *route
	rates []rateCount // They are sorted by rate.
}

type rateCount struct {
	rate    unit.Kbps
	members int
}

func (c *cohort) highest() unit.Kbps { return c.rates[len(c.rates)-1].rate }

func (c *cohort) find(rate unit.Kbps) (int, bool) {
	return slices.BinarySearchFunc(c.rates, rate, func(r rateCount, rate unit.Kbps) int { return cmp.Compare(r.rate, rate) })
}

// charge is what the group takes of a share, leaving out one member if that belongs to it.
func (g *group) charge(s *share, without *holding) (rate unit.Kbps) {
	if g == nil {
		return 0
	}
	for i := range g.cohorts {
		c := &g.cohorts[i]
		rates := c.rates
		if without.group == g && without.route == c.route && rates[len(rates)-1] == (rateCount{without.rate, 1}) {
			rates = rates[:len(rates)-1]
		}
		if len(rates) > 0 && rates[len(rates)-1].rate > rate && c.route.crosses(s) {
			rate = rates[len(rates)-1].rate
		}
	}
	return rate
}

// groupTable holds the groups that have members.
type groupTable struct {
	byName map[string]*group
	memory int // It is about how many bytes they take.
}

// About how many bytes the parts of a group take, with their room to grow.
const (
	groupMemory  = 128
	cohortMemory = 64
	rateMemory   = 32
)

// join makes a reservation a member of the named group.
func (t *groupTable) join(name []byte, r *route, rate unit.Kbps) {
	g := t.byName[string(name)]
	if g == nil {
		g = &group{name: string(name)}
		t.byName[g.name] = g
		t.memory += groupMemory + len(name)
	}
	i := slices.IndexFunc(g.cohorts, func(c cohort) bool { return c.route == r })
	if i < 0 {
		g.cohorts = append(g.cohorts, cohort{route: r, rates: []rateCount{{rate, 1}}})
		t.memory += cohortMemory + rateMemory
		r.grouped += rate
		return
	}
	c := &g.cohorts[i]
	r.grouped += max(0, rate-c.highest())
	at, known := c.find(rate)
	if !known {
		c.rates = slices.Insert(c.rates, at, rateCount{rate: rate})
		t.memory += rateMemory
	}
	c.rates[at].members++
}

// leave takes a member out of its group.
func (t *groupTable) leave(h *holding) {
	g := h.group
	i := slices.IndexFunc(g.cohorts, func(c cohort) bool { return c.route == h.route })
	c := &g.cohorts[i]
	at, _ := c.find(h.rate)
	if c.rates[at].members--; c.rates[at].members > 0 {
		return
	}
	h.route.grouped -= c.highest()
	t.memory -= rateMemory
	if c.rates = slices.Delete(c.rates, at, at+1); len(c.rates) > 0 {
		h.route.grouped += c.highest()
		return
	}
	t.memory -= cohortMemory
	if g.cohorts = slices.Delete(g.cohorts, i, i+1); len(g.cohorts) == 0 {
		delete(t.byName, g.name)
		t.memory -= groupMemory + len(g.name)
	}
}

// chargeAll adds what the group takes to the use of every share that it crosses.
func (g *group) chargeAll() {
	for i, c := range g.cohorts {
		for _, s := range c.route.shares {
			if !slices.ContainsFunc(g.cohorts[:i], func(earlier cohort) bool { return earlier.route.crosses(s) }) {
				s.used += g.charge(s, &holding{})
			}
		}
	}
}
