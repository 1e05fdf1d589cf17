package server

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"headroom/internal/core/call"
	"headroom/internal/serve/rpc"
)

// pagesAtOnce bounds the pages that have been asked of the node and are not yet encoded. Further readers wait,
// holding nothing, so no number of them can use up the load that admits need.
const pagesAtOnce = 8

// response is a page for readers. Each of its encodings is made once, however many readers are sent it.
type response struct {
	json, binary func() ([]byte, error)
}

// pageMessage has vtprotobuf's encoder.
type pageMessage interface {
	proto.Message
	MarshalVT() ([]byte, error)
}

func newResponse[A pageMessage](b *background, answer *call.Answer, respond func(*call.Answer) A) *response {
	return &response{
		json: sync.OnceValues(func() ([]byte, error) {
			b.pause()
			return b.appendJSON(nil, respond(answer))
		}),
		binary: sync.OnceValues(func() ([]byte, error) {
			b.pause()
			return respond(answer).MarshalVT()
		}),
	}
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

// readerCodec is for the methods that only read. It passes on what has been encoded already, and encodes
// the long lists of anything else in slices.
type readerCodec struct {
	name       string
	background *background
}

func (c readerCodec) Name() string { return c.name }

func (c readerCodec) isBinary() bool { return c.name == "proto" }

func (c readerCodec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (c readerCodec) MarshalAppend(b []byte, m any) ([]byte, error) {
	switch done, ok := m.(*rpc.Encoded); {
	case ok:
		return append(b, *done...), nil
	case c.isBinary():
		return proto.MarshalOptions{}.MarshalAppend(b, m.(proto.Message))
	}
	return c.background.appendJSON(b, m.(proto.Message))
}

func (c readerCodec) Unmarshal(b []byte, m any) error {
	if c.isBinary() {
		return proto.Unmarshal(b, m.(proto.Message))
	}
	return jsonCodec("").Unmarshal(b, m)
}

func (b *background) readerOptions() connect.HandlerOption {
	all := []connect.HandlerOption{options}
	for _, name := range []string{"proto", "json", "json; charset=utf-8"} {
		all = append(all, connect.WithCodec(readerCodec{name, b}))
	}
	return connect.WithHandlerOptions(all...)
}

// servePages serves a method that answers with a page.
func servePages[Q any, A pageMessage](a *admission, s *rpc.Server, r routes, name string, convert func(*Q) (call.Request, flaw), respond func(*call.Answer) A) {
	serveReaders(s, r, a.background, name, a.pages, func(ctx context.Context, m *Q, header http.Header) (*rpc.Encoded, error) {
		request, flaw := convert(m)
		answer, err := a.await(ctx, request, flaw)
		if err != nil {
			return nil, err
		}
		time.Sleep(a.background.listed(len(answer.Page.Reservations)+len(answer.Page.Events), wantsJSON(header)))
		return newResponse(a.background, answer, respond).encodedFor(header)
	})
}

// serveReaders serves a method whose answer may be large. A call keeps one of the places until its answer is encoded.
func serveReaders[Q any](s *rpc.Server, r routes, b *background, name string, places chan struct{}, answer func(context.Context, *Q, http.Header) (*rpc.Encoded, error)) {
	read := func(ctx context.Context, m *Q, header http.Header) (*rpc.Encoded, error) {
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
		case <-ctx.Done():
			return nil, cutShort(ctx)
		}
		b.pause()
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
	}, b.readerOptions())
}
