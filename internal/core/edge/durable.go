package edge

import (
	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// logConfig is what a log works with.
type logConfig struct {
	self    unit.NodeID
	plan    *plan.Plan
	env     env.Env
	clock   *clock.Clock
	pacer   *work.Pacer
	log     *commitlog.Log
	records *recorder

	diskSpace   func() disk.Space // It is nil for a disk without limit.
	planStalled func() bool
	sums        func() *usage.Table
	home        func() (wire.Group, unit.NodeID)
	witnesses   func() record.Witnesses // It returns those that the next frame must have.
	bypassed    func()                  // It is called before the backups get a frame that the disk may lack.
}

// durableLog is the edge's log as a run writes it.
type durableLog struct {
	logConfig
	synced     unit.Mark
	inFlight   []wire.Part // These frames are not yet synced.
	shipped    int         // So many of them have gone to the backups all the same.
	wroteAt    unit.Mono   // The last frame was written then.
	compaction compaction
	space      disk.Space
	shipper    *backup.Shipper
	shipping   bool
	closing    closing
}

// openLog goes on with the log that a start has taken. Its next frame is the start record, unless the disk has that.
func openLog(c logConfig, out *start.Outcome[*replayed]) *durableLog {
	l := &durableLog{logConfig: c, synced: out.From, shipper: backup.NewShipper(c.env, c.self, c.plan, c.home)}
	for i, f := range out.Log.frames {
		l.compaction.recall(f)
		if record.Shippable(f) {
			l.shipper.Append(wire.Part{End: out.Log.ends[i], Frame: f})
		}
	}
	if out.Rewritten {
		l.synced, l.compaction.wanted = l.records.state.Lineage.Head(), true // No copy can go on from those frames.
	}
	l.measureSpace()
	l.resumeCompaction(out.Log.frames, l.clock.Mono())
	l.records.beginEra()
	return l
}

// end is where the synced log ends.
func (l *durableLog) end() unit.Mark { return l.synced }

// beginShipping is for a run that home has checked in.
func (l *durableLog) beginShipping() {
	if _, l.shipping = l.plan.Home(l.self); l.shipping {
		l.shipper.Begin(l.synced, l.records.state.Backups)
	}
}

// setPlan adopts a plan.
func (l *durableLog) setPlan(p *plan.Plan) {
	l.plan = p
	l.shipper.SetPlan(p)
}

// feedBackups sends them what is due, logs any change to their list, and returns when to call it again.
func (l *durableLog) feedBackups(now unit.Mono) unit.Mono {
	if l.log.Sealed() {
		return min(l.log.Watch(now), l.bypassDisk(now), l.shipper.Flush(now))
	}
	wake := l.shipper.Flush(now)
	if l.shipper.Changed() {
		l.records.state.Backups = l.shipper.List()
		l.records.saveState()
		l.shipper.Logged(l.log.Latest())
	}
	return wake
}
