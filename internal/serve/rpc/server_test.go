package rpc

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"headroom/internal/serve/message"
)

var bidirectional = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

// texts are of every size from empty to the limit, and mostly small.
func texts(seed uint64, n int) []string {
	random := rand.New(rand.NewPCG(seed, 0))
	all := []string{"", strings.Repeat("z", testMessageBytes-4)}
	for len(all) < n {
		all = append(all, strings.Repeat(string(rune('a'+random.IntN(26))), random.IntN(testMessageBytes-4)>>random.IntN(12)))
	}
	return all
}

// The callers outnumber the limit on calls, and between them use up every window many times over.
func TestConcurrentCallsShareTheWindows(t *testing.T) {
	c := newFixture(t).client()
	var callers sync.WaitGroup
	for seed := range uint64(2 * testCalls) {
		method := []string{"/t/Quick", "/t/Slow"}[seed%2]
		callers.Go(func() {
			for _, want := range texts(seed, 40) {
				var got text
				if err := c.Invoke(t.Context(), method, wrapperspb.String(want), &got); err != nil || got.Value != want {
					t.Errorf("%s of %d bytes returned %d: %v", method, len(want), len(got.Value), err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestStreamKeepsItsOrder(t *testing.T) {
	stream := must(newFixture(t).client().NewStream(t.Context(), bidirectional, "/t/Echo"))
	all := texts(1, 600)
	go func() {
		for _, s := range all {
			_ = stream.SendMsg(wrapperspb.String(s)) // RecvMsg reports a failure
		}
		_ = stream.CloseSend()
	}()
	var got text
	for i, want := range all {
		if err := stream.RecvMsg(&got); err != nil || got.Value != want {
			t.Fatalf("message %d has %d bytes, not %d: %v", i, len(got.Value), len(want), err)
		}
	}
	if err := stream.RecvMsg(&got); !errors.Is(err, io.EOF) {
		t.Errorf("it ended with %v", err)
	}
}

func TestErrorsReachTheCaller(t *testing.T) {
	c := newFixture(t).client()
	const awkward = "100% \"naïve\"\r\n a/b + c;"
	for _, test := range []struct {
		method, request, token string
		code                   codes.Code
		message                string
	}{
		{"/t/Fail", awkward, "", codes.NotFound, awkward},
		{"/t/Fail", strings.Repeat("é", 20_000), "", codes.NotFound, strings.Repeat("é", message.MaxStatusBytes/2)},
		{"/t/Nothing", "", "", codes.Unimplemented, "unknown method /t/Nothing"},
		{"/t/Nothing", "", "wrong", codes.Unauthenticated, "no"},
		{"/t/Slow", "", "wrong", codes.Unauthenticated, "no"},
		{"/t/Quick", strings.Repeat("x", 999_996), "", codes.ResourceExhausted, "the message has 1000000 bytes; the limit is 100000"},
		{"/t/Slow", strings.Repeat("x", 999_996), "", codes.ResourceExhausted, "the message has 1000000 bytes; the limit is 100000"},
		{"/t/Quick", "the connection still works", "", codes.OK, ""},
	} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", test.token)
		got := status.Convert(c.Invoke(ctx, test.method, wrapperspb.String(test.request), new(text)))
		if got.Code() != test.code || got.Message() != test.message {
			t.Errorf("%s: got %v %.80q", test.method, got.Code(), got.Message())
		}
	}
}

func TestGzippedRequestsAreHeldToTheLimitOnceDecompressed(t *testing.T) {
	c, zipped := newFixture(t).client(), grpc.UseCompressor(gzip.Name)
	stream := must(c.NewStream(t.Context(), bidirectional, "/t/Echo", zipped))
	overStream := func(request, response *text) error {
		_ = stream.SendMsg(request) // RecvMsg reports a failure.
		return stream.RecvMsg(response)
	}
	for name, call := range map[string]func(request, response *text) error{
		"quick": func(request, response *text) error {
			return c.Invoke(t.Context(), "/t/Quick", request, response, zipped)
		},
		"slow": func(request, response *text) error {
			return c.Invoke(t.Context(), "/t/Slow", request, response, zipped)
		},
		"stream": overStream,
	} {
		var got text
		for _, want := range texts(2, 20) {
			if err := call(wrapperspb.String(want), &got); err != nil || got.Value != want {
				t.Fatalf("%s: %d bytes came back as %d: %v", name, len(want), len(got.Value), err)
			}
		}
		if err := call(wrapperspb.String(strings.Repeat("z", testMessageBytes)), &got); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("%s: past the limit, %v", name, err)
		}
	}
}

func TestCancelledCallsMakeRoom(t *testing.T) {
	f := newFixture(t)
	c := f.client()
	for range 3 * testCalls {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = c.Invoke(ctx, "/t/Hold", new(text), new(text)) }()
		must(c.NewStream(ctx, bidirectional, "/t/Stall"))
		held, stream := <-f.held, <-f.streams
		cancel()
		if err := stream.RecvMsg(new(text)); status.Code(err) != codes.Canceled {
			t.Fatalf("the handler got %v", err)
		}
		held.Reply(wrapperspb.String("too late"))
	}
	var got text
	if err := c.Invoke(t.Context(), "/t/Quick", wrapperspb.String("mine"), &got); err != nil || got.Value != "mine" {
		t.Errorf("got %q, %v", got.Value, err)
	}
}

func TestHandlersEndWithTheirConnection(t *testing.T) {
	f := newFixture(t)
	c := f.client()
	must(c.NewStream(t.Context(), bidirectional, "/t/Stall"))
	stream := <-f.streams
	_ = c.Close()
	<-stream.Context().Done()
	if err := stream.SendMsg(new(text)); status.Code(err) != codes.Canceled {
		t.Errorf("the handler got %v", err)
	}
}

func TestPunctuationIsNotEscaped(t *testing.T) {
	if got := message.AppendStatus(nil, errors.New("a; b/c, 5% é\n "))[3]; got != "a; b/c, 5%25 %C3%A9%0A" {
		t.Errorf("got %q", got)
	}
}
