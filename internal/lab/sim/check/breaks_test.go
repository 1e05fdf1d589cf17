package check_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

func (h *history) step() { h.checker.Stepped(h.Machines[0], h) }

// restart has edge 0 begin a new incarnation a second later, from a log that ends at a mark.
func (h *history) restart(from unit.Mark) {
	h.Run(time.Second)
	h.edge.Verdict, h.edge.From, h.edge.Accounts, h.edge.InDoubt = view.Broke, from, nil, true
	h.edge.Written = unit.Mark{Incarnation: unit.IncarnationAt(h.Time())}.At(from.In(from.Run))
	h.beginRun()
	h.step()
}

func (h *history) breakAt(from unit.Mark) {
	h.checker.Crashed(h.Machines[0])
	h.checker.Excuse(0)
	h.restart(from)
}

// loseTail has edge 0 do something that no copy gets.
func (h *history) loseTail(tail func()) {
	copied := h.edge.Saved
	tail()
	h.breakAt(copied)
}

// hold shows edge 0 with a quota that is all in use.
func (h *history) hold(quota unit.Kbps) {
	h.edge.Accounts = []view.Account{{CheckedIn: true, Horizon: world.Origin.Add(time.Minute), Links: []view.Share{{Quota: quota, Used: quota}}}}
	h.step()
}

// fence shows a later ledger, which has checked edge 0 in and holds 60 kbps for its first incarnation.
func (h *history) fence() {
	h.commit(100)
	h.ledger.Edges = slices.Clone(h.ledger.Edges)
	h.ledger.Edges[0].Heard = h.edge.Saved
	h.split(60, time.Minute)
	h.ledger.Links[0].Holders[1].Incarnation = 1
}

func (h *history) modify(rate unit.Kbps) {
	h.call(0, call.Request{Op: call.Modify, ID: "r", Rate: rate}, shown(rate, h.expires))
}

func TestABreakUndoesItsTailWholeAndNothingElse(t *testing.T) {
	lowerInTail := func(h *history) { h.modify(45); h.loseTail(func() { h.modify(40) }) }
	inFlight := func(h *history) {
		h.send(0, call.Request{Op: call.Modify, ID: "r", Rate: 40})
		h.sync()
		h.breakAt(h.edge.Saved)
	}
	judge(t, []story{
		{"restored as it was", "", func(h *history) { h.breakAt(h.edge.Saved); h.get(h.unconfirmed(50)) }},
		{"restored with other terms", check.Altered, func(h *history) { h.breakAt(h.edge.Saved); h.get(h.unconfirmed(49)) }},
		{"missing from the log that had it", check.Lost, func(h *history) { h.breakAt(h.edge.Saved); h.get(maybeLost) }},
		{"missing after a second break", check.Lost, func(h *history) { h.breakAt(h.edge.Saved); h.breakAt(h.edge.Saved); h.get(maybeLost) }},
		{"missing from an empty log", "", func(h *history) { h.breakAt(unit.Mark{}); h.get(maybeLost) }},
		{"found in an empty log", check.Altered, func(h *history) { h.breakAt(unit.Mark{}); h.get(h.unconfirmed(50)) }},
		{"restored after its release", check.Revived, func(h *history) { h.call(0, release, ok); h.breakAt(h.edge.Saved); h.get(h.unconfirmed(50)) }},
		{"a release in the tail undone", "", func(h *history) { h.loseTail(func() { h.call(0, release, ok) }); h.get(h.unconfirmed(50)) }},
		{"a release in the tail kept", check.Lost, func(h *history) { h.loseTail(func() { h.call(0, release, ok) }); h.get(maybeLost) }},
		{"a change in the tail undone", "", func(h *history) { lowerInTail(h); h.get(h.unconfirmed(45)) }},
		{"a change in the tail kept", check.Altered, func(h *history) { lowerInTail(h); h.get(h.unconfirmed(40)) }},
		{"a change before the tail undone", check.Altered, func(h *history) { lowerInTail(h); h.get(h.unconfirmed(50)) }},
		{"an unanswered change in the last frame", "", func(h *history) { inFlight(h); h.get(h.unconfirmed(40)) }},
		{"an unanswered change that missed it", "", func(h *history) { inFlight(h); h.get(h.unconfirmed(50)) }},
		{"an old disk that continues", check.Lost, func(h *history) { h.checker.Crashed(h.Machines[0]); h.checker.Excuse(0); h.get(notFound) }},
		{"a lost admit's bandwidth used", check.Overbooked, func(h *history) { h.breakAt(unit.Mark{}); h.edge.Verdict = view.ClosedLog; h.admit(1, 51) }},
	})
}

func TestAConfirmationAfterABreakMustFitTheQuotaAlone(t *testing.T) {
	restore := func(h *history, quota unit.Kbps) {
		h.take("q", 10, "l")
		h.breakAt(h.edge.Saved)
		h.commit(100)
		h.hold(quota)
	}
	goOn := func(h *history) {
		h.checker.Crashed(h.Machines[0])
		h.edge.Verdict = view.ClosedLog
		h.step()
	}
	readQ := func(h *history) {
		a := shown(10, h.expires)
		a.Reservation.ID = "q"
		h.call(0, call.Request{Op: call.Get, ID: "q"}, a)
	}
	judge(t, []story{
		{"a later process's lowering that fits", "", func(h *history) { restore(h, 30); goOn(h); h.modify(20) }},
		{"one that leaves the account overdrawn", check.Overdrawn, func(h *history) { restore(h, 29); goOn(h); h.modify(20) }},
		{"its new id beside restored ones", check.Overdrawn, func(h *history) { restore(h, 10); goOn(h); h.take("new", 10, "l") }},
		{"its lowering of what was granted before", "", func(h *history) { restore(h, 20); h.modify(20); goOn(h); h.modify(15) }},
		{"its read of what a read confirmed before", "", func(h *history) { restore(h, 10); readQ(h); goOn(h); readQ(h) }},
		{"its first read to confirm", check.Overdrawn, func(h *history) { restore(h, 10); goOn(h); readQ(h) }},
		{"a lowering that fits", "", func(h *history) { restore(h, 20); h.modify(20) }},
		{"one that does not", check.Overdrawn, func(h *history) { restore(h, 19); h.modify(20) }},
		{"a new id that fits beside a confirmed one", "", func(h *history) { restore(h, 30); h.modify(20); h.take("new", 10, "l") }},
		{"a new id that does not", check.Overdrawn, func(h *history) { restore(h, 29); h.modify(20); h.take("new", 10, "l") }},
		{"a read that says unconfirmed", "", func(h *history) { restore(h, 10); h.get(h.unconfirmed(50)) }},
		{"a repeat that says so", check.Overdrawn, func(h *history) { restore(h, 10); h.call(0, reserve(50), h.unconfirmed(50)) }},
		{"an expiry past the horizon", check.Overdrawn, func(h *history) { restore(h, 30); h.edge.Accounts[0].Horizon = h.expires - 1; h.modify(20) }},
	})
}

func TestCallersCanTellThatATailWasLost(t *testing.T) {
	revision := call.FirstRevision(world.Origin)
	again := call.Request{Op: call.Reserve, ID: "q", Links: []string{"l"}, Rate: 5, TTL: ttl}
	admit := func(h *history) {
		a := h.fresh("q", 5, "", "l")
		a.Reservation.Revision = revision
		h.call(0, again, a)
	}
	ask := func(op call.Op, a call.Answer) func(*history) {
		return func(h *history) {
			h.loseTail(func() { admit(h) })
			h.fence()
			r := again
			r.Op, r.Revision = op, revision
			h.call(0, r, a)
		}
	}
	unknown := call.Request{Op: call.Get, ID: "x"}
	judge(t, []story{
		{"an Extend that is told so", "", ask(call.Extend, maybeLost)},
		{"one that is not found", check.Lost, ask(call.Extend, notFound)},
		{"a Modify that is called outdated", check.HiddenLoss, ask(call.Modify, call.Answer{Outcome: call.Outdated})},
		{"a Release that is told so", check.NeedlessDoubt, ask(call.Release, maybeLost)},
		{"a Reserve that is told so", check.NeedlessDoubt, ask(call.Reserve, maybeLost)},
		{"one that must wait", "", ask(call.Reserve, call.Answer{Outcome: call.Rejected, Reason: call.CatchingUp})},
		{"one that finds the link full", check.Lost, func(h *history) {
			h.breakAt(unit.Mark{})
			h.call(0, reserve(50), call.Answer{Outcome: call.Rejected, Reason: call.LinkFull})
		}},
		{"an unknown id while a fence stands", check.HiddenLoss, func(h *history) { h.breakAt(h.edge.Saved); h.fence(); h.call(0, unknown, notFound) }},
		{"an unknown id with no fence", "", func(h *history) { h.breakAt(h.edge.Saved); h.call(0, unknown, notFound) }},
		{"doubt that is over", check.NeedlessDoubt, func(h *history) { h.breakAt(h.edge.Saved); h.edge.InDoubt = false; h.call(0, unknown, maybeLost) }},
		{"doubt with no break", check.NeedlessDoubt, func(h *history) { h.call(0, unknown, maybeLost) }},
	})
}

func TestEventsGoOnAcrossABreak(t *testing.T) {
	// A reader has the admit's event, and that of a change in the tail.
	read := func(h *history) {
		h.events(0, h.event(call.Admitted, 50))
		h.loseTail(func() { h.modify(40); h.events(1, h.event(call.Changed, 40)) })
	}
	refuse := func(h *history, next uint64) {
		h.call(0, call.Request{Op: call.ListEvents, After: call.EventCursor{Stream: 1, Next: next}}, call.Answer{Outcome: call.OutOfRange})
	}
	end := func(h *history, leap uint64) {
		h.call(0, release, ok)
		last := h.event(call.Released, 50)
		last.Sequence, last.At = leap, h.Time()
		h.events(1, last)
	}
	judge(t, []story{
		{"a cursor from before the tail", "", func(h *history) { read(h); h.events(1) }},
		{"one that is refused", check.BadEvents, func(h *history) { read(h); refuse(h, 1) }},
		{"a cursor from the tail that is refused", "", func(h *history) { read(h); refuse(h, 2) }},
		{"one that goes on", check.BadEvents, func(h *history) { read(h); h.events(2) }},
		{"a sequence that leaps", "", func(h *history) { read(h); end(h, uint64(h.edge.Written.Incarnation)-1) }},
		{"one that the tail has had", check.BadEvents, func(h *history) { read(h); end(h, 0) }},
		{"one that leaps with no break", check.BadEvents, func(h *history) { h.events(0, h.event(call.Admitted, 50)); end(h, 100) }},
		{"a restored log without its events", check.BadEvents, func(h *history) { h.breakAt(h.edge.Saved); h.events(0) }},
	})
}

func TestAnOperatorsWordStopsOnlyTheTrafficThatItNames(t *testing.T) {
	free := func(h *history, from unit.Mark, named unit.IncarnationID) {
		h.breakAt(from)
		h.checker.Attested(h.Machines[0], []unit.IncarnationID{named})
		h.commit(1, 99)
	}
	judge(t, []story{
		{"a fence freed on a word about it", "", func(h *history) { free(h, unit.Mark{}, 1) }},
		{"on a word about another", check.EarlyReclaim, func(h *history) { free(h, unit.Mark{}, 7) }},
		{"from under what the edge has restored", check.EarlyReclaim, func(h *history) { free(h, h.edge.Saved, 1) }},
		{"dropped after a forfeit", "", func(h *history) { h.checker.Forfeited(0); h.commit(0, 40); h.get(notFound) }},
		{"confirmed after one", check.UnbackedQuota, func(h *history) { h.checker.Forfeited(0); h.commit(0, 40); h.get(shown(50, h.expires)) }},
		{"dropped after that", check.EndedEarly, func(h *history) { h.checker.Forfeited(0); h.get(shown(50, h.expires)); h.get(notFound) }},
	})
}

func TestEachBreakAndEachExitNeedsAFault(t *testing.T) {
	reboot := func(h *history, trust plan.Trust) {
		h.plan.Nodes[0].TrustDisk = trust
		h.checker.Crashed(h.Machines[0])
		h.checker.RestsOnTrust(h.Machines[0])
		h.restart(h.edge.Saved)
	}
	clone := func(h *history) {
		h.Replace(h.Machines[0])
		h.checker.Excuse(0)
		h.restart(h.edge.Saved)
	}
	hearOfClone := func(h *history, then view.Stage) {
		original, shown := h.Machines[0], h.edge
		clone(h)
		h.checker.HeardOfRun(original, h.edge.Run, h.edge.Written.Run)
		h.edge, h.edge.Stage = shown, then
		h.checker.Stepped(original, h)
	}
	// The original goes on alone, and its clone breaks as run 3. The original then shows a number, or none, and the clone breaks again.
	breakBesideOriginal := func(h *history, number unit.RunNumber) {
		original := h.Machines[0]
		h.checker.Crashed(original)
		h.edge.Run, h.edge.Written.Run = 0, 100
		h.step()
		alone := h.edge
		h.edge.Run = 2
		clone(h)
		cloned := h.edge
		h.edge = alone
		h.edge.Run, h.edge.Written.Number = number, max(number, alone.Written.Number)
		h.checker.Stepped(original, h)
		h.edge, h.edge.Run = cloned, 4
		h.checker.Crashed(h.Machines[0])
		h.restart(h.edge.Saved)
	}
	judge(t, []story{
		{"a clone's second beside an original that is alone", check.NeedlessBreak, func(h *history) { breakBesideOriginal(h, 0) }},
		{"the same once that has an earlier number", check.NeedlessBreak, func(h *history) { breakBesideOriginal(h, 2) }},
		{"the same once it has a later one", "", func(h *history) { breakBesideOriginal(h, 4) }},
		{"a break for no reason", check.NeedlessBreak, func(h *history) { h.restart(h.edge.Saved) }},
		{"two for one", check.NeedlessBreak, func(h *history) { h.breakAt(h.edge.Saved); h.restart(h.edge.Saved) }},
		{"one for a trusted disk's power loss", check.NeedlessBreak, func(h *history) { reboot(h, plan.TrustAlways) }},
		{"the same once the trust is withdrawn", "", func(h *history) { reboot(h, plan.TrustNever) }},
		{"an exit for no reason", check.NeedlessBreak, func(h *history) { h.edge.Stage = view.Superseded; h.step() }},
		{"an original that stops", "", func(h *history) { hearOfClone(h, view.Superseded) }},
		{"one that goes on", check.Usurper, func(h *history) { hearOfClone(h, view.Serving) }},
		{"a clone that spends what its original has", check.UnbackedQuota, func(h *history) { h.believe(0, 10); clone(h); h.believe(0, 10) }},
		{"an answer before home's check-in", check.Unregistered, func(h *history) {
			h.plan.Nodes[0].Home = new(unit.StewardID)
			h.beginRun()
			h.get(shown(50, h.expires))
		}},
	})
}

func TestAPageOfOlderEventsLacksOnlyRenewals(t *testing.T) {
	thin := func(revision call.Revision) func(*history) {
		return func(h *history) {
			h.checker.FewEvents = true
			admitted, changed, released := h.event(call.Admitted, 50), h.event(call.Changed, 50), h.event(call.Released, 50)
			changed.Reservation.Revision = revision
			h.events(0, admitted, changed, released)
			released.Sequence++
			h.events(0, admitted, released)
		}
	}
	judge(t, []story{{"a renewal", "", thin(0)}, {"a Modify", check.BadEvents, thin(7)}})
}
