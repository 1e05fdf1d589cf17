package rig_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// Every change below reaches at least one backup, although each incarnation may know of only some. So once both
// copies are read, in either order and however far apart, the book must hold the last answer about each id.
func TestAMergeGivesTheSameBookInAnyOrder(t *testing.T) {
	for first := range 2 {
		t.Run(fmt.Sprint("backup ", first, " first"), func(t *testing.T) {
			scriptOn(t, village, 12, func(s *stage) {
				s.LostSessions = true
				h := &forkedHistory{estranged: s.estrange(), answered: map[string]lastAnswer{}}
				for range 4 {
					h.live()
					h.fail()
				}
				h.live()
				h.loseDisk(first)
				h.Run(world.Span{Max: 2 * pastDead}.Draw(h.Rand))
				h.withBoth()
				h.compare()
			})
		})
	}
}

// forkedHistory makes random calls about a few ids, and remembers what it was told.
type forkedHistory struct {
	*estranged
	answered    map[string]lastAnswer
	incarnation int
}

type lastAnswer struct {
	call.Reservation
	incarnation int
}

const forkedIDs = 12

// live makes calls, while first one backup is away and then perhaps the other.
func (h *forkedHistory) live() {
	for range 2 {
		for range 15 {
			h.call()
		}
		h.settle()
		if h.Rand.IntN(2) == 0 {
			h.Run(pastDead)
		}
		if h.Rand.IntN(3) == 0 {
			h.onlyWith(h.Rand.IntN(2))
		}
	}
}

func (h *forkedHistory) call() {
	r := call.Request{ID: fmt.Sprint("id", h.Rand.IntN(forkedIDs))}
	rate, ttl := unit.Kbps(1+h.Rand.IntN(10000)), [...]time.Duration{40 * time.Second, time.Hour, 2 * time.Hour}[h.Rand.IntN(3)]
	switch r.Op = [...]call.Op{call.Reserve, call.Reserve, call.Extend, call.Modify, call.Release}[h.Rand.IntN(5)]; r.Op {
	case call.Reserve:
		r.Path, r.Rate, r.TTL = "out", rate, ttl
	case call.Extend:
		r.TTL = ttl
	case call.Modify:
		r.Rate = rate
	}
	switch a := h.ask(h.id, r); {
	case a.Outcome != call.OK:
	case r.Op == call.Release:
		delete(h.answered, r.ID)
	default:
		h.answered[r.ID] = lastAnswer{a.Reservation, h.incarnation}
	}
}

func (h *forkedHistory) fail() {
	h.incarnation++
	if h.Rand.IntN(3) == 0 {
		h.losePower()
	} else {
		h.loseDisk(h.Rand.IntN(2))
	}
	if h.Rand.IntN(6) == 0 {
		h.settle()
		h.endFences(operator.FenceChoice{Every: true})
		maps.DeleteFunc(h.answered, func(_ string, a lastAnswer) bool { return a.incarnation < h.incarnation })
	}
}

func (h *forkedHistory) compare() {
	for i := range forkedIDs {
		id := fmt.Sprint("id", i)
		want, got := h.answered[id], h.ask(h.id, call.Request{Op: call.Get, ID: id}).Reservation
		switch left := want.Expires.Sub(h.Time()); {
		case left.Abs() < time.Second:
		case left < 0:
			h.expectEnded(id)
		case got.Rate != want.Rate || got.Expires != want.Expires:
			h.failf(check.BadMerge, "%s was last answered %+v, and is restored as %+v", id, want.Reservation, got)
		}
	}
}
