package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/lab/workload"
)

// These tests do things to nine edges on trusted disks, whose links are 90% full of sessions that renew, while short
// calls come and go. They judge by what the callers were told. With -v they show how long each return to service took.

const (
	eveningEdges = 9
	sessionKbps  = 2000
	uplinkSeats  = 500 // A region's link has three times as many, and the core nine times.
	sessionTTL   = 45 * time.Second
	callsAtOnce  = 5
	callEvery    = 10 * time.Millisecond
)

// eveningNetwork gives each edge the path p over three full links, and the path roomy over an empty one.
func eveningNetwork(stewardMachines bool) string {
	const uplink = uplinkSeats * sessionKbps
	links := fmt.Sprintf("links:\n- {id: core, capacity: %dkbps}\n- {id: roomy, capacity: 100Gbps}\n", eveningEdges*uplink)
	edges, stewards := "edges:\n", "stewards:\n"
	for _, region := range []string{"north", "south", "west"} {
		links += fmt.Sprintf("- {id: %s, capacity: %dkbps}\n", region, 3*uplink)
		stewards += fmt.Sprintf("- {id: steward-%s, region: %[1]s}\n", region)
		for i := 1; i <= 3; i++ {
			edge := fmt.Sprint(region[:1], i)
			links += fmt.Sprintf("- {id: up-%s, capacity: %dkbps}\n", edge, uplink)
			edges += fmt.Sprintf("- {id: %s, region: %s, paths: {p: [up-%[1]s, %s, core], roomy: [roomy]}}\n", edge, region)
		}
	}
	if !stewardMachines {
		stewards = ""
	}
	return trusted + "\nmax_ttl: 1h\n" + links + edges + stewards
}

// audience is the callers of one edge.
type audience struct {
	edge     string
	client   *client.Client
	sessions []*client.Session

	asked    int
	held     []string // These were admitted, and are not released.
	released []string
	admitted atomic.Pointer[time.Time] // The latest call that was admitted was sent then.
}

type evening struct {
	console
	audiences []*audience
	endCalls  func()
}

func startEvening(t *testing.T, stewardMachines bool) *evening {
	t.Parallel()
	network, err := topology.Parse("evening", []byte(eveningNetwork(stewardMachines)))
	check(t, err)
	e := &evening{console: console{startCluster(t, network)}}
	for _, edge := range network.Edges {
		e.audiences = append(e.audiences, &audience{edge: edge.ID, client: e.clients[edge.ID]})
	}
	e.each((*audience).startSessions)
	calling, end := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for _, a := range e.audiences {
		callers.Go(func() {
			for tick := time.Tick(callEvery); calling.Err() == nil; <-tick {
				if err := a.call(t.Context()); err != nil && t.Context().Err() == nil {
					t.Errorf("%s: %v", a.edge, err)
					return
				}
			}
		})
	}
	e.endCalls = func() { end(); callers.Wait() }
	t.Cleanup(e.endCalls)
	return e
}

func (e *evening) each(f func(*audience, context.Context) error) {
	e.t.Helper()
	var all errgroup.Group
	for _, a := range e.audiences {
		all.Go(func() error {
			err := f(a, e.t.Context())
			return unless(err == nil, "%s: %v", a.edge, err)
		})
	}
	check(e.t, all.Wait())
}

func (a *audience) request(ttl time.Duration) *v1.ReserveRequest {
	a.asked++
	return &v1.ReserveRequest{Id: fmt.Sprint("r", a.asked), Path: "p", Kbps: sessionKbps, Ttl: durationpb.New(ttl)}
}

func (a *audience) startSessions(ctx context.Context) error {
	for range uplinkSeats * 90 / 100 {
		session, err := a.client.StartSession(ctx, a.request(sessionTTL))
		if err != nil {
			return err
		}
		a.sessions = append(a.sessions, session)
	}
	return nil
}

// untilAnswered repeats a call for as long as its edge is away.
func untilAnswered(call func() error) (err error) {
	away := poll(func() error {
		err = call()
		return unless(status.Code(err) != codes.Unavailable, "%v", err)
	})
	return errors.Join(away, err)
}

// ask has one more id decided.
func (a *audience) ask(ctx context.Context) (admitted bool, _ error) {
	r := a.request(30 * time.Minute)
	err := untilAnswered(func() error {
		sent := time.Now()
		answer, err := reserveOnce(ctx, a.client, r)
		if admitted = answer.GetAdmitted() != nil; admitted {
			a.held = append(a.held, r.Id)
			a.admitted.Store(&sent)
		}
		return err
	})
	if err == nil && !admitted { // An edge that is catching up says nothing of an attempt that went unanswered.
		err = a.release(ctx, r.Id)
	}
	return admitted, err
}

func (a *audience) release(ctx context.Context, id string) error {
	a.released = append(a.released, id)
	return untilAnswered(func() error { _, err := a.client.Admission.Release(ctx, &v1.ReleaseRequest{Id: id}); return err })
}

// call begins a short call, and ends the oldest if there are enough.
func (a *audience) call(ctx context.Context) error {
	if _, err := a.ask(ctx); err != nil || len(a.held) <= callsAtOnce {
		return err
	}
	oldest := a.held[0]
	a.held = a.held[1:]
	return a.release(ctx, oldest)
}

// renews waits until every session has been renewed once more.
func (a *audience) renews(context.Context) error {
	wanted := time.Now().Add(sessionTTL)
	for _, s := range a.sessions {
		err := poll(func() error {
			r := s.Reservation()
			return unless(s.Err() != nil || r.ExpiresAt.AsTime().After(wanted) && !r.Unconfirmed, "a session is not renewed: %v", r)
		})
		if err = errors.Join(err, s.Err()); err != nil {
			return err
		}
	}
	return nil
}

// agrees wants the edge to hold just what its callers were promised, and to be sure that the rest has ended.
func (a *audience) agrees(ctx context.Context) error {
	promised := map[string]bool{}
	for _, id := range a.held {
		promised[id] = true
	}
	for _, s := range a.sessions {
		promised[s.Reservation().Id] = true
	}
	for r, err := range a.client.List(ctx) {
		if err != nil || !promised[r.Id] || r.Unconfirmed {
			return errors.Join(err, fmt.Errorf("it lists %v", r))
		}
		delete(promised, r.Id)
	}
	_, err := a.client.Get(ctx, a.released[0])
	return errors.Join(unless(len(promised) == 0, "it has lost %v", promised), unless(status.Code(err) == codes.NotFound, "a released id reads as %v", err))
}

func (a *audience) seats() int { return len(a.sessions) + len(a.held) }

// fills wants to get to 95% of the uplink, and then asks for more until none has been admitted for a second.
func (a *audience) fills(ctx context.Context) error {
	for last := time.Now(); a.seats() < uplinkSeats*95/100 || time.Since(last) < time.Second; time.Sleep(callEvery) {
		switch admitted, err := a.ask(ctx); {
		case err != nil:
			return err
		case a.seats() > uplinkSeats, time.Since(last) > hung:
			return fmt.Errorf("it has admitted %d of %d", a.seats(), uplinkSeats)
		case admitted:
			last = time.Now()
		}
	}
	return nil
}

// serve wants every edge to admit a call that is sent after a time, and to be ready.
func (e *evening) serve(since time.Time) {
	e.t.Helper()
	e.each(func(a *audience, ctx context.Context) error {
		return poll(func() error {
			state, err := a.client.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
			sent := a.admitted.Load()
			return errors.Join(err, unless(state.GetReady() && sent != nil && sent.After(since), "it admits nothing: %v", state))
		})
	})
}

// cyclePower strikes in the middle of the calls.
func (e *evening) cyclePower(target string, meanwhile ...workload.Action) {
	e.t.Helper()
	e.serve(time.Now().Add(time.Second))
	e.do(workload.PowerOff, target)
	for _, action := range meanwhile {
		e.do(action, target)
	}
	time.Sleep(2 * time.Second)
	start := time.Now()
	e.do(workload.Restart, target)
	e.serve(start)
	e.t.Logf("every edge is in full service %v after the start", time.Since(start).Round(time.Millisecond))
}

// nothingLost ends an evening.
func (e *evening) nothingLost() {
	e.t.Helper()
	e.each((*audience).renews)
	e.endCalls()
	e.each((*audience).agrees)
	e.each((*audience).fills)
	e.each((*audience).agrees)
}

func TestFullLinksLoseNoSessionToALossOfPower(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(*evening){
		"one edge":        func(e *evening) { e.cyclePower(victim) },
		"the whole fleet": func(e *evening) { e.cyclePower(workload.All) },
		"a region whose network dies first": func(e *evening) {
			e.do(workload.Cut, north)
			time.Sleep(20 * time.Second)
			e.cyclePower(north, workload.Heal)
		},
	} {
		for hosts, machines := range map[string]bool{"edges": false, "machines": true} {
			t.Run(name+", with stewards on "+hosts, func(t *testing.T) {
				e := startEvening(t, machines)
				outage(e)
				e.nothingLost()
			})
		}
	}
}

func (e *evening) events(edge string) (all []*v1.Event) {
	e.t.Helper()
	for cursor := ""; ; {
		page, err := e.clients[edge].ListEvents(e.t.Context(), cursor)
		check(e.t, err)
		if len(page.Events) == 0 {
			return all
		}
		all, cursor = append(all, page.Events...), page.Next
	}
}

func TestFullLinksLoseNoSessionToALostDisk(t *testing.T) {
	e := startEvening(t, false)
	e.serve(time.Now().Add(time.Second))
	e.endCalls() // Calls from the tail would be lost, as they may be.
	events := e.events(victim)
	e.awaitBackups(victim)
	for _, action := range []workload.Action{workload.PowerOff, workload.Wipe, workload.Restart} {
		e.do(action, victim)
	}
	check(t, e.awaitReady())

	restored := e.events(victim)
	if !slices.EqualFunc(events, restored[:min(len(events), len(restored))], func(a, b *v1.Event) bool { return proto.Equal(a, b) }) {
		t.Errorf("the %d restored events do not begin with the %d from before", len(restored), len(events))
	}
	a, room := e.audiences[0], uplinkSeats*10/100
	for _, s := range a.sessions {
		found, err := a.client.Get(t.Context(), s.Reservation().Id)
		if !found.GetUnconfirmed() { // It has renewed meanwhile.
			room--
		}
		check(t, errors.Join(err, unless(room >= 0, "beside a fence of 90%%, the edge is sure of over 10%%, with %v", found)))
	}
	roomy := a.request(time.Hour)
	roomy.Path, roomy.Wait = "roomy", durationpb.New(time.Second)
	answer, err := reserveOnce(t.Context(), a.client, roomy)
	check(t, errors.Join(err, unless(answer.GetAdmitted() != nil, "a new id on an empty link gets %v", answer), a.release(t.Context(), roomy.Id)))

	succeeds(t, e.args("fence end "+victim+" --yes --never-again")...)
	e.nothingLost()
}
