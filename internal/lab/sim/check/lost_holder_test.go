package check_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/lab/sim/check"
)

func TestALiveIDIsInDoubtOnlyToItsLostHolder(t *testing.T) {
	const stranger call.Revision = 3<<60 + 1
	enter := func(h *history, s recovery.Stage) {
		h.edge.Stage = s.String()
		h.checker.Stepped(h.Machines[0], h)
	}
	// The holder is lost with a disk, a repeat of its Reserve admits a successor, and a request is answered with doubt.
	doubt := func(between func(*history), r call.Request, a call.Answer) func(*history) {
		return func(h *history) {
			h.admitHolder(holder)
			h.loseDisk()
			enter(h, recovery.InDoubt)
			h.call(0, call.Request{Op: call.Reserve, ID: "s", Path: "p", Rate: 10, TTL: ttl}, held(successor, 10, h.expires))
			between(h)
			h.call(0, r, a)
		}
	}
	modify := func(named call.Revision) call.Request {
		return call.Request{Op: call.Modify, ID: "s", Rate: 5, Revision: named}
	}
	extend := call.Request{Op: call.Extend, ID: "s", TTL: ttl, Revision: holder}
	stay := func(*history) {}
	toldHolder := func(h *history) { h.call(0, modify(holder), maybeLost) }
	judge(t, []story{
		{"the lost holder's Modify", "", doubt(stay, modify(holder), maybeLost)},
		{"its Extend", "", doubt(stay, extend, maybeLost)},
		{"the successor's Modify", check.EndedEarly, doubt(stay, modify(successor), maybeLost)},
		{"one that names nobody", check.EndedEarly, doubt(stay, modify(0), maybeLost)},
		{"one that names a holder that never was", check.EndedEarly, doubt(stay, modify(stranger), maybeLost)},
		{"a read after the lost holder's Modify", check.EndedEarly, doubt(toldHolder, call.Request{Op: call.Get, ID: "s"}, maybeLost)},
		{"after the doubt", check.EndedEarly, doubt(func(h *history) { enter(h, recovery.Serving) }, modify(holder), maybeLost)},
		{"after a Release of the id", check.EndedEarly, func(h *history) {
			h.admitHolder(holder)
			h.loseDisk()
			enter(h, recovery.InDoubt)
			h.call(0, call.Request{Op: call.Release, ID: "s"}, ok)
			h.Run(call.DeadTime + time.Second)
			h.call(0, call.Request{Op: call.Reserve, ID: "s", Path: "p", Rate: 10, TTL: ttl}, held(successor, 10, h.Time().Add(ttl)))
			toldHolder(h)
		}},
		{"a frozen link", check.EndedEarly, doubt(stay, modify(holder), call.Answer{Outcome: call.Frozen})},
	})
}
