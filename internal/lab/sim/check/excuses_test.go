package check_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// These histories lie on either side of each excuse that the checker makes.

func (h *history) step() { h.checker.Stepped(h.Machines[0], h) }

// lead shows a lone member's ledger on a machine. Edge 1 holds so much in it, and a term of zero is one that it does not lead.
func (h *history) lead(m *world.Machine, term unit.Term, index uint64, quota unit.Kbps) {
	link := h.ledger.Links[0]
	link.Holders = slices.Clone(link.Holders)
	link.Holders[1].Quota, link.Quota = quota, 60+quota
	h.ledger.Links, h.ledger.Voters = []view.Link{link}, []unit.NodeID{0}
	h.ledger.Term, h.ledger.Leading, h.ledger.Applied = term, term > 0, index
	h.checker.Stepped(m, h)
}

// cloneLeader has a lone member commit the entries 2 and 3, be cloned, and commit 4 and 5.
func (h *history) cloneLeader() (original, clone *world.Machine) {
	original = h.Machines[0]
	h.lead(original, 1, 2, 32)
	h.lead(original, 1, 3, 33)
	clone = h.Replace(original)
	h.lead(original, 1, 4, 34)
	h.lead(original, 1, 5, 35)
	return original, clone
}

// growClone has the clone lead, and then gain a second voter.
func (h *history) growClone() (original *world.Machine) {
	original, clone := h.cloneLeader()
	h.lead(clone, 2, 4, 24)
	h.lead(clone, 2, 6, 26)
	h.ledger.Voters, h.ledger.Applied = []unit.NodeID{0, 1}, 7
	h.checker.Stepped(clone, h)
	return original
}

func TestRivalsDifferOnlyAfterTheyPart(t *testing.T) {
	judge(t, []story{
		{"a barred original after the clone has grown", "", func(h *history) { h.lead(h.growClone(), 1, 6, 36) }},
		{"one that then rewrites its own entries", check.LedgersDiffer, func(h *history) { h.lead(h.growClone(), 1, 4, 14) }},
		{"one that then replays another past", check.LedgersDiffer, func(h *history) { h.lead(h.growClone(), 1, 3, 13) }},
		{"one that then grants too much", check.Unbalanced, func(h *history) { h.lead(h.growClone(), 1, 6, 41) }},
		{"one that then leads in a later term", check.LedgersDiffer, func(h *history) { h.lead(h.growClone(), 3, 6, 36) }},
		{"each with entries of its own", "", func(h *history) {
			original, clone := h.cloneLeader()
			h.lead(clone, 0, 3, 33)
			h.lead(clone, 2, 4, 24)
			h.lead(original, 1, 6, 36)
			h.lead(clone, 2, 6, 26)
			h.lead(original, 3, 7, 37)
		}},
		{"a clone that replays another past", check.LedgersDiffer, func(h *history) { _, clone := h.cloneLeader(); h.lead(clone, 0, 3, 23) }},
		{"a clone that leads from another past", check.LedgersDiffer, func(h *history) { _, clone := h.cloneLeader(); h.lead(clone, 2, 3, 23) }},
		{"a clone that has led and then replays another past", check.LedgersDiffer, func(h *history) {
			_, clone := h.cloneLeader()
			h.lead(clone, 2, 4, 24)
			h.lead(clone, 2, 2, 22)
		}},
		{"a clone that takes over with too large a grant", check.Unbalanced, func(h *history) { _, clone := h.cloneLeader(); h.lead(clone, 2, 4, 41) }},
		{"a barred original that grants too much", check.Unbalanced, func(h *history) {
			original, clone := h.cloneLeader()
			h.lead(clone, 2, 4, 24)
			h.lead(original, 1, 6, 41)
		}},
		{"a barred original that rewrites its own entries", check.LedgersDiffer, func(h *history) {
			original, clone := h.cloneLeader()
			h.lead(clone, 2, 4, 24)
			h.lead(original, 0, 4, 14)
		}},
	})
}

// distrust has edge 0 go down with a trusted disk, and start in doubt once a plan has withdrawn the trust.
func (h *history) distrust(meanwhile func()) {
	trust := func(to plan.Trust) {
		next := *h.plan
		next.Version, next.Nodes = next.Version+1, slices.Clone(next.Nodes)
		next.Nodes[0].TrustDisk = to
		h.plan = &next
		h.checker.Stepped(h.Machines[1], h)
	}
	trust(plan.TrustAlways)
	h.checker.Crashed(h.Machines[0])
	meanwhile()
	trust(plan.TrustNever)
	h.edge.Stage = recovery.Restoring.String()
	h.step()
}

func TestAWithdrawnTrustExcusesOnlyAnEdgeThatRestsOnIt(t *testing.T) {
	judge(t, []story{
		{"after a power loss", "", func(h *history) { h.distrust(func() { h.checker.RestsOnTrust(0) }) }},
		{"with another proof", check.NeedlessDoubt, func(h *history) { h.distrust(func() {}) }},
		{"while another of its machines serves", check.NeedlessDoubt, func(h *history) {
			h.distrust(func() {
				original := h.Machines[0]
				h.Replace(original)
				h.checker.RestsOnTrust(0)
				h.checker.Stepped(original, h)
			})
		}},
		{"after it has served again", check.NeedlessDoubt, func(h *history) {
			h.distrust(func() { h.checker.RestsOnTrust(0); h.step(); h.checker.Crashed(h.Machines[0]) })
		}},
	})
}

func (h *history) show(stage recovery.Stage, blind time.Duration) {
	h.edge.Stage, h.edge.Blind, h.edge.Clock.Trusted = stage.String(), blind, true
	h.step()
}

// outliveMinute has edge 0 lose its disk, and reach a stage once its minute is over.
func (h *history) outliveMinute(stage recovery.Stage) {
	h.loseDisk()
	h.show(recovery.InDoubt, call.DeadTime)
	h.Run(call.DeadTime + time.Second)
	h.show(stage, 0)
}

// hearUnknown has edge 0 start, hear its steward say that it has no account, and then show an epoch there.
func (h *history) hearUnknown(epoch unit.Epoch) {
	h.checker.Crashed(h.Machines[0])
	h.checker.ToldUnknown(h.Machines[0], 0)
	h.edge.Accounts = []view.Account{{Epoch: epoch}}
	h.show(recovery.Vouched, 0)
	h.show(recovery.Vouched, call.DeadTime)
}

func TestACauseExcusesTheMinuteOnlyWhileItLasts(t *testing.T) {
	judge(t, []story{
		{"a power loss after it has recovered", check.NeedlessMinute, func(h *history) {
			h.outliveMinute(recovery.Serving)
			h.checker.ExcusePowerLoss(0)
			h.show(recovery.InDoubt, call.DeadTime)
		}},
		{"a second lost disk", "", func(h *history) { h.outliveMinute(recovery.Serving); h.outliveMinute(recovery.Serving) }},
		{"late news while it is in doubt", "", func(h *history) { h.outliveMinute(recovery.InDoubt); h.show(recovery.InDoubt, call.DeadTime) }},
		{"a steward that has no account", "", func(h *history) { h.hearUnknown(0) }},
		{"a steward that has since shown one", check.NeedlessMinute, func(h *history) { h.hearUnknown(1) }},
	})
}

func TestAModifyStaysOnlyOnTermsThatItHadTogether(t *testing.T) {
	raise := func(h *history, links ...string) {
		h.reroute("p")
		h.send(0, call.Request{Op: call.Modify, ID: "r", Links: links, Rate: 55})
		h.checker.Crashed(h.Machines[0])
		h.restate(55, "l", true)
	}
	judge(t, []story{
		{"the rate of an unanswered raise", "", func(h *history) { raise(h) }},
		{"the rate of an unanswered move", check.Altered, func(h *history) { raise(h, "y") }},
	})
}

func TestAPowerLossTakesNoEvents(t *testing.T) {
	// The rate is lowered in one stage, and read in another.
	readAcross := func(h *history, rate unit.Kbps, lowered, read recovery.Stage) {
		h.events(0, h.event(call.Admitted, 50))
		h.checker.ExcusePowerLoss(0)
		h.edge.Clock.Now, h.edge.Stage = 5, lowered.String()
		h.call(0, call.Request{Op: call.Modify, ID: "r", Rate: 40}, shown(40, h.expires))
		h.edge.Stage = read.String()
		h.get(shown(40, h.expires))
		h.edge.Stage = recovery.Serving.String()
		h.checker.Crashed(h.Machines[0])
		h.checker.ExcusePowerLoss(0)
		h.edge.Saved.Incarnation++
		h.events(1, h.changeAt(0, rate))
	}
	judge(t, []story{
		{"all of them", "", func(h *history) { readAcross(h, 40, recovery.Serving, recovery.Serving) }},
		{"events that stop early", check.BadEvents, func(h *history) { readAcross(h, 50, recovery.Serving, recovery.Serving) }},
		{"before a change by an unconfirmed run", "", func(h *history) { readAcross(h, 50, recovery.CheckingIn, recovery.CheckingIn) }},
		{"before a change in a doubt", check.BadEvents, func(h *history) { readAcross(h, 50, recovery.InDoubt, recovery.InDoubt) }},
		{"before one that an unconfirmed run has only read", check.BadEvents, func(h *history) { readAcross(h, 50, recovery.Serving, recovery.CheckingIn) }},
	})
}

// endSecondFence has a second incarnation take a request, and a third restore the first one's log and end the second one's fence.
func (h *history) endSecondFence(r call.Request, a call.Answer) {
	h.restore()
	h.edge.Clock.Now += 2
	h.checker.Crashed(h.Machines[0])
	h.call(0, r, a)
	h.loseDisk()
	h.checker.Attested(h.Machines[0], check.Word{Fences: []unit.IncarnationID{2}})
}

func TestAnEndedFenceHidesOnlyWhatItsIncarnationChanged(t *testing.T) {
	read := func(h *history) { h.endSecondFence(call.Request{Op: call.Get, ID: "r"}, h.unconfirmed(50)) }
	judge(t, []story{
		{"a release", "", func(h *history) { h.endSecondFence(release, ok); h.get(maybeLost) }},
		{"a release, and then other terms", check.BadMerge, func(h *history) { h.endSecondFence(release, ok); h.get(h.unconfirmed(40)) }},
		{"a read", check.BadMerge, func(h *history) { read(h); h.get(maybeLost) }},
		{"a read leaves it owed to the copies", "", func(h *history) {
			if read(h); !h.checker.Owed(0, "r") {
				h.checker.Fail(check.CopyErased, "any copy may drop it")
			}
		}},
	})
}
