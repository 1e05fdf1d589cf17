package server

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/serve/message"
	"headroom/internal/serve/rpc"
)

// readKind is some methods whose answers may be large, and which share their places.
type readKind int

const (
	pageReads  readKind = iota
	watchReads          // These are by watchers that are behind.
	directoryReads
	clusterReads
	linkReads
	edgeReads
	readKinds
)

// readsAtOnce bounds the answers that have been asked for and are not yet encoded. Further readers wait,
// holding nothing, so no number of them can use up the load that admits need.
var readsAtOnce = [readKinds]int64{
	pageReads:      8,
	watchReads:     8,
	directoryReads: 2,
	clusterReads:   2, // Each answer takes megabytes in a large fleet.
	linkReads:      8,
	edgeReads:      128, // A command asks 64 at a time, and a dead one keeps its place for a while.
}

// response is a page for readers. Each of its encodings is made once, however many readers are sent it.
type response struct {
	json, binary func() ([]byte, error)
}

// pageMessage has vtprotobuf's encoder.
type pageMessage interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// pageOf makes the message for a page. The flag is its one_tenant.
type pageOf[A pageMessage] func(_ *pageMessages, _ *call.Answer, oneTenant *bool) A

// newResponse takes over the room that was lent for the page, which may be nil. It is freed once the page is in protobuf,
// unless JSON has been asked for by then. Any later JSON is made from the protobuf.
func newResponse[A pageMessage](r *readers, answer *call.Answer, room *call.Room, oneTenant *bool, respond pageOf[A]) *response {
	var taken atomic.Bool // The page's list is being read for JSON, or is gone.
	binary := sync.OnceValues(func() (text []byte, err error) {
		messages := pageMessageSets.get()
		defer pageMessageSets.put(messages)
		if _, ofEvents := any(respond).(pageOf[*v1.ListEventsResponse]); ofEvents {
			text, err = r.binaryEvents(messages, answer, oneTenant)
		} else {
			r.pause()
			text, err = respond(messages, answer, oneTenant).MarshalVT()
		}
		if room != nil && !taken.Swap(true) {
			freeRoom(room)
		}
		return text, err
	})
	return &response{binary: binary, json: sync.OnceValues(func() ([]byte, error) {
		if r.pause(); taken.Swap(true) {
			var none A
			m := none.ProtoReflect().New().Interface().(A)
			text, err := binary()
			if err = cmp.Or(err, m.UnmarshalVT(text)); err != nil {
				return nil, err
			}
			return r.json(m)
		}
		messages := pageMessageSets.get()
		defer pageMessageSets.put(messages)
		return r.json(respond(messages, answer, oneTenant))
	})}
}

// oneTenant says that a confined listing leaves out other tenants. It is nil for false, so JSON shows it only then.
func (a *admission) oneTenant(r *call.Request) *bool {
	if r.AllTenants || r.Tenant == unit.DefaultTenant && !a.backend.Plan().EverHadTenants() {
		return nil
	}
	return new(true)
}

func wantsJSON(header http.Header) bool { return strings.Contains(header.Get("Content-Type"), "json") }

// encodedFor returns the page in the encoding of a request's content type.
func (p *response) encodedFor(header http.Header) (*rpc.Encoded, error) {
	encode := p.binary
	if wantsJSON(header) {
		encode = p.json
	}
	text, err := encode()
	return (*rpc.Encoded)(&text), err
}

// encodedCodec is for the methods that encode or decode in slices, which Connect cannot. It passes an rpc.Encoded on as it is.
type encodedCodec string

func (c encodedCodec) Name() string { return string(c) }

func (c encodedCodec) isBinary() bool { return c == "proto" }

func (c encodedCodec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (c encodedCodec) MarshalAppend(b []byte, m any) ([]byte, error) {
	if done, ok := m.(*rpc.Encoded); ok {
		return append(b, *done...), nil
	}
	return proto.MarshalOptions{}.MarshalAppend(b, m.(proto.Message)) // It is the status of a gRPC-Web call.
}

func (c encodedCodec) Unmarshal(b []byte, m any) error {
	switch raw, ok := m.(*rpc.Encoded); {
	case ok:
		*raw = slices.Clone(b) // Connect uses its buffer again.
		return nil
	case c.isBinary():
		return message.Binary{}.Unmarshal(b, m)
	}
	return message.JSON("").Unmarshal(b, m)
}

var encodedOptions = connect.WithHandlerOptions(options,
	connect.WithCodec(encodedCodec("proto")), connect.WithCodec(encodedCodec("json")), connect.WithCodec(encodedCodec("json; charset=utf-8")))

// passesForTheEnd reports whether a page of events is empty although more follow, and its reader may know neither tenants nor caught_up.
// Such a one takes an empty page to mean that it has caught up.
func passesForTheEnd(r *call.Request, page *call.Page) bool {
	return r.Op == call.ListEvents && !r.PastGaps && r.Tenant == unit.DefaultTenant && len(page.Events) == 0 && !page.CaughtUp && page.After.Next > r.After.Next
}

// servePages serves a method that answers with a page.
func servePages[Q any, A pageMessage](a *admission, s *rpc.Server, r routes, name string, convert converter[Q], respond pageOf[A]) {
	serveReaders(s, r, name, pageReads, func(ctx context.Context, m *Q, header http.Header) (*rpc.Encoded, error) {
		first := newSingle(convert, m)
		request := &first.request[0] // The first await confines it to the caller's tenant.
		request.Room = rooms.get()
		readers := callerOf(ctx).party.readers
		answer, err := a.await(ctx, first)
		for err == nil && passesForTheEnd(request, answer.Page) {
			readers.pause()
			request.After = answer.Page.After
			answer, err = a.await(ctx, singleOf(request))
		}
		if err != nil {
			return nil, err
		}
		time.Sleep(readers.listed(len(answer.Page.Reservations)+len(answer.Page.Events), wantsJSON(header)))
		return newResponse(readers, answer, request.Room, a.oneTenant(request), respond).encodedFor(header)
	})
}

// serveLong serves a method that makes its own answer, which may have long lists.
func serveLong[Q any, A proto.Message](s *rpc.Server, r routes, name string, kind readKind, method func(context.Context, *Q) (A, error)) {
	serveReaders(s, r, name, kind, func(ctx context.Context, request *Q, header http.Header) (*rpc.Encoded, error) {
		answer, err := method(ctx, request)
		if err != nil {
			return nil, err
		}
		encode := proto.Marshal
		if wantsJSON(header) {
			encode = callerOf(ctx).party.readers.json
		}
		text, err := encode(answer)
		return (*rpc.Encoded)(&text), err
	})
}

// serveReaders serves a method whose answer may be large. A call keeps one of its party's places until its answer is encoded.
func serveReaders[Q any](s *rpc.Server, r routes, name string, kind readKind, answer func(context.Context, *Q, http.Header) (*rpc.Encoded, error)) {
	read := func(ctx context.Context, m *Q, header http.Header) (*rpc.Encoded, error) {
		party := callerOf(ctx).party
		if err := party.places[kind].Await(ctx, 1); err != nil {
			return nil, cutShort(ctx)
		}
		defer party.places[kind].Add(-1)
		party.readers.pause()
		if err := r.guard.confirm(ctx); err != nil {
			return nil, err
		}
		return answer(ctx, m, header)
	}
	s.RegisterUnary(name, func(stream *rpc.Stream) error {
		m := new(Q)
		if err := stream.ReceiveOnly(m); err != nil {
			return err
		}
		text, err := read(stream.Context(), m, nil)
		if err != nil {
			return err
		}
		return stream.SendMsg(text)
	})
	forClients(r, name, func(ctx context.Context, m *Q) (*rpc.Encoded, error) {
		info, _ := connect.CallInfoForHandlerContext(ctx)
		return read(ctx, m, info.RequestHeader())
	}, encodedOptions)
}
