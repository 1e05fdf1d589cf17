package bench

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/dating"
	"headroom/internal/host/names"
	"headroom/internal/host/socket"
	"headroom/internal/lab/record"
)

// Transport is how operations reach an edge.
type Transport string

// The transports.
const (
	Stream Transport = "stream" // the gRPC batch stream
	Unary  Transport = "grpc"   // one gRPC call each
	JSON   Transport = "json"   // one HTTP POST each
)

// giveUp is how long an edge may stay silent before its calls count as unanswered. It outlasts
// the usual pause, so that a paused edge wakes to find requests waiting.
const giveUp = 30 * time.Second

// callback takes an operation's result, or nil if none came.
type callback func(*v1.Result)

// conn carries operations to one edge, and connects again by itself.
type conn interface {
	// submit never blocks. It calls done once, later and from another goroutine.
	submit(op *v1.Operation, done callback)
}

// endpoint is every way into one edge.
type endpoint struct {
	dates dating.Clock
	conn
	url    string
	token  string
	client *client.Client
	http   *http.Client
	pair   *client.Line // It says where JSON calls go, if the edge has a standby.
}

func dial(ctx context.Context, address string, t Transport, o client.Options) (*endpoint, error) {
	u, err := client.ParseAddress(address)
	if err != nil {
		return nil, err
	}
	o.Dial = dialQuietly
	c, err := client.New(address, o)
	if err != nil {
		return nil, err
	}
	const connections = 256
	e := &endpoint{url: u.String(), token: o.Token, client: c, http: &http.Client{Timeout: giveUp, Transport: &http.Transport{
		DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return dialQuietly(ctx, address) },
		TLSClientConfig: o.TLS, DisableCompression: true, MaxConnsPerHost: connections, MaxIdleConnsPerHost: connections,
	}}}
	switch t {
	case Stream:
		e.conn = &streamConn{ctx: ctx, client: c}
	case Unary:
		e.conn = &unaryConn{ctx: ctx, call: e.callGRPC}
	case JSON:
		_ = socket.MakeRoom(16 * connections) // With a lower limit, the generator only stalls now and then.
		e.conn = &unaryConn{ctx: ctx, call: e.callJSON}
		if o.Standby != "" {
			e.pair, err = client.NewLine(address, o)
		}
	default:
		err = fmt.Errorf("the transport is %s, %s or %s, not %q", Stream, Unary, JSON, t)
	}
	if err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

// dialQuietly gives a connection whose reads and writes wake no other thread, which would take the core from the edge.
func dialQuietly(ctx context.Context, address string) (net.Conn, error) {
	c, err := names.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return socket.Wrap(c.(*net.TCPConn))
}

func (e *endpoint) close() {
	_ = e.client.Close() // fails only if it is closed already
	e.http.CloseIdleConnections()
	if e.pair != nil {
		_ = e.pair.Close()
	}
}

func (e *endpoint) doHTTP(req *http.Request) (*http.Response, error) {
	if e.token != "" {
		req.Header.Set("Authorization", "Bearer "+e.token)
	}
	return e.http.Do(req)
}

// answer is a result and when it came.
type answer struct {
	*v1.Result
	at time.Time
}

// exchange sends operations together and waits for all their answers.
func exchange(c conn, ops []*v1.Operation) []answer {
	answers := make([]answer, len(ops))
	var wg sync.WaitGroup
	wg.Add(len(ops))
	for i, op := range ops {
		c.submit(op, func(r *v1.Result) {
			answers[i] = answer{r, time.Now()}
			wg.Done()
		})
	}
	wg.Wait()
	return answers
}

func outcomeOf(r *v1.Result) call.Outcome {
	switch {
	case r.GetOutdated() && r.Sequence != nil: // Only its Release can have overtaken an Ensure.
		return call.Ended
	case r.GetResult() == nil:
		return record.Silent
	case r.GetRejected() != nil:
		return call.Rejected
	case r.GetError() == nil:
		return call.OK
	}
	switch codes.Code(r.GetError().Code) {
	case codes.InvalidArgument:
		return call.Invalid
	case codes.AlreadyExists:
		return call.Exists
	case codes.FailedPrecondition:
		return call.Ended
	case codes.NotFound:
		return call.NotFound
	case codes.DataLoss:
		return call.MaybeLost
	case codes.ResourceExhausted:
		return call.Overloaded
	}
	return call.Unavailable
}

// passing reports whether an outcome says nothing about the operation, so that it is worth repeating.
func passing(o call.Outcome) bool {
	return o == record.Silent || o == call.Unavailable || o == call.Overloaded
}
