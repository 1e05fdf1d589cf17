package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Single random calls seldom line up as these episodes do. Each takes all of the ids through one more loss, in a random order of episodes.
func TestMergesKeepEveryAnswerThroughEpisodesOfDoubt(t *testing.T) {
	scriptOn(t, village, 24, func(s *stage) {
		h := &forkedHistory{estranged: s.estrange(), answered: map[string]lastAnswer{}}
		episodes := []func(){h.regainOverFormerHolders, h.modifyStaleEntries, h.releaseInSharedFrames}
		for range 3 {
			h.releaseAll()
			h.Run(2 * pastDead)
			h.forSome(func(id string) { h.tell(reserving(id, episodeTTL)) })
			h.settle()
			episodes[h.Rand.IntN(len(episodes))]()
			if h.Rand.IntN(2) == 0 {
				h.loseDisk(h.Rand.IntN(2))
			}
			h.Run(world.Span{Max: 2 * episodeTTL}.Draw(h.Rand))
			h.withBoth()
			h.Run(2 * pastDead)
			h.compare()
			h.expectNoneRegainedThatWasReleased()
		}
	})
}

const episodeTTL = 3 * time.Minute

func reserving(id string, ttl time.Duration) call.Request {
	return call.Request{Op: call.Reserve, ID: id, Path: "out", Rate: unit.Mbps, TTL: ttl, Wait: time.Second / 2}
}

func (h *forkedHistory) forSome(visit func(id string)) {
	for i := range forkedIDs {
		if h.Rand.IntN(4) > 0 {
			visit(fmt.Sprint("id", i))
		}
	}
}

func (h *forkedHistory) releaseAll() {
	for i := range forkedIDs {
		h.tell(call.Request{Op: call.Release, ID: fmt.Sprint("id", i)})
	}
}

func (h *forkedHistory) expectNoneRegainedThatWasReleased() {
	for _, r := range h.holders {
		if r.released && h.ask(h.id, regainOf(r.Reservation)).Outcome == call.OK {
			h.failf(check.Revived, "%+v was released, and is regained", r.Reservation)
		}
	}
}

// passOnSome gives some ids new holders, and returns those.
func (h *forkedHistory) passOnSome() (successors []call.Reservation) {
	var ids []string
	h.forSome(func(id string) {
		h.tell(call.Request{Op: call.Release, ID: id})
		ids = append(ids, id)
	})
	h.Run(pastDead)
	for _, id := range ids {
		if a := h.tell(reserving(id, time.Hour)); a.Outcome == call.OK {
			successors = append(successors, a.Reservation)
		}
	}
	return successors
}

func (h *forkedHistory) regainOverFormerHolders() {
	h.away = h.keepers
	successors := h.passOnSome()
	h.Check.Excuse(h.id)
	keeper := h.Rand.IntN(2)
	h.loseDisk(keeper)
	for _, r := range successors {
		h.within(10*time.Second, "a successor regains its id", func() bool { return h.tell(regainOf(r)).Outcome == call.OK })
	}
	h.releaseAgain()
	h.loseDisk(1 - keeper)
}

func (h *forkedHistory) modifyStaleEntries() {
	keeper := h.Rand.IntN(2)
	h.onlyWith(keeper)
	h.forSome(func(id string) { h.tell(call.Request{Op: call.Extend, ID: id, TTL: time.Hour}) })
	successors, stays := h.passOnSome(), map[string]bool{}
	for _, r := range successors {
		stays[r.ID] = h.Rand.IntN(2) == 0
	}
	h.loseDisk(1 - keeper)
	h.forSome(func(id string) {
		if stays[id] { // See TestKnownIssueARestoredFormerHolderThatRenewsKeepsTheIDFromItsSuccessor.
			return
		}
		before := h.answered[id]
		h.tell(call.Request{Op: call.Modify, ID: id, Rate: 500, Wait: time.Second / 2})
		if after := h.answered[id]; after.Revision.SameLife(before.Revision) && after.Expires < before.Expires {
			after.Expires = before.Expires // A Modify takes no extension back.
			h.answered[id] = after
		}
	})
	for _, r := range successors {
		if !stays[r.ID] {
			h.tell(call.Request{Op: call.Release, ID: r.ID, Revision: r.Revision})
		}
	}
}

func (h *forkedHistory) releaseInSharedFrames() {
	h.losePower()
	h.forSome(func(id string) {
		named := h.answered[id].Revision
		first := [...]call.Request{{Op: call.Release, ID: id, Revision: named}, {Op: call.Extend, ID: id, Revision: named, TTL: time.Hour}}[h.Rand.IntN(2)]
		h.AskTogether(h.id, []call.Request{first, {Op: call.Release, ID: id}}, func(r call.Request, a *call.Answer) {
			if r.Op == call.Release {
				h.remember(r, a)
			}
		})
	})
	h.settle()
	h.Run(world.Span{Max: 3 * pastDead}.Draw(h.Rand))
	h.losePower()
}

func TestAReleaseInTheFrameOfARenewalOutlastsAPowerLossDuringARestart(t *testing.T) {
	scriptOn(t, separateStewards, 2, func(s *stage) {
		edge, r := s.outsider(), s.request("home", unit.Mbps, time.Hour)
		s.stop(edge)
		s.startApartFrom(edge, core)
		s.awaitAdmitsInPart(edge)
		s.obtain(10*time.Second, "an admit", edge, r)
		r.Revision = s.ask(edge, call.Request{Op: call.Get, ID: r.ID}).Reservation.Revision
		s.AskTogether(edge, []call.Request{{Op: call.Extend, ID: r.ID, TTL: time.Hour}, {Op: call.Release, ID: r.ID}}, func(r call.Request, a *call.Answer) {
			if a.Outcome != call.OK {
				s.t.Errorf("%+v is answered %+v", r, a)
			}
		})
		s.Run(2 * call.DeadTime)
		s.Net.Blocked = nil
		s.cutPower([]unit.NodeID{edge})
		s.Start(edge)
		s.within(10*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		if a := s.ask(edge, r); a.Outcome != call.NotFound {
			s.failf(check.Revived, "its regain gives %+v", a)
		}
	})
}
