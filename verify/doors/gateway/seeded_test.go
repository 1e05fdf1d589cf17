package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/verify/doors/rig"
)

// story is what one session's owner was told.
type story struct {
	id       string
	session  *client.Session  // Nil if it did not start.
	outcomes map[uint32]error // Each call that set a rate had one of its own.
	openAt   time.Time        // Done was still open after this.
	released bool
}

func (s *story) look() {
	if now := time.Now(); s.session.Err() == nil {
		s.openAt = now
	}
}

// liveOut starts a session, changes it and releases it. Many calls have too little time to be answered.
func liveOut(ctx context.Context, random *rand.Rand, caller *client.Client, id string) *story {
	s := &story{id: id, outcomes: map[uint32]error{}}
	hurried := func(call func(context.Context)) {
		ctx, cancel := context.WithTimeout(ctx, 200*time.Microsecond<<random.IntN(15))
		defer cancel()
		call(ctx)
	}
	request := reserveOf(id)
	request.Kbps, request.Ttl = 1, durationpb.New([]time.Duration{time.Second, time.Hour}[random.IntN(2)])
	if hurried(func(ctx context.Context) { s.session, s.outcomes[1] = caller.StartSession(ctx, request) }); s.session == nil {
		time.Sleep(50 * time.Millisecond)
		return s
	}
	for _, n := range random.Perm(random.IntN(12)) {
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		s.look()
		kbps := uint32(2 + n)
		hurried(func(ctx context.Context) { _, s.outcomes[kbps] = s.session.Modify(ctx, &v1.ModifyRequest{Kbps: &kbps}) })
	}
	s.look()
	hurried(func(ctx context.Context) { s.released = s.session.Release(ctx) == nil })
	return s
}

// judge holds a story to the edge's events for its id.
func (s *story) judge(events []*v1.Event) (faults []error) {
	const clockError = 250 * time.Millisecond
	for kbps, err := range s.outcomes {
		applied := slices.ContainsFunc(events, func(e *v1.Event) bool { return e.Reservation.Kbps == kbps })
		open := client.MayHaveTakenEffect(err) || errors.Is(err, client.ErrLost)
		faults = append(faults, rig.Unless(open || applied == (err == nil), "the call for %d kbps gave %v", kbps, err))
	}
	end := slices.IndexFunc(events, func(e *v1.Event) bool { return e.Kind >= v1.Kind_KIND_RELEASED })
	if end < 0 {
		return append(faults, rig.Unless(!s.released, "its Release was confirmed"))
	}
	last := events[end]
	return append(faults,
		rig.Unless(end == len(events)-1, "it came back"),
		rig.Unless(s.openAt.Sub(last.At.AsTime()) < clockError && s.openAt.Sub(last.Reservation.ExpiresAt.AsTime()) < clockError, "Done was open at %s", s.openAt))
}

// watchUntil reads the events up to an id's first. It leaves out renewals, which an edge does not keep.
func watchUntil(ctx context.Context, caller *client.Client, id string) (map[string][]*v1.Event, error) {
	byID := map[string][]*v1.Event{}
	for page, err := range caller.WatchEvents(ctx, "") {
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			r := e.Reservation
			if before := byID[r.Id]; e.Kind != v1.Kind_KIND_CHANGED || len(before) == 0 || before[len(before)-1].Reservation.Revision != r.Revision {
				byID[r.Id] = append(before, e)
			}
			if r.Id == id {
				return byID, nil
			}
		}
	}
	return nil, errors.New("the watch ended with no error")
}

func TestUnderFaultsAGoClientIsToldWhatItsEdgeDid(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playSessions(t, seed) })
	}
}

func playSessions(t *testing.T, seed uint64) {
	c := rig.StartCluster(t, network)
	g := c.StartGateway()
	callers := []*client.Client{c.Client("e1"), rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(1)})}
	var watched map[string][]*v1.Event
	watchEnded := make(chan error, 1)
	go func() {
		var err error
		watched, err = watchUntil(t.Context(), callers[1], "last")
		watchEnded <- err
	}()

	playing, stop := context.WithCancel(t.Context())
	defer stop()
	var owners sync.WaitGroup
	stories := make([][]*story, 24)
	for i := range stories {
		owners.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(1+i))); playing.Err() == nil; {
				stories[i] = append(stories[i], liveOut(t.Context(), random, callers[i%2], fmt.Sprint(i, "-", len(stories[i]))))
			}
		})
	}
	random := rand.New(rand.NewPCG(seed, 0))
	c.Harass(random, "e1", func() {
		if random.IntN(2) == 0 {
			_ = g.Stop(syscall.SIGKILL)
			g = c.StartGatewayAt(g.Address)
		}
	})
	stop()
	owners.Wait()

	rig.Eventually(t, func() error {
		_, err := callers[0].Reserve(t.Context(), reserveOf("last"))
		return err
	})
	record, err := watchUntil(t.Context(), callers[0], "last")
	rig.Check(t, errors.Join(err, <-watchEnded, rig.Unless(len(record) > 1, "no session was admitted")))
	alike := func(a, b *v1.Event) bool { return a.Kind == b.Kind && a.Reservation.Revision == b.Reservation.Revision }
	for _, s := range slices.Concat(stories...) {
		saw := rig.Unless(slices.EqualFunc(watched[s.id], record[s.id], alike), "the watch gave %v", watched[s.id])
		if err := errors.Join(append(s.judge(record[s.id]), saw)...); err != nil {
			t.Errorf("%s: %v; the edge has %v", s.id, err, record[s.id])
		}
	}
	t.Logf("judged %d reservations", len(record))
}
