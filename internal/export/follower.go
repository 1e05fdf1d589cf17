package export

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
)

const (
	// A follower that has caught up asks again after leastRest, or in a large fleet after restPerEdge for each edge.
	leastRest, restPerEdge = 100 * time.Millisecond, 500 * time.Microsecond
	// Each follower holds two pages at most. They shrink as the fleet grows, so that one page of each makes so many events.
	fleetPage     = 200_000
	leastPageSize = 100

	readTimeout = 10 * time.Second
)

var errOneTenant = errors.New("this credential sees only one tenant's events, so the export would lack the others; " +
	"make one with 'headroom token add NAME --role export', and give it with --credential")

var errUnnumbered = errors.New("its release gives events no sequence, so all would pass for repeats of one; upgrade it")

// follower copies the events of one edge, in their order.
type follower struct {
	*exporter
	edge    string
	log     *slog.Logger
	encoder encoder
	reading trouble
	keeping trouble
	keptAt  time.Time // It last tried then to keep the edge's last events.
	refused bool      // The edge's last answer refused the credential.
	place   place
	retired bool // It has only a notice to deliver.
	stop    context.CancelFunc
	reports bool // It has read a page, so the edge is to wait for it.

	answered chan struct{} // It is closed once the first report has ended.
}

func newFollower(x *exporter, cluster, edge string, from place) *follower {
	log := x.Log.With("edge", edge)
	return &follower{exporter: x, edge: edge, log: log, encoder: newEncoder(cluster, edge), reading: trouble{log: log}, keeping: trouble{log: log}, place: from, retired: from.Retired, answered: make(chan struct{})}
}

// run reads each page while the target takes the one before.
func (f *follower) run(ctx context.Context) outcome {
	if f.retired {
		return outcome{of: f, err: f.endRejections(ctx)}
	}
	defer f.noteRefusal(false)
	o, cursor := outcome{of: f}, f.place.Cursor
	pages := make(chan *v1.ListEventsResponse)
	var parts errgroup.Group
	if from := f.place.Rejections; f.Rejections {
		parts.Go(func() error { return f.followRejections(ctx, from) })
	}
	parts.Go(func() (err error) {
		defer close(pages)
		o.version, err = f.readAll(ctx, cursor, pages)
		return err
	})
	parts.Go(func() error {
		for page := range pages {
			if err := f.pass(ctx, page); err != nil {
				return err // The context has ended, and so will the reading.
			}
			if page.CaughtUp {
				if err := f.keepLast(ctx); err != nil && ctx.Err() == nil {
					f.keeping.note(err)
				}
			}
		}
		return nil
	})
	o.err = parts.Wait()
	return o
}

// readAll passes on the pages after a cursor. With Once it stops at the present, and returns the edge's version of the topology.
func (f *follower) readAll(ctx context.Context, cursor string, pages chan<- *v1.ListEventsResponse) (version uint32, _ error) {
	for {
		size, rest := f.pace()
		request := &v1.ListEventsRequest{After: cursor, PastGaps: true, PageSize: size}
		page, err := ask(ctx, f, func(ctx context.Context, c *client.Client) (*v1.ListEventsResponse, error) {
			page, err := c.Admission.ListEvents(ctx, request)
			if len(page.GetEvents()) > 0 && page.Events[0].Sequence == 0 {
				return nil, errUnnumbered
			}
			return page, err
		})
		if err != nil {
			return 0, err
		}
		if page.GetOneTenant() {
			f.fail(errOneTenant)
			return 0, errOneTenant
		}
		if !f.reports {
			f.reports = true
			f.running.Go(func() { f.keepReporting(ctx) })
		}
		caughtUp := page.CaughtUp || page.Next == cursor
		cursor = page.Next
		select {
		case pages <- page:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
		switch {
		case caughtUp && f.Once:
			edge, err := ask(ctx, f, func(ctx context.Context, c *client.Client) (*v1.GetEdgeResponse, error) {
				return c.Status.GetEdge(ctx, new(v1.GetEdgeRequest))
			})
			return edge.GetPlanVersion(), err
		case caughtUp:
			if err := sleep(ctx, rest); err != nil {
				return 0, err
			}
		}
	}
}

// pace is how much to ask for at once, and how long to rest when the edge has no more.
func (f *follower) pace() (pageSize uint32, rest time.Duration) {
	edges := max(len(f.Fleet.Directory().Edges()), 1)
	return uint32(min(max(fleetPage/edges, leastPageSize), call.MaxPageSize)), max(leastRest, time.Duration(edges)*restPerEdge)
}

// ask repeats a call until the edge answers it.
func ask[A any](ctx context.Context, f *follower, method func(context.Context, *client.Client) (A, error)) (answer A, _ error) {
	err := f.persist(ctx, &f.reading, func() (progress bool, _ error) {
		edge, err := f.Fleet.Edge(f.edge)
		if err != nil {
			return false, err
		}
		limited, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		answer, err = method(limited, edge)
		return false, f.explain(err)
	})
	return answer, err
}

// explain words a call's error. It ends the export if every edge refuses the credential: one alone may just not have heard of it.
func (f *follower) explain(err error) error {
	s := status.Convert(err)
	f.noteRefusal(s.Code() == codes.Unauthenticated || s.Code() == codes.PermissionDenied)
	if err == nil {
		return nil
	}
	if f.refused && int(f.refusing.Load()) >= len(f.Fleet.Directory().Edges()) {
		f.fail(fmt.Errorf("every edge refuses the credential: %s", s.Message()))
	}
	return errors.New(s.Message())
}

func (f *follower) noteRefusal(refused bool) {
	switch {
	case refused && !f.refused:
		f.refusing.Add(1)
	case !refused && f.refused:
		f.refusing.Add(-1)
	}
	f.refused = refused
}

// pass tells of a page's gaps, delivers its events and takes back each lost tail, and only then moves the cursor.
// No state file can say that the target has nothing of a tail, since another may have served the same target.
func (f *follower) pass(ctx context.Context, page *v1.ListEventsResponse) error {
	events := page.Events
	for _, g := range page.Gaps {
		gap := call.Gap{Kind: call.GapKind(g.Kind), First: g.First, Last: g.Last, Tenant: g.Tenant}
		f.tell(gap)
		if gap.Kind != call.LostTail {
			continue
		}
		before := sort.Search(len(events), func(i int) bool { return events[i].Sequence > gap.Last })
		if err := f.deliver(ctx, events[:before]); err != nil {
			return err
		}
		if err := f.takeBack(ctx, gap); err != nil {
			return err
		}
		events, f.place.Sequence = events[before:], gap.Last
	}
	if err := f.deliver(ctx, events); err != nil {
		return err
	}
	f.place.Cursor = page.Next
	f.place.Begun = f.place.Begun || page.CaughtUp || len(page.Events) > 0
	f.State.advance(f.edge, f.place)
	return nil
}

func (f *follower) takeBack(ctx context.Context, tail call.Gap) error {
	return f.handOver(ctx, 1, func(_ int, use func([]Event) error) error { return use([]Event{f.encoder.undone(tail)}) })
}

func (f *follower) deliver(ctx context.Context, all []*v1.Event) error {
	for events := range slices.Chunk(all, call.MaxPageSize) { // Kept events can be more than may ever be under way.
		if err := f.handOver(ctx, len(events), func(from int, use func([]Event) error) error { return f.encoder.encode(events[from:], use) }); err != nil {
			return err
		}
		f.place.Sequence = events[len(events)-1].Sequence
	}
	return nil
}

// handOver offers so many events to the target until it has taken them all. Between attempts it holds nothing that other edges need.
func (f *follower) handOver(ctx context.Context, count int, encode func(from int, use func([]Event) error) error) error {
	var done int
	return f.insist(ctx, &f.target, func() (progress bool, _ error) {
		left := int64(count - done)
		if before := f.target.advances.Load(); !f.underWay.TryAcquire(left) {
			if err := f.underWay.Acquire(ctx, left); err != nil {
				return false, err
			}
			progress = f.target.advances.Load() != before // A wait behind events that the target took is no failure of it.
		}
		defer f.underWay.Release(left)
		err := encode(done, func(encoded []Event) error {
			taken, err := f.Target.Deliver(ctx, encoded)
			if done += taken; taken > 0 {
				progress = true
				f.target.advances.Add(1)
			}
			return err
		})
		return progress, err
	})
}

func (f *follower) tell(g call.Gap) {
	switch {
	case g.Kind == call.LostTail:
		f.log.Warn("a gap is possible: " + g.String())
	case g.Kind == call.UnknownCursor:
		f.log.Warn("a gap is possible: the edge may have lost the tail of its log, and does not know the saved cursor, so the export begins again at its oldest event")
	case !f.place.Begun:
		f.log.Warn("the export begins after a gap: " + g.String())
	default:
		f.lose(f.edge, g.String())
	}
}
