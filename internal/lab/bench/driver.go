package bench

import (
	"context"
	"net/http"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// JSON2 is JSON over HTTP/2. Only a Driver takes it.
const JSON2 Transport = "json2"

// Driver sends operations to one edge on loopback, by the same ways in as a replay uses. It is for
// benchmarks whose load is not a trace, and which therefore check the answers themselves.
type Driver struct{ edge *endpoint }

// NewDriver prepares the connections, which last until Close or the end of ctx.
func NewDriver(ctx context.Context, address string, t Transport, o client.Options) (*Driver, error) {
	overHTTP2 := t == JSON2
	if overHTTP2 {
		t = JSON
	}
	edge, err := dial(ctx, address, t, o)
	if err != nil {
		return nil, err
	}
	if transport := edge.http.Transport.(*http.Transport); overHTTP2 {
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.Protocols.SetHTTP2(true)
		transport.TLSClientConfig = o.TLS.Clone() // The transport adds h2 to the one that it is given.
	}
	return &Driver{edge}, nil
}

// Submit never blocks. It calls done once, from another goroutine, with the result or with nil if none came.
func (d *Driver) Submit(op *v1.Operation, done func(*v1.Result)) { d.edge.submit(op, done) }

// HTTP is the client that carries the driver's JSON.
func (d *Driver) HTTP() *http.Client { return d.edge.http }

// Close drops the connections.
func (d *Driver) Close() { d.edge.close() }

// Pace is an open loop. Until a given time it calls send after each gap, counted from when the last call
// was due, so a slow answer delays no later call.
func Pace(ctx context.Context, until time.Time, gap func() time.Duration, send func(n int, due time.Time)) error {
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.close()
	for n, due := 0, time.Now(); ctx.Err() == nil && due.Before(until); n, due = n+1, due.Add(gap()) {
		for wait := time.Until(due); wait > 0; wait = time.Until(due) {
			alarm.set(wait)
			alarm.wait()
		}
		send(n, due)
	}
	return nil
}
