// Package durable gets an edge's records onto its disk and to its backups, and keeps the log short enough for both.
package durable

import (
	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Config is what a log works with.
type Config struct {
	Self    unit.NodeID
	Plan    *plan.Plan
	Env     env.Env
	Clock   *clock.Clock
	Pacer   *work.Pacer
	Log     *commitlog.Log
	Records *store.Store
	Events  backup.Events

	DiskSpace   func() disk.Space // It is nil for a disk without limit.
	PlanStalled func() bool
	Sums        func() *usage.Table
	Home        func() (wire.Group, unit.NodeID)
	Witnesses   func() record.Witnesses // It returns those that the next frame must have.
	Bypassed    func()                  // It is called before the backups get a frame that the disk may lack.
	Mirror      Mirror                  // It is nil until the edge is first given a standby, so that others pay nothing for one.
}

// Mirror is the stream to the edge's other machine, if it has one.
type Mirror interface {
	Append(wire.Part) // It takes each frame as that is written.
	Muted() bool      // The backups are to be sent nothing.

	// These are as for a backup.Shipper.
	Oldest() (_ unit.Position, holds bool)
	NeedsBase() bool
	NeedsTrim() bool
	Congested() bool
}

// Frames is the edge's log as a run writes it.
type Frames struct {
	Config
	synced       unit.Mark
	syncedEvents uint64        // The log has synced the events before this one.
	inFlight     []flight      // These frames are not yet synced.
	shipped      int           // So many of them have gone to the backups all the same.
	wroteAt      unit.Mono     // The last frame was written then.
	trimmedAt    unit.Position // The last compaction of this process ended with this frame.
	compaction   compaction
	space        disk.Space
	Shipper      *backup.Shipper
	checkedIn    bool // It has a home, and that has checked the run in.
	leads        bool // The other machine cannot have gone on without the log that this process found.
	closing      closing
}

// flight is a frame, and the number of the first event after it.
type flight struct {
	wire.Part
	nextEvent uint64

	// Nothing held a frame before this one when the flight began, but a message that the same step had yet to let out.
	oldestHeld unit.Position
}

// Open goes on with the log that a start has taken. Its next frame is the start record, unless the disk has that.
func Open(c Config, taken *Replayed, rewritten bool) *Frames {
	l := &Frames{Config: c, Shipper: backup.NewShipper(c.Env, c.Self, c.Plan, c.Events, c.Home), syncedEvents: taken.History.Next, compaction: taken.compaction}
	for i := taken.stale; i < len(taken.frames); i++ {
		p := wire.Part{End: taken.ends[i], Frame: taken.frames[i]}
		if l.synced = p.End; record.Shippable(p.Frame) {
			l.Shipper.Append(p)
			l.mirror(p)
		}
	}
	if rewritten {
		l.compaction.wanted = true // No copy can go on from those frames.
	}
	l.MeasureSpace()
	l.resumeCompaction(taken.frames, l.Clock.Mono())
	l.Records.BeginEra()
	return l
}

func (l *Frames) mirror(p wire.Part) {
	if l.Mirror != nil {
		l.Mirror.Append(p)
	}
}

func (l *Frames) muted() bool { return l.Mirror != nil && l.Mirror.Muted() }

// End is where the synced log ends.
func (l *Frames) End() unit.Mark { return l.synced }

// BeginShipping is for a run that home has checked in.
func (l *Frames) BeginShipping() {
	if _, l.checkedIn = l.Plan.Home(l.Self); l.checkedIn {
		l.Shipper.Begin(l.synced, l.Records.State.Backups)
	}
}

// ShipAlone is for a run that answers without that.
func (l *Frames) ShipAlone() { l.Shipper.BeginAlone(l.synced, l.Records.State.Backups) }

// SetPlan adopts a plan.
func (l *Frames) SetPlan(p *plan.Plan) {
	l.Plan = p
	l.Shipper.SetPlan(p)
}

// FeedBackups sends them what is due, logs any change to their list, and returns when to call it again.
func (l *Frames) FeedBackups(now unit.Mono) unit.Mono {
	l.Shipper.SetStalled(l.logStalled())
	if l.muted() {
		return unit.Never
	}
	if l.Log.Sealed() {
		return min(l.Log.Watch(now), l.bypassDisk(now), l.Shipper.Flush(now))
	}
	wake := l.Shipper.Flush(now)
	if l.Shipper.Changed() {
		l.Records.State.Backups = l.Shipper.List()
		l.Records.SaveState()
		l.Shipper.Logged(l.Log.Latest())
	}
	return wake
}
