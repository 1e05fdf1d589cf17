package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
	"headroom/internal/lab/workload"
)

// Horizons on this network pass in seconds, and its one link is small enough to keep full.
const (
	shortLived = `
max_ttl: 2s
lease: 2s
links: [{id: shared, capacity: 1Gbps}]
edges:
  - {id: a, paths: {p: [shared]}}
  - {id: b, paths: {p: [shared]}}
  - {id: c, paths: {p: [shared]}}
  - {id: d, paths: {p: [shared]}}
  - {id: e, paths: {p: [shared]}}
  - {id: f, paths: {p: [shared]}}
`
	sharedLink = "shared"
	capacity   = unit.Gbps
	rate       = 5 * unit.Mbps
	ttl        = 2 * time.Second
)

// pressure asks every edge for several times its share, open loop, until it is stopped. Unlike
// a trace, it lasts for as long as a test needs to see each stage happen.
type pressure struct {
	stop    context.CancelFunc
	callers sync.WaitGroup
	zero    time.Time

	mu  sync.Mutex
	rec record.Record
}

func press(c *cluster, network *topology.Topology) *pressure {
	ctx, stop := context.WithCancel(c.t.Context())
	p := &pressure{stop: stop, zero: time.Now()}
	p.rec.Header = record.HeaderOf(&workload.Workload{Topology: network})
	p.rec.Start, p.rec.Retries = unit.TimeOf(p.zero), record.RetryNone
	for i, path := range p.rec.Network.Paths {
		edge := c.clients[c.names[path.Edge]].Admission
		p.callers.Go(func() {
			for tick := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-tick {
				p.callers.Go(func() { p.reserve(c.t.Context(), edge, record.PathID(i)) })
			}
		})
	}
	return p
}

func (p *pressure) now() time.Duration { return time.Since(p.zero) }

func (p *pressure) reserve(ctx context.Context, edge v1.AdmissionServiceClient, path record.PathID) {
	p.mu.Lock()
	i := len(p.rec.Requests)
	p.rec.Requests = append(p.rec.Requests, record.NewRequest(p.now(), path, rate, ttl, record.Never))
	p.rec.Requests[i].Send(p.now())
	p.mu.Unlock()
	answer, err := edge.Reserve(ctx, &v1.ReserveRequest{Id: strconv.Itoa(i), Path: "p", Kbps: uint32(rate), Ttl: durationpb.New(ttl)})
	var reply record.Reply
	if admitted := answer.GetAdmitted(); admitted != nil {
		reply = record.Reply{Outcome: call.OK, Expires: unit.TimeOf(admitted.ExpiresAt.AsTime()).Sub(p.rec.Start)}
	} else if err == nil {
		reply = record.Reply{Outcome: call.Rejected, Reason: call.Reason(answer.GetRejected().Reason)}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rec.Requests[i].Answer(p.now(), reply)
}

// sum adds up the rates of the requests that match.
func (p *pressure) sum(match func(edge string, r *record.Request) bool) (total unit.Kbps) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.rec.Requests {
		if r := &p.rec.Requests[i]; match(p.rec.Network.Edges[p.rec.Network.Paths[r.Path].Edge].Name, r) {
			total += r.Rate
		}
	}
	return total
}

func (p *pressure) awaitFull(t *testing.T, without string) {
	t.Helper()
	eventually(t, func() error {
		now := p.now()
		live := p.sum(func(edge string, r *record.Request) bool {
			return edge != without && r.Admitted < now && r.LiveUntil() > now
		})
		// Each reservation keeps its bandwidth for a moment after it ends, so the link looks less than full.
		return unless(live >= capacity*8/10, "only %d kbps are live", live)
	})
}

func TestPausedHolderWakesAfterReclaim(t *testing.T) {
	testHandoff(t, func(link *v1.GetLinkResponse) string {
		return link.Holders[slices.IndexFunc(link.Holders, func(h *v1.Holder) bool { return h.Edge != link.Leader })].Edge
	})
}

func TestPausedLeaderWakesAfterReclaim(t *testing.T) {
	testHandoff(t, (*v1.GetLinkResponse).GetLeader)
}

// testHandoff wakes the victim in two ways. Connected, its stale messages reach the others, but
// it may hear of the reclaim before it reads its queue. Cut off, it has only its own clock to go by.
func testHandoff(t *testing.T, choose func(*v1.GetLinkResponse) string) {
	t.Parallel()
	t.Run("connected", func(t *testing.T) { handoff(t, choose, false) })
	t.Run("cut off", func(t *testing.T) { handoff(t, choose, true) })
}

func handoff(t *testing.T, choose func(*v1.GetLinkResponse) string, wakeCutOff bool) {
	t.Parallel()
	network, err := topology.Parse("short-lived", []byte(shortLived))
	check(t, err)
	c := startCluster(t, network)
	load := press(c, network)
	load.awaitFull(t, "")

	var link *v1.GetLinkResponse
	eventually(t, func() (err error) {
		link, err = c.link(c.names[0], sharedLink)
		return errors.Join(err, unless(len(link.GetHolders()) == len(c.names), "not every edge holds quota: %v", link))
	})
	victim := choose(link)
	witness := c.names[(slices.Index(c.names, victim)+1)%len(c.names)]
	held := func() (quota float64, err error) {
		link, err := c.link(witness, sharedLink)
		for _, h := range link.GetHolders() {
			if h.Edge == victim {
				quota += h.QuotaKbps
			}
		}
		return quota, err
	}

	// The delay leaves its last asks, returns and grants unsent when it stops. They go out on waking.
	const delay = 100 * time.Millisecond
	check(t, c.Fault(t.Context(), workload.Event{Action: workload.Slow, Target: victim, Amount: delay}))
	time.Sleep(2 * delay)
	c.do(workload.Pause, victim)
	paused := load.now()
	eventually(t, func() error {
		quota, err := held()
		return errors.Join(err, unless(quota == 0, "%s still holds %v kbps", victim, quota))
	})
	load.awaitFull(t, victim)
	queued := func() unit.Kbps {
		return load.sum(func(edge string, r *record.Request) bool {
			return edge == victim && r.Sent > paused && r.Answered == record.Never
		})
	}
	// Enough must be waiting to overbook the link, were it admitted.
	eventually(t, func() error { return unless(queued() > capacity/2, "too few requests are queued") })

	if wakeCutOff {
		c.do(workload.Cut, victim)
	}
	c.do(workload.Resume, victim)
	eventually(t, func() error { return unless(queued() < capacity/10, "the queue was not answered") })
	c.do(workload.Heal, victim)
	woken := load.now()
	eventually(t, func() error {
		admitted := load.sum(func(edge string, r *record.Request) bool {
			return edge == victim && r.Sent > woken && r.First == call.OK
		})
		return unless(admitted > capacity/20, "%s has admitted %d kbps since it woke", victim, admitted)
	})
	load.stop()
	load.callers.Wait()
	load.rec.Duration, load.rec.Parts = load.now(), []record.Part{{Planned: len(load.rec.Requests)}}
	passes(t, &load.rec)

	// No quota has leaked: one edge can have nearly all of the link.
	attempt := 0
	eventually(t, func() error {
		attempt++
		_, err := c.clients[victim].Reserve(t.Context(), &v1.ReserveRequest{
			Id: fmt.Sprint("whole-", attempt), Path: "p", Kbps: uint32(capacity * 95 / 100), Ttl: durationpb.New(ttl),
		})
		return err
	})
}
