// Package edge is one access node's admission state machine. It answers requests from the
// quota that it holds, and from nothing else; in the background it trades quota with stewards
// and ships its log to backups.
package edge

import (
	"fmt"
	"math/rand/v2"

	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// Config is what an edge is started with.
type Config struct {
	Self    unit.NodeID
	Plan    *plan.Plan
	Env     env.Env
	Rand    *rand.Rand
	Founder bool // the disk is as init made it
	Copied  bool // the disk is a copy, and so of unknown age
}

// Edge is the state machine.
type Edge struct {
	*image
	self  unit.NodeID
	plan  *plan.Plan
	env   env.Env
	rand  *rand.Rand
	clock *clock.Clock

	log     commitLog
	sweep   sweep
	shipper *backup.Shipper
	witness witnessState

	paths    map[string]*route
	linkIDs  map[string]unit.LinkID // the links of its paths
	shares   map[unit.LinkID]*share
	accounts []*account // sorted by steward
	touched  []*share   // to be reviewed at the next Flush
	reviewAt unit.Mono

	expireAt     unit.Mono // no expiry is worked on before this
	replayedTo   unit.Time // the watermark at the start: an earlier run may have freed whatever expired by then
	expiredAt    unit.Mono // of the last slice
	expireAdmits uint64    // admits, as of then

	restored int // live entries that are Restored
	admits   uint64
	rejects  view.Rejects
	admitted unit.Kbps
	moved    unit.Kbps
}

// Open starts a run on what the disk holds.
func Open(c Config, stored disk.Contents, now unit.Instant) (*Edge, error) {
	e := &Edge{
		image: newImage(), self: c.Self, env: c.Env, rand: c.Rand,
		shipper: backup.NewShipper(c.Env), shares: map[unit.LinkID]*share{},
	}
	for _, f := range stored.Frames {
		if err := e.replay(f); err != nil {
			return nil, fmt.Errorf("reservation log: %w", err)
		}
		e.shipper.Append(wire.Part{End: e.state.Lineage.Head(), Frame: f})
		e.sweep.logBytes += len(f.Data) + frameOverhead
		// A backup may have begun at the base of a sweep that the last run left unfinished.
		e.sweep.wanted = (e.sweep.wanted || f.Base) && !f.Trim
	}
	e.clock, e.replayedTo = clock.New(now, e.watermark, c.Rand), e.watermark
	e.plan = c.Plan
	e.begin(c, stored)
	e.SetPlan(c.Plan)
	e.recallLeaders()
	e.recount()
	return e, nil
}

// Clock returns the node's clock, which starts from this edge's log.
func (e *Edge) Clock() *clock.Clock { return e.clock }

// Born is when the present life of the disk began, or zero while that is not known.
func (e *Edge) Born() unit.Time { return e.state.Born }

// SetPlan adopts a plan, which must already be saved.
func (e *Edge) SetPlan(p *plan.Plan) {
	e.plan = p
	e.shipper.SetBackups(p.Nodes[e.self].Backups)
	e.bindShares()
	e.bindRoutes()
}

// Receive takes a message from a steward or a backup.
func (e *Edge) Receive(from unit.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Statement:
		e.hearStatement(from, m)
	case *wire.Standing:
		e.hearStanding(from, m)
	case *wire.Redirect:
		e.hearRedirect(m)
	case *wire.Receipt:
		e.hearReceipt(from, m)
	case *wire.Chunk:
		e.hearChunk(from, m)
	}
}

// Flush does what is due, starts the next write, and returns when to call it again.
func (e *Edge) Flush() unit.Mono {
	now := e.clock.Mono()
	wake := min(e.catchUp(now), e.expire(now), e.review(now))
	for _, a := range e.accounts {
		if now >= a.wake {
			e.serve(now, a)
		}
		wake = min(wake, a.wake)
	}
	wake = min(wake, e.shipper.Flush(now))
	return min(wake, e.commit(now))
}
