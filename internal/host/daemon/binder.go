package daemon

import (
	"errors"
	"log/slog"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/wal"
)

// restampPeriod leaves time to sync a new stamp within a second of a change to the machine or the folder.
const restampPeriod = 500 * time.Millisecond

// binder keeps a running node's data folder bound to its machine, away from the node's lock.
type binder struct {
	data  *nodedir.Data
	store *wal.Store
	log   *slog.Logger
	plan  func() *plan.Plan

	asked   chan struct{} // The node signals it once it has acted on where its disk comes from.
	saved   func()        // It tells the node that this has been done.
	settled bool
	failing bool

	features plan.Features // It is the highest version that a plan has had.
}

func (e effects) Bind() { signal(e.binder.asked) }

func (b *binder) run(closing <-chan struct{}) {
	for tick := time.Tick(restampPeriod); ; {
		select {
		case <-tick:
		case <-b.asked:
			b.settled = true
			b.update(b.data.Stamp)
			b.saved()
			continue
		case <-closing:
			return
		}
		b.update(b.data.Stamp)
	}
}

// update does not stop a node that cannot write its stamp, as on a full disk. The old stamp then judges the next start.
func (b *binder) update(stamp func(wal.Run) error) {
	var err error
	if b.settled || len(b.asked) > 0 {
		err = b.data.Bind()
	}
	p := b.plan()
	switch b.features = max(b.features, p.Features); {
	case b.features >= plan.MendedFeatures:
		b.data.SetCutoff(nodedir.Mended)
	case b.features >= plan.GrowthFeatures, p.PredatesBase():
		b.data.SetCutoff(nodedir.Converted)
	default:
		b.data.SetCutoff(nodedir.NoCutoff)
	}
	err = errors.Join(err, stamp(b.store.EdgeRun()))
	if b.features >= plan.GrowthFeatures && b.data.Cutoff() >= nodedir.Converted { // Earlier releases would take logs that are behind their journal for damaged, or shorter.
		b.store.UseJournal()
	}
	if err != nil && !b.failing {
		b.log.Warn("cannot bind the data folder to this machine, so the next start may take it for a copy", "error", err)
	}
	b.failing = err != nil
}
