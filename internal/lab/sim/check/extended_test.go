package check_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
)

// In these histories an Extend is lost with a disk, the next incarnation carries the earlier expiry over, and a late copy brings the later one.

const (
	holder    call.Revision = 1<<60 + 1
	successor call.Revision = 2<<60 + 1
)

func (h *history) longer() unit.Time { return h.expires.Add(2 * ttl) }

func held(revision call.Revision, rate unit.Kbps, expires unit.Time) call.Answer {
	a := shown(rate, expires)
	a.Reservation.ID, a.Reservation.Revision = "s", revision
	return a
}

func restored(a call.Answer) call.Answer {
	a.Reservation.Unconfirmed = true
	return a
}

func (h *history) extension(of call.Revision) call.Request {
	return call.Request{Op: call.Extend, ID: "s", Revision: of, Until: h.longer()}
}

// admitHolder has the id s admitted at 10 kbps, in place of the first admit.
func (h *history) admitHolder(revision call.Revision) {
	h.call(0, release, ok)
	h.call(0, call.Request{Op: call.Reserve, ID: "s", Path: "p", Rate: 10, TTL: ttl}, held(revision, 10, h.expires))
}

func (h *history) extendHolder() {
	h.admitHolder(holder)
	h.call(0, h.extension(holder), held(holder, 10, h.longer()))
}

// carry has the next incarnation give s a rate, and keep its first expiry.
func (h *history) carry(rate unit.Kbps) {
	h.loseDisk()
	h.call(0, call.Request{Op: call.Modify, ID: "s", Rate: rate}, held(holder+1, rate, h.expires))
}

func (h *history) read(a call.Answer) { h.call(0, call.Request{Op: call.Get, ID: "s"}, a) }

func (h *history) carryAndLengthen() {
	h.carry(5)
	h.read(held(holder+1, 5, h.longer()))
}

func TestACarriedExpiryTakesOnlyItsOwnHoldersStandingExtension(t *testing.T) {
	unanswered := func(admitted, named call.Revision) func(*history) {
		return func(h *history) {
			h.admitHolder(admitted)
			h.send(0, h.extension(named))
			h.carryAndLengthen()
		}
	}
	released := func(logReaches unit.Time) func(*history) {
		return func(h *history) {
			h.extendHolder()
			h.edge.Clock.Now = 5
			h.call(0, call.Request{Op: call.Release, ID: "s"}, ok)
			h.edge.RestoredTo = logReaches
			h.carryAndLengthen()
		}
	}
	judge(t, []story{
		{"an answered one", "", func(h *history) { h.extendHolder(); h.carryAndLengthen() }},
		{"an unanswered one", "", unanswered(holder, holder)},
		{"one that names nobody", "", unanswered(holder, 0)},
		{"one that names another holder", check.Altered, unanswered(holder, successor)},
		{"one that reached another holder", check.Altered, unanswered(successor, 0)},
		{"one whose release is lost", "", released(4)},
		{"one whose release is restored", check.Altered, released(6)},
		{"one that was sent after the release", check.Altered, func(h *history) {
			h.admitHolder(holder)
			h.call(0, call.Request{Op: call.Release, ID: "s"}, ok)
			h.send(0, h.extension(holder))
			h.carryAndLengthen()
		}},
		{"one that is forfeited", check.Altered, func(h *history) { h.extendHolder(); h.checker.Forfeited(0); h.carryAndLengthen() }},
		{"one whose fence is ended", check.Altered, func(h *history) {
			h.extendHolder()
			h.carry(5)
			h.keep()
			h.read(held(holder+1, 5, h.longer()))
		}},
	})
}

func TestALateExtensionExcusesNoRaiseOnALinkThatIsDown(t *testing.T) {
	modified := func(rate unit.Kbps) func(*history) {
		return func(h *history) {
			h.extendHolder()
			h.carry(5)
			h.edge.Accounts = []view.Account{{Links: []view.Share{{Down: true}}}}
			h.call(0, call.Request{Op: call.Modify, ID: "s", Rate: rate}, held(holder+2, rate, h.longer()))
		}
	}
	judge(t, []story{{"a lowering", "", modified(4)}, {"a raise", check.AdmittedOnCut, modified(6)}})
}

func TestARateThatComesBackWithALateExtensionIsCounted(t *testing.T) {
	// The carried expiry passes, and edge 0 is left with so much quota.
	back := func(rate, quota unit.Kbps, meanwhile func(*history)) func(*history) {
		return func(h *history) {
			h.extendHolder()
			h.carry(rate)
			h.Run(ttl + time.Second)
			h.commit(quota, 40)
			meanwhile(h)
			h.read(restored(held(holder+1, rate, h.longer())))
		}
	}
	stay := func(*history) {}
	judge(t, []story{
		{"a lowered one, which the extension's record counts", "", back(5, 10, stay)},
		{"a raised one that is still held", "", back(40, 50, stay)},
		{"a raised one that is not", check.UnbackedQuota, back(40, 10, stay)},
		{"a lowered one after a second loss", "", back(5, 10, (*history).loseDisk)},
		{"a raised one that is still held after it", "", back(40, 50, (*history).loseDisk)},
		{"a raised one that is not held after it", check.UnbackedQuota, back(40, 10, (*history).loseDisk)},
	})
}
