package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"headroom/api"
	"headroom/api/reason"
	"headroom/internal/serve/access"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/uplink"
)

// ruleOf takes a path that only a newer node knows for a unary method.
func ruleOf(path string) access.Rule {
	rule, _ := access.Of(path)
	return rule
}

// A call of each shape can tie up so much beside its messages: a window for each side that streams.
var shapeBytes = [...]int{access.Unary: callBytes, access.Feed: callBytes + uplink.Window, access.TwoWay: 2 * (callBytes + uplink.Window)}

// passedOn are the headers of a request that mean something to a node, beside its route and token.
var (
	passedOn = []string{
		"Accept", "Accept-Encoding", "Content-Type", "Content-Encoding", "Grpc-Accept-Encoding", "Grpc-Encoding", "Grpc-Timeout",
		"Connect-Accept-Encoding", "Connect-Content-Encoding", "Connect-Protocol-Version", "Connect-Timeout-Ms",
	}
	passedOnInHTTP2 = strings.Fields(strings.ToLower(strings.Join(passedOn, " ")))
)

func appendPassedOn(fields uplink.Fields, header func(string) string) uplink.Fields {
	for i, name := range passedOn {
		if value := header(name); value != "" {
			fields = append(fields, uplink.Field{Name: passedOnInHTTP2[i], Value: value, Sensitive: name == "Grpc-Timeout"})
		}
	}
	return fields
}

const (
	usualFields = 12
	usualBytes  = 1 << 10
	// maxStreamedBytes is more than a page of events can take.
	maxStreamedBytes = 16 << 20
)

var (
	buffers     = sync.Pool{New: func() any { return new([usualBytes]byte) }}
	errLongHead = reason.TooLarge.New("the request's headers are too long")
	errStopping = reason.Unavailable.New("the gateway is stopping, and what was not answered may have taken effect")
)

// forward passes a call on. An error that it returns may come after some of a stream's messages.
func (g *gateway) forward(w http.ResponseWriter, r *http.Request, to route) error {
	began, shape := time.Now(), ruleOf(r.URL.Path).Shape
	ctx := r.Context()
	if deadline := deadlineOf(r, began); !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	g.vet(ctx, to)
	t, err := g.begin(intake.FromContext(ctx), to, shapeBytes[shape])
	if err != nil {
		return err
	}
	defer t.end()
	var body []byte
	if shape != access.TwoWay {
		buffer := buffers.Get().(*[usualBytes]byte)
		defer buffers.Put(buffer)
		if body, err = t.readBody(r, buffer[:0]); err != nil {
			return err
		}
	}
	head := t.head(make(uplink.Fields, 0, usualFields), r.Method, r.URL.RequestURI())
	head = appendPassedOn(head, requestOf(r).header)
	if headBytes(head) > maxHeaderBytes { // Escaping has made it longer, and a node would end the whole connection for one that is far too long.
		return errLongHead
	}
	defer g.working(ctx)()
	if shape != access.Unary {
		return t.stream(ctx, w, r, head, body)
	}
	response, err := t.exchange(ctx, r.URL.Path, head, body)
	if err != nil {
		return err
	}
	t.relay(w, response)
	g.counts.answered.Observe(time.Since(began).Seconds())
	return nil
}

func headBytes(head uplink.Fields) (n uint32) {
	for _, f := range head {
		n += f.Size()
	}
	return n
}

// deadlineOf is zero if the request names no timeout. A malformed one is the node's to refuse.
func deadlineOf(r *http.Request, from time.Time) time.Time {
	timeout := r.Header.Get("Grpc-Timeout")
	if milliseconds := r.Header.Get("Connect-Timeout-Ms"); milliseconds != "" {
		timeout = milliseconds + "m"
	}
	deadline, _ := intake.Deadline(from, timeout)
	return deadline
}

// readBody waits for the whole request, so that a slow caller ties up nothing at the node.
func (t *trip) readBody(r *http.Request, body []byte) ([]byte, error) {
	limit := max(ruleOf(r.URL.Path).MaxBytes, api.MaxMessageBytes) // The node holds it to any lower one.
	for {
		if max(int64(len(body)), r.ContentLength) > int64(limit+prefixBytes) {
			return nil, reason.TooLarge.Errorf("the message is over the limit of %d bytes", limit)
		}
		if len(body) == cap(body) {
			if err := t.take(len(body)); err != nil {
				return nil, err
			}
			body = slices.Grow(body, len(body))
		}
		n, err := r.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		switch {
		case errors.Is(err, io.EOF):
			return body, nil
		case err != nil:
			return nil, reason.TimedOut.Errorf("the request did not arrive whole and in time: %v", err)
		}
	}
}

// relay gives the caller a response, or a part of one.
func (t *trip) relay(w http.ResponseWriter, part uplink.Response) {
	header := w.Header()
	values := make([]string, 0, len(part.Head)+len(part.Trailers))
	add := func(name, value string) {
		if earlier := header[name]; earlier != nil {
			header[name] = append(earlier, value)
			return
		}
		values = append(values, value)
		header[name] = values[len(values)-1 : len(values) : len(values)]
	}
	if part.Head != nil {
		for _, f := range part.Head[1:] {
			add(http.CanonicalHeaderKey(f.Name), f.Value)
		}
		delete(header, api.EdgeHeader) // Only the gateway says who has answered.
		add(api.EdgeHeader, t.node.ID)
		code, _ := strconv.Atoi(part.Head[0].Value)
		w.WriteHeader(cmp.Or(code, http.StatusBadGateway))
	}
	if len(part.Body) > 0 { // Even an empty write would begin the response.
		_, _ = w.Write(part.Body) // It fails only if the caller has gone, and then the call's context ends.
	}
	for _, f := range part.Trailers {
		add(http.TrailerPrefix+f.Name, f.Value)
	}
}
