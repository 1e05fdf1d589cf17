package rx

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/dating"
	"headroom/internal/serve/diameter"
	"headroom/internal/serve/intake"
)

const (
	// An edge that hangs can hold only so many of the gateway's requests.
	maxCallsPerEdge = 2048
	// The gateway's own checks and releases leave the rest of those to its peers.
	maxChoresPerEdge = maxCallsPerEdge / 2

	// quotaWait is how long an edge may wait for quota, and retryTime how long a request is repeated.
	quotaWait  = 1500 * time.Millisecond
	retryTime  = 2 * time.Second
	retryPause = 100 * time.Millisecond
)

// passingReasons are those of an edge that is starting, that is short of quota, or whose steward may be electing a leader.
var passingReasons = []v1.Reason{v1.Reason_REASON_CATCHING_UP, v1.Reason_REASON_QUOTA_ON_ITS_WAY, v1.Reason_REASON_CUT_OFF}

var noWait = durationpb.New(0)

var errCrowded = status.Error(codes.ResourceExhausted, "too many requests are waiting for it")

// edges are those that the gateway has had to do with.
type edges struct {
	fleet Fleet
	lost  intake.SparseLog

	mu   sync.Mutex
	byID map[string]*edge
}

func (all *edges) get(id string) *edge {
	all.mu.Lock()
	defer all.mu.Unlock()
	e := all.byID[id]
	if e == nil {
		e = &edge{id: id, fleet: all.fleet, sessions: map[*session]struct{}{}, planTurn: make(chan struct{}, 1)}
		e.chores, e.listedBy = semaphore.NewWeighted(maxChoresPerEdge), all.fleet.Edition()
		all.byID[id] = e
	}
	return e
}

func (all *edges) known() []*edge {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Collect(maps.Values(all.byID))
}

func (all *edges) unfollowed() (ids []string) {
	nodes, _ := all.fleet.Edges()
	for _, node := range nodes {
		if !all.get(node.ID).followed.Load() {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

type edge struct {
	id       string
	fleet    Fleet
	calls    atomic.Int32
	dates    dating.Clock
	chores   *semaphore.Weighted
	clock    edgeClock
	listedBy Edition     // An older directory may not have it yet.
	followed atomic.Bool // Its sessions have been listed, and its events are being read.
	// whole is a cursor up to which the table has had all of the edge's sessions, or nil.
	whole atomic.Pointer[string]

	// The table's lock guards these.
	sessions map[*session]struct{}
	listings uint32
	cursor   string // Its events have been read up to here, perhaps before a break.

	planTurn chan struct{} // It guards plan.
	plan     ownPlan
}

// outcome is how an atomic batch ended: with its reservations, a rejection or an error.
type outcome struct {
	held      [directions]*v1.Reservation
	ends      time.Time // If they were read, the first expires then.
	rejection *v1.Rejection
	err       error
	culprit   int  // This is the operation that failed the batch, or -1.
	unsure    bool // It failed, but some attempt may have taken effect.
}

func (o *outcome) ok() bool { return o.rejection == nil && o.err == nil }

func (o *outcome) is(oneOf ...codes.Code) bool { return slices.Contains(oneOf, status.Code(o.err)) }

// isGone reports whether the edge said that it does not have one of the reservations.
func (o *outcome) isGone() bool { return o.is(codes.NotFound, codes.DataLoss) }

func (o *outcome) terms() (t terms) {
	for d, r := range o.held {
		t[d].Kbps, t[d].Group = r.GetKbps(), r.GetGroup()
	}
	return t
}

// both makes an operation for each direction.
func both(operation func(direction) *v1.Operation) []*v1.Operation {
	return []*v1.Operation{operation(up), operation(down)}
}

func (k key) get(d direction) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: k.id(d)}}}
}

func (k key) release(note uint32) []*v1.Operation {
	return both(func(d direction) *v1.Operation {
		return &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: k.id(d), Note: note}}}
	})
}

// attempt sends pairs of operations as one atomic batch.
func (e *edge) attempt(ctx context.Context, made time.Time, operations []*v1.Operation) (o outcome) {
	admission, err := e.fleet.Admission(e.id)
	if err != nil {
		return outcome{err: err, culprit: -1}
	}
	response, err := e.dates.Atomic(operations, made, func(batch *v1.BatchRequest) (*v1.BatchResponse, error) { return admission.Batch(ctx, batch) })
	o.culprit, o.err = -1, err
	for i, result := range response.GetResults() {
		switch r := result.Result.(type) {
		case *v1.Result_Admitted:
			o.held[i%int(directions)] = r.Admitted
		case *v1.Result_Reservation:
			o.held[i%int(directions)] = r.Reservation
			if ends := e.clock.endOf(r.Reservation, result); o.ends.IsZero() || ends.Before(o.ends) {
				o.ends = ends
			}
		case *v1.Result_Rejected:
			return outcome{rejection: r.Rejected, culprit: i}
		case *v1.Result_Error:
			// The bystanders say aborted. So does a Modify that came too late, and then all do.
			if o.err == nil || o.is(codes.Aborted) && codes.Code(r.Error.Code) != codes.Aborted {
				o.culprit, o.err = i, status.Error(codes.Code(r.Error.Code), r.Error.Message)
			}
		}
	}
	o.unsure = client.MayHaveTakenEffect(o.err) && !o.is(codes.Aborted) // After that, the caller reads what stands.
	return o
}

// apply is attempt, repeated for a while if the failure may pass.
func (e *edge) apply(ctx context.Context, operations []*v1.Operation) outcome {
	return e.applyUntil(ctx, time.Now().Add(retryTime), operations)
}

// applyUntil makes a single attempt if lastTry is zero, as for work that has a timer to repeat it.
func (e *edge) applyUntil(ctx context.Context, lastTry time.Time, operations []*v1.Operation) outcome {
	waiting := e.calls.Add(1)
	defer e.calls.Add(-1)
	if waiting > maxCallsPerEdge {
		return outcome{err: errCrowded, culprit: -1}
	}
	made := dateOf(ctx)
	for unsure := false; ; sleep(ctx, retryPause) {
		o := e.attempt(ctx, made, operations)
		passing := o.unsure || slices.Contains(passingReasons, o.rejection.GetReason())
		unsure = unsure || o.unsure
		if !passing || time.Now().After(lastTry) || ctx.Err() != nil {
			o.unsure = unsure && !o.ok()
			return o
		}
	}
}

// refusalFor says why a batch failed.
func (e *edge) refusalFor(o outcome) *result {
	switch {
	case o.rejection != nil:
		return refusal(serviceNotAuthorized, "edge %s: %s on %s", e.id, strings.TrimPrefix(o.rejection.Reason.String(), "REASON_"), o.rejection.Link)
	case o.is(codes.ResourceExhausted) && !o.unsure:
		return refusal(diameter.TooBusy, "edge %s: %s", e.id, status.Convert(o.err).Message())
	default:
		return refusal(diameter.UnableToComply, "edge %s: %s", e.id, status.Convert(o.err).Message())
	}
}
