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

// These stories take random calls through one break after another.

// Every change reaches at least one backup, so whichever answers first, and however late the other, the book must hold the last answer about each id.
func TestBreaksKeepEveryAnswerThatABackupHas(t *testing.T) {
	scriptOn(t, village, 24, func(s *stage) {
		h := newHistory(s)
		for range 5 {
			for range 2 {
				if h.calls(); h.Rand.IntN(3) == 0 {
					h.onlyWith(h.Rand.IntN(2))
				}
			}
			h.settle()
			if h.Machines[h.id].PowerOff(); h.Rand.IntN(3) > 0 {
				h.Replace(h.id)
			}
			h.startWithALateBackup()
			h.compare()
			h.expectNoneAdmittedThatWasReleased()
			h.maybeEndFences()
			h.maybeLeaveAClosedCopy()
		}
	})
}

// Here the last changes reach no backup. The book must be as it was before them, and no caller that holds a reservation may be told that it has ended.
func TestATailIsUndoneWholeAndNoLiveSessionIsToldThatItHasEnded(t *testing.T) {
	scriptOn(t, village, 24, func(s *stage) {
		h := newHistory(s)
		for range 5 {
			h.calls()
			h.maybeLeaveAClosedCopy()
			shipped := maps.Clone(h.answered)
			h.away = h.keepers
			h.calls()
			held := h.answered
			h.Machines[h.id].PowerOff()
			h.Replace(h.id)
			if h.startWithALateBackup(); h.Rand.IntN(3) == 0 {
				h.losePower()
			}
			h.answered = shipped
			h.compare()
			h.reserveAgain(held)
			h.settle()
		}
	})
}

// history makes random calls about a few ids, and remembers what it was told.
type history struct {
	*estranged
	answered map[string]call.Reservation
	released []call.Reservation
}

const historyIDs = 12

func newHistory(s *stage) *history {
	return &history{estranged: s.estrange(), answered: map[string]call.Reservation{}}
}

// calls makes some, of which a few share a frame, and may then let their tombstones go.
func (h *history) calls() {
	for range 15 {
		batch := []call.Request{h.draw()}
		if h.Rand.IntN(4) == 0 {
			batch = append(batch, h.draw())
			batch[1].ID = batch[0].ID
		}
		h.AskTogether(h.id, batch, h.remember)
		h.Run(world.Span{Min: 2 * tick, Max: 20 * tick}.Draw(h.Rand))
	}
	if h.settle(); h.Rand.IntN(2) == 0 {
		h.Run(pastDead)
	}
}

func (h *history) draw() call.Request {
	r := call.Request{ID: fmt.Sprint("id", h.Rand.IntN(historyIDs))}
	rate, ttl := unit.Kbps(1+h.Rand.IntN(10000)), [...]time.Duration{40 * time.Second, time.Hour, 2 * time.Hour}[h.Rand.IntN(3)]
	switch r.Op = [...]call.Op{call.Reserve, call.Reserve, call.Extend, call.Modify, call.Release}[h.Rand.IntN(5)]; r.Op {
	case call.Reserve:
		r.Path, r.Rate, r.TTL = "out", rate, ttl
	case call.Extend:
		r.TTL = ttl
	case call.Modify:
		r.Rate = rate
	}
	return r
}

func (h *history) remember(r call.Request, a *call.Answer) {
	switch last, found := h.answered[r.ID]; {
	case a.Outcome != call.OK:
	case r.Op != call.Release:
		h.answered[r.ID] = a.Reservation
	case found:
		h.released = append(h.released, last)
		delete(h.answered, r.ID)
	}
}

func (h *history) startWithALateBackup() {
	h.away = []unit.NodeID{h.keepers[h.Rand.IntN(2)]}
	h.Start(h.id)
	h.Run(world.Span{Max: pastDead}.Draw(h.Rand))
	h.withBoth()
}

func (h *history) maybeLeaveAClosedCopy() {
	if h.Rand.IntN(3) == 0 {
		h.stop(h.id)
		h.away = []unit.NodeID{h.keepers[h.Rand.IntN(2)]}
		h.restart()
	}
}

func (h *history) maybeEndFences() {
	if h.Rand.IntN(6) == 0 {
		h.endFences(operator.FenceChoice{Every: true})
		h.compare()
	}
}

func (h *history) compare() {
	for i := range historyIDs {
		id := fmt.Sprint("id", i)
		want, got := h.answered[id], h.get(h.id, id).Reservation
		switch left := want.Expires.Sub(h.Time()); {
		case left.Abs() < time.Second:
		case left < 0:
			h.expectEnded(id)
		case got.Rate != want.Rate || got.Expires != want.Expires || got.Revision != want.Revision:
			h.failf(check.Altered, "%s should be %+v, and is restored as %+v", id, want, got)
		}
	}
}

func askingBack(r call.Reservation) call.Request {
	return call.Request{Op: call.Reserve, ID: r.ID, Revision: r.Revision, Path: "out", Rate: 1, TTL: time.Hour, Wait: time.Second / 2}
}

func (h *history) expectNoneAdmittedThatWasReleased() {
	for _, r := range h.released {
		if h.ask(h.id, askingBack(r)).Outcome == call.OK {
			h.failf(check.Revived, "%+v was released, and is admitted again", r)
		}
	}
}

func (h *history) reserveAgain(held map[string]call.Reservation) {
	for _, id := range slices.Sorted(maps.Keys(held)) {
		if held[id].Expires.Sub(h.Time()) < time.Second {
			continue
		}
		r := askingBack(held[id])
		a := h.ask(h.id, r)
		if h.remember(r, a); a.Outcome == call.NotFound || a.Outcome == call.Ended {
			h.failf(check.Lost, "%+v is live, and its Reserve is answered %+v", held[id], a)
		}
	}
}
