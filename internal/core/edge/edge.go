// Package edge is one access node's admission state machine. It answers requests from the
// quota that it holds, and from nothing else. In the background it trades quota with stewards
// and ships its log to backups.
//
// It has four parts. Admission (request.go and the files that it uses) decides requests against the book.
// Quota (quota.go, account.go, checkin.go) deals with the stewards. The log (package commitlog, record.go,
// commit.go, compaction.go) makes the book durable. Recovery (package recovery, recoverer.go, fence.go) decides
// what the log is worth. Admission sees recovery only through the row of rules that Edge.rules returns.
package edge

import (
	"math/rand/v2"

	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Edge is the state machine.
type Edge struct {
	*image
	admission

	self  unit.NodeID
	plan  *plan.Plan
	env   env.Env
	rand  *rand.Rand
	clock *clock.Clock

	unsavedPlan func() (since unit.Mono, unsaved bool) // It may be nil.

	log        *commitlog.Log
	records    recorder
	synced     unit.Mark   // The log is synced up to here, as far as this process has seen.
	inFlight   []unit.Mark // The frames that are not yet synced end at these marks.
	unshipped  wire.Part   // This frame goes to the backups once it is synced.
	compaction compaction
	space      space
	shipper    *backup.Shipper

	recovery  *recovery.Machine
	trail     *recovery.Trail
	disk      diskTrust
	recoverer recoverer
	orders    orderWork
	unsure    unsurePass
	closing   closing
	leap      leap

	quota   quota
	fencing fencing
}

// Clock returns the node's clock, which starts from this edge's log.
func (e *Edge) Clock() *clock.Clock { return e.clock }

// Born is when this disk's history began, or zero while that is not known.
func (e *Edge) Born() unit.Time { return e.recovery.Record().Born }

// Standbys lists the nodes that are next in line to lead this edge's stewards.
func (e *Edge) Standbys() []unit.NodeID { return e.quota.standbys() }

// Leader returns a steward's leader, if this edge is in touch with it.
func (e *Edge) Leader(g wire.Group) (unit.NodeID, bool) { return e.quota.leader(g) }

// rules says what requests may be answered just now.
func (e *Edge) rules() recovery.Rules { return e.recovery.Stage().Rules() }

// Receive takes a message from a steward or a backup.
func (e *Edge) Receive(from unit.NodeID, m wire.Message) {
	if e.log.Sealed() {
		e.hearClosed(from, m)
		return
	}
	if e.compaction.finishingFirst() {
		return
	}
	switch m := m.(type) {
	case *wire.Statement:
		e.quota.hearStatement(from, m)
	case *wire.Standing:
		e.quota.hearStanding(from, m)
	case *wire.Redirect:
		e.quota.hearRedirect(m)
	case *wire.Receipt:
		e.recoverer.hearReceipt(from, m)
	case *wire.FormerCopy:
		e.recoverer.hearFormerCopy(from, m)
	case *wire.Unreadable:
		e.recoverer.hearUnreadable(from)
	case *wire.NoRoom:
		e.recoverer.hearNoRoom(from, m, e.copyBytes())
	case *wire.Allowance:
		e.shipper.HearAllowance(e.clock.Mono(), from, m)
	case *wire.Chunk:
		e.recoverer.hearChunk(from, m)
	}
}

// Flush does what is due, starts the next write, and returns when to call it again.
func (e *Edge) Flush() unit.Mono {
	now := e.clock.Mono()
	if e.log.Sealed() {
		return e.flushClosed(now)
	}
	if e.space.update(); e.compaction.finishingFirst() {
		return e.commit(now)
	}
	wake := min(e.recover(now), e.work(now), e.quota.review(now), e.quota.flush(now))
	wake = min(wake, e.shipper.Flush(now))
	return min(wake, e.commit(now))
}
