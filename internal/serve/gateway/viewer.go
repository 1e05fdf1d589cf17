package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/dating"
	"headroom/internal/host/stopwatch"
)

const (
	quotaWait = time.Second
	// freedWithin is how long an edge that hears its peers may keep the capacity of a reservation that reads as expired.
	freedWithin = 300 * time.Millisecond
	// longestDead is more than an edge remembers an id that has ended.
	longestDead = 2 * call.DeadTime
	// fewestIDs allows for reservations that are released, and so end sooner than their ttl.
	fewestIDs = 8
)

var (
	errNoIDLeft = reason.IDEnded.New("the id has ended too often in the last minute")
	errNotOwn   = reason.ViewerDiffers.New("the id is live for another owner")
	errRaced    = reason.Conflict.New("another request has admitted the id meanwhile")
	errLapsed   = reason.Unavailable.New("the edge's answers take longer than the ttl")
)

type rejectedError struct{ *v1.Rejection }

func (e rejectedError) Error() string {
	return fmt.Sprintf("rejected on link %q: %s", e.GetLink(), e.GetReason())
}

func (e rejectedError) GRPCStatus() *status.Status {
	return reason.ViewerRejected.Status(e.Error())
}

// adviceIn returns the rejection in an error if that is only advice, or else nil.
func adviceIn(err error) *v1.Rejection {
	if rejected, _ := errors.AsType[rejectedError](err); rejected.GetAdvisory() {
		return rejected.Rejection
	}
	return nil
}

// viewer is one request at the gate. A player never releases, so its reservation is short, and lives by being asked about.
//
// Its own id may be live on another path, or have ended so that the edge will not admit it for a minute. So each has a
// fixed series of ids, of which the first is its own. Any gateway finds the live one by looking, and otherwise admits the first that
// has not ended, so requests that race agree on it. A viewer has one of them for each path, since a piece may still be on the last one.
type viewer struct {
	id, path, class, owner string
	kbps                   uint32
	ttl                    time.Duration

	claims     bool // It may be admitted in one call.
	edge       *trip
	clock      *edgeClock
	waitsUntil time.Time // It waits for quota until then.
	foundAt    time.Time // The edge showed its reservation at most so late, by its own clock.
	heldUntil  time.Time // That lasts at least until then, by the stopwatch.
	elsewhere  []string  // These of its ids are live on other paths, or overdue.
	returning  bool      // One of them has ended.
	undecided  bool      // The edge could not say what became of its claim.

	overdue *v1.Reservation // It is the viewer's own on this path, and keeps its room past its expiry, as after a blackout.
}

// ids counts the series. Its first half is shared by all paths, and its second is the path's own, since others may use up the first.
// Each is long enough for its first id to be free again by the time that its last has expired.
func (v *viewer) ids() int { return 2 * max(fewestIDs, int(longestDead/v.ttl)+1) }

func (v *viewer) nthID(n int) string {
	if n == 0 {
		return v.id
	}
	var ofPath string
	if n >= v.ids()/2 {
		ofPath = "~" + v.path
	}
	if id := fmt.Sprintf("%s~again-%d%s", v.id, n, ofPath); len(id) <= call.MaxIDBytes {
		return id
	}
	return fmt.Sprintf("%x~again-%d", sha256.Sum256([]byte(v.id+ofPath)), n)
}

// keep returns nil if the viewer has a live reservation with its terms.
func (v *viewer) keep(ctx context.Context) error {
	const (
		mostRaces    = 3
		pause        = 20 * time.Millisecond
		reroutePause = 350 * time.Millisecond
	)
	v.waitsUntil = time.Now().Add(quotaWait)
	for races, waited := 0, false; ; {
		err := v.try(ctx)
		rejected, _ := errors.AsType[rejectedError](err)
		switch left := v.heldUntil.Sub(stopwatch.Now()); {
		case err == nil && left < v.ttl/4 && races < mostRaces: // The answer was slow, and a ttl counts from the decision.
			races++
		case err == nil && left <= 0:
			return errLapsed
		case rejected.GetReason() == v1.Reason_REASON_QUOTA_ON_ITS_WAY && time.Until(v.waitsUntil) > pause:
			time.Sleep(pause) // Another request for the id has ended this one's wait.
		case rejected.GetReason() == v1.Reason_REASON_LINK_DOWN && time.Until(v.waitsUntil) > 0:
			time.Sleep(min(reroutePause, time.Until(v.waitsUntil))) // A cluster with an inventory is about to route around the link.
		case v.returning && !waited && lacksRoom(rejected.Rejection):
			waited = true
			time.Sleep(freedWithin) // Its own last reservation may be in the way.
		case (v.undecided || slices.Contains(raced, status.Code(err))) && races < mostRaces:
			races++
		case v.edge.cutShort && races < mostRaces: // The other half of the pair shows what became of the call.
			races++
		default:
			return err
		}
	}
}

func lacksRoom(r *v1.Rejection) bool {
	return r.GetReason() == v1.Reason_REASON_LINK_FULL || r.GetReason() == v1.Reason_REASON_OVER_LIMIT
}

// raced are the codes that say that a reservation began, changed or ended after it was looked for.
var raced = []codes.Code{codes.AlreadyExists, codes.Aborted, codes.NotFound, codes.DataLoss}

func (v *viewer) try(ctx context.Context) error {
	if v.claims {
		return v.tryClaim(ctx)
	}
	switch live, err := v.find(ctx); {
	case err != nil:
		return err
	case live == nil:
		return v.admit(ctx)
	default:
		return v.renew(ctx, live)
	}
}

func (v *viewer) wait() *durationpb.Duration { return durationpb.New(max(0, time.Until(v.waitsUntil))) }

// find returns the viewer's live reservation, or nil. Most viewers have not paused, so their own id is tried alone.
func (v *viewer) find(ctx context.Context) (*v1.Reservation, error) {
	v.elsewhere, v.overdue = nil, nil
	if live, err := v.findAmong(ctx, 0, 1); live != nil || err != nil {
		return live, err
	}
	return v.findAmong(ctx, 1, v.ids())
}

func (v *viewer) findAmong(ctx context.Context, from, to int) (*v1.Reservation, error) {
	gets, answer := new(v1.BatchRequest), new(v1.BatchResponse)
	for n := from; n < to; n++ {
		gets.Operations = append(gets.Operations, &v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: v.nthID(n)}}})
	}
	sent := stopwatch.Now()
	if err := v.edge.Invoke(ctx, v1.AdmissionService_Batch_FullMethodName, gets, answer); err != nil {
		return nil, err
	}
	for _, result := range answer.Results {
		switch live, code, overdue := result.GetReservation(), codes.Code(result.GetError().GetCode()), result.GetError().GetOverdue(); {
		case code == codes.NotFound, code == codes.DataLoss:
		case overdue != nil:
			if v.elsewhere = append(v.elsewhere, overdue.Id); overdue.Owner == v.owner && overdue.Path == v.path {
				v.overdue = overdue
			}
		case live != nil && v.isElsewhere(live):
			v.elsewhere = append(v.elsewhere, live.Id)
		default:
			if result.ExpiresIn != nil {
				v.found(live, result.ExpiresIn, sent)
			} else {
				v.heldUntil = stopwatch.Now().Add(v.clock.until(live.GetExpiresAt().AsTime()))
			}
			return live, client.ResultError(result)
		}
	}
	return nil, nil
}

func (v *viewer) isElsewhere(live *v1.Reservation) bool {
	return live.Owner == v.owner && live.Path != v.path
}

// found takes the times in an answer that shows the viewer's reservation.
func (v *viewer) found(live *v1.Reservation, left *durationpb.Duration, sent time.Time) {
	v.foundAt, v.heldUntil = live.GetExpiresAt().AsTime().Add(-left.AsDuration()), sent.Add(left.AsDuration())
}

// granted takes the times in an answer that admits or extends it.
func (v *viewer) granted(live *v1.Reservation, left time.Duration, sent time.Time) {
	v.clock.set(sent, live.ExpiresAt.AsTime().Add(-left))
	v.heldUntil = sent.Add(left)
}

func (v *viewer) admit(ctx context.Context) error {
	request := &v1.ReserveRequest{Path: v.path, Kbps: v.kbps, Class: v.class, Owner: v.owner, Ttl: durationpb.New(v.ttl), Wait: v.wait()}
	reserve := v.reserve
	if v.overdue != nil {
		reserve = v.replaceOverdue
	}
	for n := range v.ids() {
		if request.Id = v.nthID(n); slices.Contains(v.elsewhere, request.Id) {
			continue
		}
		if err := v.anchor(ctx, request.Id); err != nil {
			return err
		}
		sent := stopwatch.Now()
		switch answer, err := reserve(ctx, request); {
		case status.Code(err) == codes.FailedPrecondition, status.Code(err) == codes.DataLoss: // This id has ended.
			v.returning = true
		case err != nil:
			return err
		case answer.GetAdmitted() == nil:
			return rejectedError{answer.GetRejected()}
		default:
			v.granted(answer.GetAdmitted(), answer.ExpiresIn.AsDuration(), sent)
			return nil
		}
	}
	return errNoIDLeft
}

func (v *viewer) reserve(ctx context.Context, request *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	return new(dating.Clock).Reserve(request, time.Now(), func(dated *v1.ReserveRequest) (*v1.ReserveResponse, error) {
		answer := new(v1.ReserveResponse)
		return answer, v.edge.Invoke(ctx, v1.AdmissionService_Reserve_FullMethodName, dated, answer)
	})
}

// replaceOverdue is reserve in the room of the overdue reservation. If it is the wall clocks that are wrong, a piece
// may still be on its way under that one. So it ends only as the next begins, and the rate does not fall yet.
func (v *viewer) replaceOverdue(ctx context.Context, request *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	request.Kbps = max(request.Kbps, v.overdue.Kbps)
	answer, err := new(dating.Clock).Atomic([]*v1.Operation{
		{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: v.overdue.Id, Revision: v.overdue.Revision}}},
		{Call: &v1.Operation_Reserve{Reserve: request}},
		{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: request.Id}}},
	}, time.Now(), func(dated *v1.BatchRequest) (*v1.BatchResponse, error) {
		answer := new(v1.BatchResponse)
		return answer, v.edge.Invoke(ctx, v1.AdmissionService_Batch_FullMethodName, dated, answer)
	})
	if err != nil {
		return nil, err
	}
	reserved, read := answer.Results[1], answer.Results[2]
	if rejected := reserved.GetRejected(); rejected != nil {
		return nil, rejectedError{rejected}
	}
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: reserved.GetAdmitted()}, ExpiresIn: read.ExpiresIn}, client.ResultError(reserved)
}

func (v *viewer) renew(ctx context.Context, live *v1.Reservation) error {
	switch {
	case live.Owner != v.owner:
		return errNotOwn
	case v.class != "" && live.Class != v.class:
		return reason.ViewerDiffers.Errorf("the id is live with the class %q, and a class cannot be changed", live.Class)
	case v.kbps < live.Kbps:
		return v.descend(ctx, live)
	}
	var group *string
	if descentOf(live) != 0 {
		group = new("")
	}
	if v.kbps > live.Kbps || group != nil {
		if err := v.modify(ctx, live, v.kbps, group); err != nil {
			if adviceIn(err) != nil { // The viewer passes, and so will not come back for the rate that it has. That must not lapse.
				_ = v.extendIfDue(ctx, live) // Its next request tries again.
			}
			return err
		}
	}
	return v.extendIfDue(ctx, live)
}

// modify leaves the group as it is if none is given.
func (v *viewer) modify(ctx context.Context, live *v1.Reservation, kbps uint32, group *string) error {
	request, answer := &v1.ModifyRequest{Id: live.Id, Revision: live.Revision, Kbps: &kbps, Group: group, Wait: v.wait()}, new(v1.ModifyResponse)
	switch err := v.edge.Invoke(ctx, v1.AdmissionService_Modify_FullMethodName, request, answer); {
	case err != nil:
		return err
	case answer.GetAdmitted() == nil:
		return rejectedError{answer.GetRejected()}
	}
	return nil
}

func (v *viewer) isDue(live *v1.Reservation) bool {
	return v.clock.until(live.ExpiresAt.AsTime()) <= v.ttl/2
}

// extendIfDue lets the first half of the ttl go without, since each extension is a write to the edge's disk.
func (v *viewer) extendIfDue(ctx context.Context, live *v1.Reservation) (err error) {
	if v.isDue(live) {
		_, err = v.extend(ctx, live)
	}
	return err
}

// extend returns nothing after a rejection, as long as the old expiry leaves the half of a ttl that a piece may take.
func (v *viewer) extend(ctx context.Context, live *v1.Reservation) (*v1.Reservation, error) {
	if err := v.anchor(ctx, live.Id); err != nil {
		return nil, err
	}
	request := &v1.ExtendRequest{Id: live.Id, Revision: live.Revision, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(v.ttl)}}
	sent, answer := stopwatch.Now(), new(v1.ExtendResponse)
	err := v.edge.Invoke(ctx, v1.AdmissionService_Extend_FullMethodName, request, answer)
	if extended := answer.GetAdmitted(); extended != nil {
		v.granted(extended, v.ttl, sent)
	} else if err == nil && v.isDue(live) && v.heldUntil.Sub(stopwatch.Now()) <= v.ttl/2 {
		err = rejectedError{answer.GetRejected()}
	}
	return answer.GetAdmitted(), err
}

// edgeClock reads expiries by the edge's time, whatever this machine's clock says. It errs only towards too little time left.
type edgeClock struct {
	mu    sync.Mutex
	clock stopwatch.SteadyClock
}

// set takes the edge's time from the answer that has just come.
func (c *edgeClock) set(sent, showed time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock.Follow(showed, sent, stopwatch.Now())
}

// until is zero as long as the edge's time is unknown.
func (c *edgeClock) until(expiry time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clock.Since.IsZero() {
		return 0
	}
	earliest, _ := c.clock.When(expiry)
	return earliest.Sub(stopwatch.Now())
}
