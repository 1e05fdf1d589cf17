package client_test

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

type decision interface {
	GetAdmitted() *v1.Reservation
	GetRejected() *v1.Rejection
}

func resultOf[A decision](a A, err error) *v1.Result {
	switch {
	case err != nil:
		return &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(status.Code(err)), Message: err.Error()}}}
	case a.GetRejected() != nil:
		return &v1.Result{Result: &v1.Result_Rejected{Rejected: a.GetRejected()}}
	}
	return &v1.Result{Result: &v1.Result_Admitted{Admitted: a.GetAdmitted()}}
}

func applyBatch(ctx context.Context, e v1.AdmissionServiceServer, batch *v1.BatchRequest) *v1.BatchResponse {
	response := new(v1.BatchResponse)
	for _, op := range batch.Operations {
		switch {
		case op.GetExtend() != nil:
			response.Results = append(response.Results, resultOf(e.Extend(ctx, op.GetExtend())))
		case op.GetModify() != nil:
			response.Results = append(response.Results, resultOf(e.Modify(ctx, op.GetModify())))
		default:
			response.Results = append(response.Results, resultOf(e.Reserve(ctx, op.GetReserve())))
		}
	}
	return response
}

func (k *keeper) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	return applyBatch(ctx, k, batch), ctx.Err()
}

// crowded is an edge with many reservations, and a disk that takes a while over each batch.
type crowded struct {
	v1.UnimplementedAdmissionServiceServer
	mu       sync.Mutex
	expiries map[string]time.Time
	free     time.Time
	calls    int
	down     bool
	starting bool
	cramped  bool                                   // It drops the response to a large batch.
	refused  string                                 // Ids that begin with this digit lie on a link that is down.
	answer   func(id string) (*v1.Rejection, error) // It may refuse an Extend.
}

const batchTime = 100 * time.Millisecond

func (e *crowded) with(f func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f()
}

func (e *crowded) hold(id string, ttl *durationpb.Duration) *v1.Reservation {
	e.expiries[id] = time.Now().Add(ttl.AsDuration())
	return &v1.Reservation{Id: id, Path: "p", ExpiresAt: timestamppb.New(e.expiries[id])}
}

func (e *crowded) Reserve(_ context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: e.hold(r.Id, r.Ttl)}, ExpiresIn: r.Ttl}, nil
}

func (e *crowded) Extend(_ context.Context, r *v1.ExtendRequest) (*v1.ExtendResponse, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.answer != nil {
		if rejected, err := e.answer(r.Id); rejected != nil || err != nil {
			return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: rejected}}, err
		}
	}
	switch expiry, known := e.expiries[r.Id]; {
	case e.starting && r.Id != "newcomer":
		return nil, status.Error(codes.Unavailable, "catching up")
	case !known:
		return nil, status.Error(codes.DataLoss, "lost")
	case time.Now().After(expiry):
		return nil, status.Error(codes.NotFound, "gone")
	case r.Id[:1] == e.refused:
		return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: rejection(v1.Reason_REASON_LINK_DOWN, time.Second)}}, nil
	}
	return &v1.ExtendResponse{Result: &v1.ExtendResponse_Admitted{Admitted: e.hold(r.Id, r.GetTtl())}}, nil
}

func (e *crowded) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	var down bool
	var done time.Time
	e.with(func() {
		e.calls++
		if e.free.Before(time.Now()) {
			e.free = time.Now()
		}
		e.free = e.free.Add(batchTime * time.Duration(len(batch.Operations)) / 256)
		down, done = e.down || e.cramped && len(batch.Operations) > 30, e.free
	})
	if down {
		return nil, status.Error(codes.Unavailable, "down")
	}
	time.Sleep(time.Until(done))
	return applyBatch(ctx, e, batch), nil
}

// The edge renews 2,560 sessions a second, so after the outage there is time for all only if the
// sessions with a short ttl, which began last, go first.
func TestManySessionsShareOneBackoffAndTheMostUrgentGoFirst(t *testing.T) {
	const patient, urgent, outage = 8000, 1000, 12 * time.Second
	for name, c := range map[string]struct {
		begin, end func(*crowded)
		lost       int
		mostCalls  int
	}{
		"down":        {func(e *crowded) { e.down = true }, func(e *crowded) { e.down = false }, 0, 80},
		"starting":    {func(e *crowded) { e.starting = true }, func(e *crowded) { e.starting = false }, 0, 80},
		"a lost disk": {func(e *crowded) { e.down = true }, func(e *crowded) { e.down = false; clear(e.expiries) }, 0, 80},
		"a cut link":  {func(e *crowded) { e.refused = "2" }, func(*crowded) {}, 1111, 1500},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := &crowded{expiries: map[string]time.Time{}}
			edge := connectInBubble(t, e)
			var sessions []*client.Session
			for i := range patient + urgent {
				ttl := 24 * time.Second
				if i >= patient {
					ttl = outage + 2500*time.Millisecond
				}
				s, err := edge.StartSession(t.Context(), &v1.ReserveRequest{Id: strconv.Itoa(i), Path: "p", Ttl: durationpb.New(ttl)})
				if err != nil {
					t.Fatal(err)
				}
				sessions = append(sessions, s)
			}
			e.with(func() { c.begin(e) })
			time.Sleep(outage)
			var calls, lost int
			e.with(func() { c.end(e); calls = e.calls })
			time.Sleep(20 * time.Second)
			for _, s := range sessions {
				if s.Err() != nil {
					lost++
				}
			}
			if lost != c.lost || calls > c.mostCalls {
				t.Errorf("%s: %d sessions were lost, after %d calls during the trouble", name, lost, calls)
			}
			_ = edge.Close()
			time.Sleep(time.Minute) // All sessions end.
		})
	}
}

func TestABacklogGetsThroughAnEdgeThatDropsLargeResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &crowded{expiries: map[string]time.Time{}, cramped: true, down: true}
		edge := connectInBubble(t, e)
		var sessions []*client.Session
		for i := range 500 {
			s, err := edge.StartSession(t.Context(), &v1.ReserveRequest{Id: strconv.Itoa(i), Path: "p", Ttl: durationpb.New(12 * time.Second)})
			if err != nil {
				t.Fatal(err)
			}
			sessions = append(sessions, s)
		}
		time.Sleep(5 * time.Second)
		e.with(func() { e.down = false })
		time.Sleep(30 * time.Second)
		if held := slices.DeleteFunc(sessions, func(s *client.Session) bool { return s.Err() != nil }); len(held) < 500 {
			t.Errorf("only %d sessions are left", len(held))
		}
		_ = edge.Close()
		time.Sleep(time.Minute) // All sessions end.
	})
}

// crowd is an edge and a client whose sessions are known by the first letter of their ids.
type crowd struct {
	crowded
	t        *testing.T
	edge     *client.Client
	sessions map[string][]*client.Session
}

func withCrowd(t *testing.T, name string, story func(*crowd)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := &crowd{crowded: crowded{expiries: map[string]time.Time{}}, t: t, sessions: map[string][]*client.Session{}}
			c.edge = connectInBubble(t, c)
			story(c)
			_ = c.edge.Close()
			time.Sleep(time.Minute) // All sessions end.
		})
	})
}

func (c *crowd) start(letter string, count int, ttl time.Duration) {
	for i := range count {
		s, err := c.edge.StartSession(c.t.Context(), &v1.ReserveRequest{Id: letter + strconv.Itoa(i), Path: "p", Ttl: durationpb.New(ttl)})
		if err != nil {
			c.t.Fatal(err)
		}
		c.sessions[letter] = append(c.sessions[letter], s)
	}
}

// refuse has the edge give a rejection or an error to the sessions with some letters, and renew the others.
func (c *crowd) refuse(letters string, rejected *v1.Rejection, err error) {
	c.with(func() {
		c.answer = func(id string) (*v1.Rejection, error) {
			if strings.Contains(letters, id[:1]) {
				return rejected, err
			}
			return nil, nil
		}
	})
}

// cut takes down the links of the sessions with some letters, each of which has its own, and mends the others.
func (c *crowd) cut(letters string) {
	c.with(func() {
		c.answer = func(id string) (down *v1.Rejection, _ error) {
			if link := id[:1]; strings.Contains(letters, link) {
				down = &v1.Rejection{Reason: v1.Reason_REASON_LINK_DOWN, Link: link, RetryAfter: durationpb.New(time.Second)}
			}
			return down, nil
		}
	})
}

func (c *crowd) lost(letter string) []*client.Session {
	return slices.DeleteFunc(slices.Clone(c.sessions[letter]), func(s *client.Session) bool { return s.Err() == nil })
}

func (c *crowd) expectHeld(letter string) {
	c.t.Helper()
	if lost := c.lost(letter); len(lost) > 0 {
		c.t.Errorf("%d of the sessions %q were lost: %v", len(lost), letter, lost[0].Err())
	}
}

func TestRefusedSessionsDoNotStarveTheOthers(t *testing.T) {
	for name, refusal := range map[string]struct {
		rejected *v1.Rejection
		err      error
	}{
		"link down":   {rejected: rejection(v1.Reason_REASON_LINK_DOWN, time.Second)},
		"quota":       {rejected: rejection(v1.Reason_REASON_QUOTA_ON_ITS_WAY, time.Millisecond)},
		"cut off":     {rejected: rejection(v1.Reason_REASON_CUT_OFF, time.Second)},
		"unavailable": {err: status.Error(codes.Unavailable, "a steward is away")},
		"an error":    {err: status.Error(codes.FailedPrecondition, "no such path")},
	} {
		withCrowd(t, name, func(c *crowd) {
			c.start("x", 6000, 12*time.Second)
			c.start("s", 200, 3*time.Second)
			c.refuse("x", refusal.rejected, refusal.err)
			time.Sleep(20 * time.Second)
			c.expectHeld("s")
		})
	}
}

func TestRefusedSessionsRenewOnceTheirLinkIsBack(t *testing.T) {
	withCrowd(t, "while a crowd is still refused", func(c *crowd) {
		soon := rejection(v1.Reason_REASON_QUOTA_ON_ITS_WAY, time.Millisecond)
		c.start("x", 3000, 24*time.Second)
		c.start("b", 100, 27*time.Second)
		first := time.Now().Add(27 * time.Second)
		c.refuse("xb", soon, nil)
		time.Sleep(12 * time.Second)
		c.refuse("x", soon, nil)
		time.Sleep(4 * time.Second)
		for _, s := range c.sessions["b"] {
			if !s.Reservation().ExpiresAt.AsTime().After(first) {
				c.t.Errorf("%s has not renewed", s.Reservation().Id)
				break
			}
		}
	})
	// There is time for all only if the urgent ones get well over half of the places.
	withCrowd(t, "ahead of a backlog that can wait", func(c *crowd) {
		c.start("b", 4500, 18*time.Second)
		c.start("s", 6000, 48*time.Second)
		c.cut("b")
		time.Sleep(12 * time.Second)
		c.with(func() { c.down = true })
		time.Sleep(2750 * time.Millisecond)
		c.with(func() { c.down, c.answer = false, nil })
		time.Sleep(10 * time.Second)
		c.expectHeld("b")
		c.expectHeld("s")
	})
}

func TestSessionsWhoseLinkIsBackRenewBetweenDoomedAndSoundOnes(t *testing.T) {
	for name, doomed := range map[string]string{"with one link down for good": "x", "with twenty": "ABCDEFGHIJKLMNOPQRST"} {
		withCrowd(t, name, func(c *crowd) {
			for _, link := range doomed {
				c.start(string(link), 4500/len(doomed), 12*time.Second)
			}
			c.start("s", 4500, 12*time.Second)
			c.start("b", 200, 12500*time.Millisecond)
			c.cut(doomed + "b")
			time.Sleep(9 * time.Second)
			c.cut(doomed)
			time.Sleep(12 * time.Second)
			c.expectHeld("b")
			c.expectHeld("s")
		})
	}
}

// The edge renews 2,560 sessions a second, so there is time only if the mended link's get nearly every place.
func TestDoomedSessionsLeaveTheirPlacesToThoseOfAMendedLink(t *testing.T) {
	withCrowd(t, "as many of each", func(c *crowd) {
		c.start("x", 7000, 36*time.Second)
		c.start("b", 7000, 36*time.Second)
		c.cut("xb")
		time.Sleep(31 * time.Second)
		c.cut("x")
		time.Sleep(10 * time.Second)
		c.expectHeld("b")
	})
}
