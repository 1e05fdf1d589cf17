package rig_test

import (
	"fmt"
	"maps"
	"slices"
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

// The same history is played twice, and only the order of the last two copies differs. Every holder that an id has had then asks for it back.
func TestAMergeGivesTheSameAnswersToRegainsInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			var answers [2][]string
			for first := range answers {
				s := stageOn(t, village(), seed)
				if v := s.Play(func() { s.begin(); answers[first] = s.regainsAfterMerge(first) }); v != nil {
					t.Fatal(v)
				}
			}
			for i := range answers[0] {
				if answers[0][i] != answers[1][i] {
					t.Errorf("in one order %s, and in the other %s", answers[0][i], answers[1][i])
				}
			}
		})
	}
}

func (s *stage) regainsAfterMerge(first int) (answers []string) {
	h := &forkedHistory{estranged: s.estrange(), answered: map[string]lastAnswer{}}
	for range h.Rand.IntN(4) {
		h.live()
		h.fail()
	}
	h.live()
	if h.Rand.IntN(2) == 0 { // One backup is left with a closed copy.
		h.withBoth()
		h.stop(h.id)
		h.away = []unit.NodeID{h.keepers[h.Rand.IntN(2)]}
		h.restart()
	}
	h.live()
	gap := world.Span{Max: 2 * pastDead}.Draw(h.Rand)
	h.loseDisk(first)
	h.Run(gap)
	h.withBoth()
	h.Run(2 * pastDead) // A tombstone's minute may have begun when its copy came.
	h.compare()
	for _, r := range h.holders {
		a := h.ask(h.id, regainOf(r.Reservation))
		if r.released && a.Outcome == call.OK {
			h.failf(check.Revived, "%+v was released, and is regained", r.Reservation)
		}
		answers = append(answers, fmt.Sprintf("%s at revision %d has outcome %d", r.ID, r.Revision, a.Outcome))
	}
	return answers
}

// Here some changes reach no backup, and the copies come when they will.
func TestNoMergeTellsALiveSessionThatItHasEnded(t *testing.T) {
	scriptOn(t, village, 12, func(s *stage) {
		h := &forkedHistory{estranged: s.estrange(), answered: map[string]lastAnswer{}}
		for range 5 {
			h.live()
			if h.Rand.IntN(3) == 0 {
				h.withBoth()
				h.stop(h.id)
				h.away = []unit.NodeID{h.keepers[h.Rand.IntN(2)]}
				h.restart()
			}
			h.away = h.keepers
			h.live()
			h.Check.Excuse(h.id)
			h.loseDisk(h.Rand.IntN(2))
			if h.Rand.IntN(3) == 0 {
				h.losePower()
			}
			h.Run(world.Span{Max: pastDead}.Draw(h.Rand))
			if h.Rand.IntN(2) == 0 {
				h.withBoth()
			}
			h.releaseAgain()
			h.regainSome()
		}
	})
}

// releaseAgain keeps a reservation that a stale copy has brought back from being renewed, which would make it both released and live.
func (h *forkedHistory) releaseAgain() {
	for _, r := range h.holders {
		if !r.released {
			continue
		}
		if a := h.ask(h.id, call.Request{Op: call.Get, ID: r.ID}); a.Outcome == call.OK && a.Reservation.Revision.SameLife(r.Revision) {
			h.release(r.ID)
			delete(h.answered, r.ID)
		}
	}
}

func (h *forkedHistory) regainSome() {
	for _, id := range slices.Sorted(maps.Keys(h.answered)) {
		last := h.answered[id]
		if last.Expires.Sub(h.Time()) < time.Second || h.Rand.IntN(2) == 0 {
			continue
		}
		switch a := h.ask(h.id, regainOf(last.Reservation)); a.Outcome {
		case call.OK:
			h.answered[id] = lastAnswer{a.Reservation, h.incarnation}
		case call.NotFound:
			h.failf(check.Lost, "%+v is live, and its regain is answered %+v", last.Reservation, a)
		}
	}
}

func regainOf(r call.Reservation) call.Request {
	return call.Request{Op: call.Reserve, ID: r.ID, Revision: r.Revision, Path: "out", Rate: 1, TTL: time.Hour, Wait: time.Second / 2}
}

// forkedHistory makes random calls about a few ids, and remembers what it was told.
type forkedHistory struct {
	*estranged
	answered    map[string]lastAnswer
	incarnation int
	holders     []formerAnswer // Each reservation that was ever shown is here once.
}

type formerAnswer struct {
	call.Reservation
	released bool
}

// holderOf returns the place of a reservation among the holders.
func (h *forkedHistory) holderOf(r call.Reservation) *formerAnswer {
	i := slices.IndexFunc(h.holders, func(f formerAnswer) bool { return f.ID == r.ID && f.Revision.SameLife(r.Revision) })
	if i < 0 {
		i, h.holders = len(h.holders), append(h.holders, formerAnswer{})
	}
	return &h.holders[i]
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
	h.tell(r)
}

func (h *forkedHistory) tell(r call.Request) *call.Answer {
	a := h.ask(h.id, r)
	h.remember(r, a)
	return a
}

func (h *forkedHistory) remember(r call.Request, a *call.Answer) {
	switch {
	case a.Outcome != call.OK:
	case r.Op == call.Release && r.Revision != 0 && !r.Revision.SameLife(h.answered[r.ID].Revision):
		h.holderOf(call.Reservation{ID: r.ID, Revision: r.Revision}).released = true
	case r.Op == call.Release:
		if last, found := h.answered[r.ID]; found {
			h.holderOf(last.Reservation).released = true
		}
		delete(h.answered, r.ID)
	default:
		*h.holderOf(a.Reservation) = formerAnswer{Reservation: a.Reservation}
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
	panic("not ported yet")
}
