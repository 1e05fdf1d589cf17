// Package export copies the events of every edge to one target, as CloudEvents.
//
// Each edge has a follower of its own, so none waits for another. A cursor is saved only once the target has
// taken all the events before it, and all the gaps before it have been told. See journal/exporting.md.
package export

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"headroom/client"
)

const (
	// DefaultPatience outlasts the time for which a starting edge asks its backups for older events.
	DefaultPatience = 15 * time.Second

	savePeriod = 500 * time.Millisecond
	// mostUnderWay bounds the events that have been encoded, and that the target has yet to take.
	mostUnderWay = 1 << 14
	// mostRewinds is how often a run with Once sends again what its target has lost.
	mostRewinds = 2
)

var errGone = errors.New("the export has caught up, but the events named above were gone; the same command goes on from here")

// Config is what an export works with.
type Config struct {
	Fleet  *client.Fleet
	Target Target
	State  *State
	Log    *slog.Logger // It is told of every gap.

	Rejections bool // It also sends an event for each id that was refused.

	Once     bool          // The export ends when it has caught up with every edge.
	Patience time.Duration // With Once, it gives up on an edge or a target that has failed for this long.
}

// exporter is one run.
type exporter struct {
	Config
	fail     context.CancelCauseFunc
	underWay *semaphore.Weighted
	target   trouble
	checking trouble      // A target may pass its checks while it refuses events.
	refusing atomic.Int64 // So many edges are refusing the credential.
	denied   sync.Once    // It tells that the credential may not report.

	running   sync.WaitGroup
	followers map[string]*follower
	outcomes  chan outcome
	ended     map[string]outcome
	departed  []string // These edges have been retired, in the belief that this export was awaited.
}

// outcome is how a follower has ended, which it does only with Once.
type outcome struct {
	of      *follower
	version uint32 // The edge has this topology.
	err     error
}

// Run exports until the context ends, or with Once until it has caught up.
func Run(ctx context.Context, c Config) error {
	if err := c.State.belongTo(c.Fleet.Directory().Cluster()); err != nil {
		return err
	}
	c.State.resume(c.Target)
	if err := c.State.save(c.Target); err != nil {
		return err
	}
	for _, l := range c.State.losses() {
		c.Log.Error("an earlier run found that events are lost in a gap: "+l.Gap, "edge", l.Edge)
	}
	for rewinds, wasShared := 0, false; ; rewinds++ {
		err := c.export(ctx)
		switch {
		case errors.Is(err, errGone):
			c.State.forgetLosses()
			return errors.Join(err, c.State.save(c.Target))
		case !errors.Is(err, errForgotten), ctx.Err() != nil, c.Once && rewinds == mostRewinds:
			return err
		case wasShared && errors.Is(err, errShared): // Once, it may have been a late event of an earlier connection.
			return err
		}
		wasShared = errors.Is(err, errShared)
		c.Log.Warn("the export sends its latest events again", "cause", err)
		var tooLate []string
		if errors.Is(err, errWiped) {
			tooLate = c.State.doubtAll()
		}
		for _, edge := range append(tooLate, c.State.rewind()...) {
			c.loseRetired(edge)
		}
		c.State.resume(c.Target)
	}
}

// lose tells of events that the target will never get. With Once, some run must also fail for them.
func (c *Config) lose(edge, gap string) {
	c.Log.Error("events are lost in a gap: "+gap, "edge", edge)
	if c.Once {
		c.State.noteLoss(loss{edge, gap})
	}
}

// export follows every edge from its place in the state.
func (c *Config) export(ctx context.Context) error {
	running, fail := context.WithCancelCause(ctx)
	log := c.Log.With("target", c.Target.String())
	x := &exporter{
		Config: *c, fail: fail, underWay: semaphore.NewWeighted(mostUnderWay), target: trouble{log: log}, checking: trouble{log: log},
		followers: map[string]*follower{}, outcomes: make(chan outcome), ended: map[string]outcome{},
	}
	err := x.supervise(running)
	fail(nil)
	x.running.Wait()
	switch {
	case ctx.Err() == nil, err == nil:
	case c.Once:
		err = errors.New("the export was interrupted before it had caught up")
	default:
		err = nil // An interrupt is how following ends.
	}
	err = errors.Join(err, c.State.save(c.Target))
	x.reportToAll(ctx)
	return err
}

func (x *exporter) supervise(ctx context.Context) error {
	if err := x.resendKept(ctx); err != nil {
		return err
	}
	x.running.Go(func() { x.keepCheckingTarget(ctx) })
	saving := trouble{log: x.Log}
	saves := time.NewTicker(savePeriod)
	defer saves.Stop()
	directory, changedAt := x.Fleet.Directory(), time.Now()
	x.follow(ctx, directory)
	for {
		if x.Once && len(x.ended) == len(x.followers) {
			stale := x.knowsNewer(directory)
			if stale == nil || time.Since(changedAt) > x.Patience {
				if err := x.conclude(ctx); err != nil {
					return err
				}
				return errors.Join(x.verdict(), stale)
			}
			x.Fleet.Refresh()
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-directory.Replaced():
			directory = x.Fleet.Directory()
			x.follow(ctx, directory)
		case o := <-x.outcomes:
			if x.followers[o.of.edge] == o.of {
				x.ended[o.of.edge], changedAt = o, time.Now()
			}
		case <-saves.C:
			x.doubtDeparted()
			err := x.State.save(x.Target)
			if err != nil && x.Once || errors.Is(err, errForgotten) {
				return err
			}
			saving.note(err)
		}
	}
}

// conclude is for when all followers have ended. Any edge's answer to a report can show that this export is not awaited.
func (x *exporter) conclude(ctx context.Context) error {
	for _, f := range x.followers {
		if f.reports {
			<-f.answered
		}
	}
	x.doubtDeparted()
	return x.checkTarget(ctx)
}

// follow gives each edge of a directory a follower, and ends the others.
func (x *exporter) follow(ctx context.Context, d *client.Directory) {
	listed := func(edge string) bool {
		_, err := d.Node(edge)
		return err == nil
	}
	for edge, f := range x.followers {
		if !listed(edge) || f.retired {
			f.stop()
			delete(x.followers, edge)
			delete(x.ended, edge)
		}
	}
	abandoned, known := d.Abandoned()
	x.tellOfAbandoned(abandoned)
	for _, edge := range x.State.unretired() {
		if !listed(edge) {
			x.Log.Warn("the edge has been retired, which may leave a gap if it was dead or its events were abandoned", "edge", edge, "last_sequence", x.State.retire(edge))
			if known {
				x.departed = append(x.departed, edge)
			} else {
				x.lose(edge, unawaited)
			}
		}
	}
	for _, n := range d.Edges() {
		if x.followers[n.ID] == nil {
			x.start(ctx, newFollower(x, d.Cluster(), n.ID, x.State.enrol(n.ID)))
		}
	}
	for edge, p := range x.State.places() {
		if x.Rejections && p.owesNotice() {
			x.start(ctx, newFollower(x, d.Cluster(), edge, p))
		}
	}
}

func (x *exporter) start(ctx context.Context, f *follower) {
	ctx, f.stop = context.WithCancel(ctx)
	x.followers[f.edge] = f
	x.running.Go(func() {
		o := f.run(ctx)
		if ctx.Err() != nil {
			return
		}
		select {
		case x.outcomes <- o:
		case <-ctx.Done():
		}
	})
}

// knowsNewer returns an error if an edge has a newer topology than a directory, which may list more edges.
func (x *exporter) knowsNewer(d *client.Directory) error {
	for _, o := range x.ended {
		if o.version > d.Version() {
			return fmt.Errorf("the export may lack edges: %s has version %d of the topology, and the export could get only version %d", o.of.edge, o.version, d.Version())
		}
	}
	return nil
}

// verdict says whether the target has every event, once all followers have ended.
func (x *exporter) verdict() error {
	const mostNamed = 10
	behind := slices.DeleteFunc(slices.Sorted(maps.Keys(x.ended)), func(edge string) bool { return x.ended[edge].err == nil })
	switch {
	case len(behind) > 0:
		return fmt.Errorf("the export has not caught up with %d of %d edges (%s), and the same command goes on from here; %s: %w",
			len(behind), len(x.ended), strings.Join(behind[:min(len(behind), mostNamed)], ", "), behind[0], x.ended[behind[0]].err)
	case len(x.State.losses()) > 0:
		return errGone
	}
	return nil
}

// insist repeats an attempt at the target until it succeeds. It ends the whole export if it gives up.
func (x *exporter) insist(ctx context.Context, t *trouble, attempt func() (progress bool, _ error)) error {
	err := x.persist(ctx, t, attempt)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%v does not take the events: %w", x.Target, err)
		x.fail(err)
	}
	return err
}
