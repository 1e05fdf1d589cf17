package rx

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// fakeFleet has edges that fail in chosen ways and on a test's clock. Edge N serves 10.N.0.0/16 and 2001:db8:N::/48.
// The tests in verify/doors/rx use real ones.
type fakeFleet struct {
	edges   []*fakeEdge
	calls   atomic.Int64 // These are batches and pages of events.
	surveys atomic.Int64 // These are questions to the stewards.

	losses     atomic.Pointer[v1.GetLossesResponse]
	surveyTime atomic.Int64 // The stewards' answer is so long on its way.
	shift      atomic.Int64 // Each subscriber has moved on by so many edges.

	mu       sync.Mutex
	nodes    []*client.Node
	edition  Edition
	replaced chan struct{}
}

func newFakeFleet(edges int) *fakeFleet {
	f := &fakeFleet{replaced: make(chan struct{})}
	for i := range edges {
		f.nodes = append(f.nodes, &client.Node{ID: strconv.Itoa(i)})
		f.edges = append(f.edges, &fakeEdge{fleet: f, maxTTL: f.MaxTTL(), book: map[string]fakeEntry{}, changed: make(chan struct{})})
	}
	return f
}

func (f *fakeFleet) Edges() ([]*client.Node, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.nodes, f.replaced
}

func (f *fakeFleet) Edition() Edition {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.edition
}

func (f *fakeFleet) keepFirst(edges int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.replaced)
	f.edition++
	f.nodes, f.replaced = f.nodes[:edges], make(chan struct{})
}

func (f *fakeFleet) EdgeOf(subscriber netip.Addr) (string, error) {
	n := int(subscriber.AsSlice()[1])
	if subscriber.Is6() {
		n = int(subscriber.AsSlice()[5])
	}
	if n += int(f.shift.Load()); n >= len(f.edges) {
		return "", client.ErrNoEdge
	}
	return strconv.Itoa(n), nil
}

func (f *fakeFleet) Admission(id string) (v1.AdmissionServiceClient, error) {
	n, err := strconv.Atoi(id)
	return f.edges[n], err
}

func (f *fakeFleet) MaxTTL() time.Duration { return time.Hour }

func (f *fakeFleet) DirectoryAt(ctx context.Context, id string, _ *v1.GetDirectoryRequest) (*v1.GetDirectoryResponse, error) {
	n, _ := strconv.Atoi(id)
	e := f.edges[n]
	_, err := e.reach(ctx)
	e.mu.Lock()
	defer e.mu.Unlock()
	return &v1.GetDirectoryResponse{Directory: &v1.Directory{MaxTtl: durationpb.New(e.maxTTL), Nodes: []*v1.DirectoryNode{{Id: id, Draining: e.draining}}}}, err
}

func (f *fakeFleet) Losses(ctx context.Context, _ []string) (*v1.GetLossesResponse, error) {
	f.surveys.Add(1)
	losses := f.losses.Load()
	sleep(ctx, time.Duration(f.surveyTime.Load()))
	return losses, nil
}

const fakeCapacity = 10_000 // This is of each path.

type fault int

const (
	well       fault = iota
	dead             // It refuses connections.
	hung             // It takes calls, and does nothing.
	mute             // It applies changes, and never answers those.
	lagging          // Its events do not arrive.
	fenced           // It cannot say that an id is not live.
	giving           // It refuses extensions.
	cutOff           // It has no slack, and its steward has no leader.
	oneWay           // It is mute and lagging.
	overdrawn        // It refuses every change but a release.
	renewing         // It refuses a new group.
	slow             // Its answers take nearly all of a request's time.
	deaf             // It answers reads, and changes never reach it.
	logFull          // It answers a new group with unavailable.
	dropsReads       // It is lagging, and a read of its events fails, as in a takeover.
)

type fakeEdge struct {
	v1.AdmissionServiceClient
	fleet *fakeFleet

	mu         sync.Mutex
	fault      fault
	behind     time.Duration // This is how much its clock is behind the gateways'.
	maxTTL     time.Duration
	horizon    time.Duration     // If set, it may promise no more.
	yields     map[string]string // If set, each path refuses to renew one id: the first that asks.
	draining   bool
	advises    bool
	dropsNotes bool        // It is at feature version 7.
	revision   uint64      // This is the last that it gave out.
	tails      [][2]uint64 // It has lost those after the first of each pair, up to the second.
	book       map[string]fakeEntry
	events     []*v1.Event
	changed    chan struct{}
}

// A fakeEntry with no reservation is an id that has ended.
type fakeEntry struct {
	*v1.Reservation
	first *v1.ReserveRequest
}

func (e *fakeEdge) do(change func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change()
	close(e.changed)
	e.changed = make(chan struct{})
}

func (e *fakeEdge) become(f fault) { e.do(func() { e.fault = f }) }

func (e *fakeEdge) record(kind v1.Kind, entry fakeEntry) {
	e.events = append(e.events, &v1.Event{Kind: kind, At: timestamppb.New(time.Now().Add(-e.behind)), Reservation: entry.Reservation})
	e.book[entry.Id] = entry
	if kind >= v1.Kind_KIND_RELEASED {
		e.book[entry.Id] = fakeEntry{}
	}
}

// happen makes an event of the edge's own, or of another caller's.
func (e *fakeEdge) happen(kind v1.Kind, id string) {
	e.do(func() {
		entry := e.book[id]
		entry.Reservation = proto.CloneOf(entry.Reservation)
		entry.Stranded = kind == v1.Kind_KIND_STRANDED
		e.record(kind, entry)
	})
}

func (e *fakeEdge) expiry(ttl time.Duration) *timestamppb.Timestamp {
	time.AfterFunc(ttl, func() {
		e.do(func() {
			for _, entry := range e.book {
				if entry.Reservation != nil && time.Since(entry.ExpiresAt.AsTime()) >= e.behind {
					e.record(v1.Kind_KIND_EXPIRED, entry)
				}
			}
		})
	})
	return timestamppb.New(time.Now().Add(ttl - e.behind))
}

// lives is where the bits of a revision begin that tell two reservations of one id apart.
const lives = 1 << 40

func (e *fakeEdge) nextRevision() uint64 {
	e.revision = uint64(call.Revision(e.revision).Next(unit.TimeOf(time.Now().Add(-e.behind))))
	return e.revision
}

// backUp returns a function with which the edge comes back from a lost disk, as it is now.
func (e *fakeEdge) backUp() (restore func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	book, revision := maps.Clone(e.book), e.revision
	return func() {
		e.do(func() {
			e.book, e.tails, e.fault = maps.Clone(book), append(e.tails, [2]uint64{revision, e.revision}), fenced
		})
	}
}

func (e *fakeEdge) used(path string) (kbps int) {
	for _, entry := range e.book {
		if entry.GetPath() == path {
			kbps += int(entry.Kbps)
		}
	}
	return kbps
}

func (e *fakeEdge) reach(ctx context.Context) (fault, error) {
	e.mu.Lock()
	f := e.fault
	e.mu.Unlock()
	if f == dead {
		return f, status.Error(codes.Unavailable, "connection refused")
	}
	if f == hung {
		<-ctx.Done()
	}
	return f, status.FromContextError(ctx.Err()).Err()
}

func failure(code codes.Code) *v1.Result {
	return &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(code), Message: code.String()}}}
}

func (e *fakeEdge) Batch(ctx context.Context, request *v1.BatchRequest, _ ...grpc.CallOption) (*v1.BatchResponse, error) {
	e.fleet.calls.Add(1)
	f, err := e.reach(ctx)
	if err != nil {
		return nil, err
	}
	if f == deaf && request.Operations[0].GetGet() == nil {
		return nil, errReset
	}
	response := new(v1.BatchResponse)
	e.do(func() {
		book, events := maps.Clone(e.book), e.events
		for i, operation := range request.Operations {
			result := e.decide(operation)
			response.Results = append(response.Results, result)
			if request.Atomic && (result.GetError() != nil || result.GetRejected() != nil) {
				e.book, e.events = book, events
				response.Results = slices.Repeat([]*v1.Result{failure(codes.Aborted)}, len(request.Operations))
				response.Results[i] = result
				return
			}
		}
	})
	if f == slow {
		sleep(ctx, patience-retryPause)
	}
	if (f == mute || f == oneWay) && request.Operations[0].GetGet() == nil {
		<-ctx.Done()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return response, nil
}

func (e *fakeEdge) decide(o *v1.Operation) *v1.Result {
	rejected := &v1.Result{Result: &v1.Result_Rejected{Rejected: &v1.Rejection{Reason: v1.Reason_REASON_LINK_FULL, Link: "core", Advisory: new(e.advises)}}}
	reserve, modify := o.GetReserve(), o.GetModify()
	id := reserve.GetId() + modify.GetId() + o.GetExtend().GetId() + o.GetGet().GetId() + o.GetRelease().GetId()
	entry, known := e.book[id]
	live, kind := entry.Reservation != nil, v1.Kind_KIND_CHANGED
	entry.Reservation = proto.CloneOf(entry.Reservation)
	switch named := o.GetExtend().GetRevision(); {
	case max(reserve.GetTtl().AsDuration(), o.GetExtend().GetTtl().AsDuration()) > e.maxTTL:
		return failure(codes.InvalidArgument)
	case slices.ContainsFunc(e.tails, func(tail [2]uint64) bool { return tail[0] < named%lives && named%lives <= tail[1] }):
		return failure(codes.DataLoss)
	case e.fault == logFull && modify != nil && modify.GetGroup() != entry.GetGroup():
		return failure(codes.Unavailable)
	case e.fault == overdrawn && live && o.GetGet() == nil && o.GetRelease() == nil && reserve == nil,
		e.fault == renewing && modify != nil && modify.GetGroup() != entry.GetGroup():
		rejected.GetRejected().Reason = v1.Reason_REASON_CATCHING_UP
		return rejected
	case e.horizon > 0 && max(reserve.GetTtl().AsDuration(), o.GetExtend().GetTtl().AsDuration()) > e.horizon,
		e.fault == cutOff && entry.GetStranded() && o.GetExtend() != nil,
		e.fault == cutOff && reserve.GetKbps()+modify.GetKbps() > entry.GetKbps():
		rejected.GetRejected().Reason = v1.Reason_REASON_CUT_OFF
		return rejected
	case o.GetRelease() != nil:
		if live {
			e.record(v1.Kind_KIND_RELEASED, entry)
			if !e.dropsNotes {
				e.events[len(e.events)-1].Note = o.GetRelease().Note
			}
		}
		e.book[id] = fakeEntry{}
		return &v1.Result{Result: &v1.Result_Released{}}
	case reserve != nil && live && proto.Equal(reserve, entry.first):
		return &v1.Result{Result: &v1.Result_Admitted{Admitted: entry.Reservation}}
	case reserve != nil && live:
		return failure(codes.AlreadyExists)
	case reserve != nil && known:
		return failure(codes.FailedPrecondition)
	case reserve != nil:
		kind, entry = v1.Kind_KIND_ADMITTED, fakeEntry{&v1.Reservation{
			Id: id, Path: reserve.Path, Links: []string{"core"}, Kbps: reserve.Kbps, Group: reserve.Group, Class: reserve.Class, Owner: reserve.Owner,
			Revision: e.nextRevision() * (lives + 1), ExpiresAt: e.expiry(reserve.Ttl.AsDuration()),
		}, reserve}
	case !live && e.fault == fenced:
		return failure(codes.DataLoss)
	case !live:
		return failure(codes.NotFound)
	case o.GetGet() != nil:
		return &v1.Result{Result: &v1.Result_Reservation{Reservation: entry.Reservation}, ExpiresIn: durationpb.New(time.Until(entry.ExpiresAt.AsTime()) + e.behind)}
	case modify.GetRevision() != 0 && modify.Revision != entry.Revision:
		return failure(codes.Aborted)
	case modify != nil:
		entry.Kbps, entry.Group, entry.Revision = cmp.Or(modify.GetKbps(), entry.Kbps), *modify.Group, entry.Revision/lives*lives+e.nextRevision()
	case time.Until(entry.ExpiresAt.AsTime())+e.behind > o.GetExtend().GetTtl().AsDuration():
		return &v1.Result{Result: &v1.Result_Admitted{Admitted: entry.Reservation}}
	case e.yields != nil && cmp.Or(e.yields[entry.Path], id) == id:
		e.yields[entry.Path] = id
		return rejected
	case e.fault == giving:
		return rejected
	default:
		entry.ExpiresAt = e.expiry(o.GetExtend().GetTtl().AsDuration())
	}
	if e.used(entry.Path)-int(e.book[id].GetKbps())+int(entry.Kbps) > fakeCapacity {
		return rejected
	}
	e.record(kind, entry)
	return &v1.Result{Result: &v1.Result_Admitted{Admitted: entry.Reservation}}
}

func (e *fakeEdge) List(ctx context.Context, _ *v1.ListRequest, _ ...grpc.CallOption) (*v1.ListResponse, error) {
	f, err := e.reach(ctx)
	e.mu.Lock()
	defer e.mu.Unlock()
	page := &v1.ListResponse{EventCursor: strconv.Itoa(len(e.events)), Incomplete: f == fenced}
	for _, entry := range e.book {
		if entry.Reservation != nil {
			page.Reservations = append(page.Reservations, entry.Reservation)
		}
	}
	return page, err
}

func (e *fakeEdge) ListEvents(ctx context.Context, request *v1.ListEventsRequest, _ ...grpc.CallOption) (*v1.ListEventsResponse, error) {
	e.fleet.calls.Add(1)
	switch f, err := e.reach(ctx); {
	case err != nil:
		return nil, err
	case f == dropsReads:
		return nil, client.ErrLeadPassed
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	from, err := strconv.Atoi(request.After)
	to := min(from+1, len(e.events))
	return &v1.ListEventsResponse{Events: slices.Clone(e.events[from:to]), Next: strconv.Itoa(to), CaughtUp: to == len(e.events)}, err
}

func (e *fakeEdge) WatchEvents(ctx context.Context, request *v1.ListEventsRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[v1.ListEventsResponse], error) {
	next, err := strconv.Atoi(request.After)
	return &fakeWatch{edge: e, ctx: ctx, next: next}, err
}

type fakeWatch struct {
	grpc.ClientStream
	edge *fakeEdge
	ctx  context.Context
	next int
	cut  *atomic.Bool
}

func (w *fakeWatch) Recv() (*v1.ListEventsResponse, error) {
	for w.ctx.Err() == nil {
		w.edge.mu.Lock()
		f, events, changed := w.edge.fault, slices.Clone(w.edge.events[w.next:]), w.edge.changed
		w.edge.mu.Unlock()
		if f == dead || w.cut != nil && w.cut.Load() {
			return nil, errReset
		}
		if len(events) > 0 && f != hung && f != lagging && f != oneWay && f != dropsReads {
			w.next += len(events)
			return &v1.ListEventsResponse{Events: events, Next: strconv.Itoa(w.next)}, nil
		}
		select {
		case <-changed:
		case <-w.ctx.Done():
		}
	}
	return nil, w.ctx.Err()
}
