package steward

import (
	"slices"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

const (
	maxInFlight   = 2       // Past so many entries, operations wait, and so share one. See journal/refills.md.
	fullInFlight  = 16      // A full entry gains nothing by waiting, so it is held back only to bound the memory.
	maxBacklog    = 1 << 16 // Past so many operations or held messages, edges are ignored.
	maxEntryOps   = 1 << 12
	proposeRetry  = 20 * time.Millisecond
	patrolPeriod  = 250 * time.Millisecond
	stopwatchSave = 500 * time.Millisecond

	// An operation that is not pressing waits for others to share its entry. Nobody waits for a return to be
	// committed. An edge does wait for a renewal, and repeats itself after 100 ms.
	returnWait  = 50 * time.Millisecond
	renewalWait = 20 * time.Millisecond
)

// leader is a steward in office. It works on a ledger that runs ahead of the committed one,
// so that it need not wait for one entry before deciding the next. What it tells an edge is
// held back until the entries behind it are committed.
type leader struct {
	site  *Site
	group Group
	name  wire.Group
	term  unit.Term
	plan  *plan.Plan // The leader last adopted this plan.

	adopting work.Job // Set while the ledger has yet to be brought up to that plan.

	ahead    *ledger.Ledger
	zero     time.Duration // The stopwatch read zero when clock.Least gave this.
	ops      []ledger.Op   // These are applied to ahead, but not proposed yet.
	opsDue   unit.Mono     // They should be proposed by then.
	inFlight [][]ledger.Op
	done     uint64 // So many operations are committed, counted as ahead.Applied is.
	declared uint64 // A link's state last changed by the operation with this number.
	held     []heldMessage
	tagger   proof.Tagger

	disownedAt uint64 // The last declaration about a member's disk is committed with so many operations.

	grewTo uint64    // The ledger has had so many operations
	grewAt unit.Mono // since then.

	sessions map[unit.NodeID]*session
	roster   []*session           // The roster has the sessions in a fixed order.
	due      work.Queue[*session] // These sessions have something to send.
	paging   work.Queue[*session] // These owe lines that did not fit into their last statements.
	retryAt  unit.Mono            // No session must repeat itself before then.

	patrolAt     unit.Mono
	hurriedUntil unit.Mono // Until then, each patrol announces the leader to every edge that is out of touch.
	patrolling   work.Job  // Set while a round is under way.

	allocations map[unit.LinkID]*allocation
	dealing     dealing
	detours     detours
	outlooks    outlooks
}

type heldMessage struct {
	after   uint64
	since   unit.Mono
	to      unit.NodeID
	message wire.Message
}

func newLeader(site *Site, g Group, term unit.Term, ahead *ledger.Ledger, zero time.Duration) *leader {
	return &leader{
		site: site, group: g, name: wire.Group{Steward: g.ID(), Generation: g.Generation()}, term: term,
		ahead: ahead, zero: zero, done: ahead.Applied,
		sessions: map[unit.NodeID]*session{}, allocations: map[unit.LinkID]*allocation{}, detours: newDetours(),
		outlooks: outlooks{moving: map[unit.LinkID]unit.Kbps{}},
	}
}

// do applies an operation ahead of its commit, and reports whether the ledger allowed it.
func (l *leader) do(op ledger.Op) bool {
	switch {
	case op.Return != nil:
		return l.doWithin(op, returnWait)
	case op.Renew != nil, op.Tick != nil:
		return l.doWithin(op, renewalWait)
	}
	return l.doWithin(op, 0)
}

// doWithin is do for an operation that may wait so long before it is proposed.
func (l *leader) doWithin(op ledger.Op, wait time.Duration) bool {
	if !l.ahead.Apply(op) {
		return false
	}
	if due := l.site.Clock.Mono().Add(wait); len(l.ops) == 0 || due < l.opsDue {
		l.opsDue = due
	}
	l.ops = append(l.ops, op)
	return true
}

// grant raises an edge's total on a link. The edge hears of it once it is committed.
func (l *leader) grant(s *session, link unit.LinkID, total unit.Kbps) {
	if !l.withholds(s.node) {
		l.do(ledger.Op{Grant: &ledger.Transfer{Caller: s.caller, Link: link, Total: total}})
	}
}

// free is do for an operation that may change the fences, whose links are then dealt afresh.
func (l *leader) free(op ledger.Op) bool {
	ok := l.do(op)
	l.site.Pacer.Spend(work.Cost(len(l.ahead.Touched())) * work.Glance)
	for _, link := range l.ahead.Touched() {
		l.redeal(l.allocation(link.ID))
	}
	return ok
}

func (l *leader) stopwatch() time.Duration { return clock.Least(l.site.Clock.Mono()) - l.zero }

// tick brings the ledger's stopwatch up to date. Whatever sets or passes a deadline needs that first.
func (l *leader) tick() {
	if reading := l.stopwatch(); reading > l.ahead.Stopwatch {
		l.do(ledger.Op{Tick: &reading})
	}
}

// committed returns the operations of the entry that has just been committed, and sends what waited for it.
func (l *leader) committed() []ledger.Op {
	ops := l.inFlight[0]
	l.inFlight = slices.Delete(l.inFlight, 0, 1)
	l.done += uint64(len(ops))
	l.held = slices.DeleteFunc(l.held, func(h heldMessage) bool {
		if h.after > l.done {
			return false
		}
		l.post(h.to, h.message)
		return true
	})
	return ops
}

// send passes a message to an edge once all that the ledger says of that edge and of links' states is committed.
// Every message to an edge goes this way, and the ledger itself notes which edges an operation changes.
func (l *leader) send(s *session, m wire.Message) {
	l.sendAfter(max(l.ahead.ChangedAt(s.node), l.declared), s, m)
}

func (l *leader) sendAfter(applied uint64, s *session, m wire.Message) {
	if applied <= l.done {
		l.post(s.node, m)
	} else if len(l.held) < maxBacklog {
		l.held = append(l.held, heldMessage{after: applied, since: l.site.Clock.Mono(), to: s.node, message: m})
	}
}

func (l *leader) flush() unit.Mono {
	l.site.Pacer.KeepShort()
	now := l.site.Clock.Mono()
	wake := unit.Never
	if !l.ahead.Void {
		l.adopt()
		wake = min(l.patrol(now), l.deal(now), l.giveTurns(now), l.tellAhead(now), l.answer(now))
	}
	for len(l.ops) > 0 && len(l.inFlight) < maxInFlight || len(l.ops) >= maxEntryOps && len(l.inFlight) < fullInFlight {
		if now < l.opsDue {
			return min(wake, l.opsDue)
		}
		n := min(len(l.ops), maxEntryOps)
		if !l.group.Propose(ledger.Encode(l.ops[:n])) {
			return min(wake, now.Add(proposeRetry))
		}
		l.noteDeferral(min(now, l.opsDue))
		l.inFlight, l.ops = append(l.inFlight, l.ops[:n:n]), l.ops[n:]
	}
	return wake
}

// noteDeferral tells the statements that rest on unproposed operations how long those waited for company.
func (l *leader) noteDeferral(until unit.Mono) {
	proposed := l.ahead.Applied - uint64(len(l.ops))
	for _, h := range l.held {
		if m, ok := h.message.(*wire.Statement); ok && h.after > proposed {
			m.Header.Deferred = max(until.Sub(h.since), 0)
		}
	}
}

// horizon is the term that an edge's horizon should have, if it is set now.
func (l *leader) horizon(edge unit.NodeID) ledger.Term {
	term := ledger.Term{Now: l.site.Clock.Now(), Length: l.plan.MaxTTL + l.plan.Lease, Lease: l.plan.LeaseOf(edge)}
	if l.plan.ShortTTL > 0 {
		term.Short = l.plan.ShortTTL + l.plan.Lease
	}
	return term
}

// horizonCovering is horizon for an edge whose reservations may have been made under a longer max_ttl.
// That may have lapsed, since an edge that was put back has an old plan for a while.
func (l *leader) horizonCovering(edge unit.NodeID, expiry unit.Time) ledger.Term {
	term := l.horizon(edge)
	term.Length = max(term.Length, min(expiry.Sub(term.Now), l.plan.Reach))
	return term
}
