package client

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

var errFleetClosed = status.Error(codes.Canceled, "the fleet has been closed")

// FleetOptions are a fleet's settings.
type FleetOptions struct {
	// Options are those for every node. Their Edge and Subscriber are not used.
	Options
	// For, if set, gives a node's options in their place, whenever a connection to it is prepared.
	For func(*Node) Options
	// Known is a directory to begin with, so that no seed need answer.
	Known *v1.Directory
	// Log hears of new directories, and when none can be had. It may be nil.
	Log *slog.Logger
}

// Fleet finds a cluster's edges, and has a Client for each. It follows changes of the topology, and goes on
// with the last one while no node tells it of any. It is safe for concurrent use.
type Fleet struct {
	options   FleetOptions
	directory atomic.Pointer[Directory]
	follower  follower
	open      context.Context // It ends at Close.
	close     context.CancelFunc
	following sync.WaitGroup

	mu      sync.Mutex
	members map[string]*member // Those that have been asked for, by id.
}

// NewFleet asks the seeds, which are the addresses of any nodes, for the directory. Over TLS it has other nodes confirm that,
// since a seed may be a stolen edge. With FleetOptions.Known it needs no seed, and succeeds even if no node answers.
func NewFleet(ctx context.Context, seeds []string, o FleetOptions) (*Fleet, error) {
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if o.For == nil {
		o.For = func(*Node) Options { return o.Options }
	}
	f := &Fleet{options: o, members: map[string]*member{}}
	if err := f.firstDirectory(ctx, seeds); err != nil {
		return nil, err
	}
	f.open, f.close = context.WithCancel(context.Background())
	f.following.Go(f.follow)
	return f, nil
}

// Close ends the fleet's connections, and the calls and streams on them.
func (f *Fleet) Close() error {
	f.close()
	f.following.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		m.client.close()
		m.disconnect()
	}
	return nil
}

// Directory returns the newest directory that the fleet has had.
func (f *Fleet) Directory() *Directory { return f.directory.Load() }

// EdgeOf returns the client for the edge that serves a subscriber, as Edge does.
func (f *Fleet) EdgeOf(subscriber netip.Addr) (*Client, error) {
	return f.clientFor(f.Directory().EdgeOf(subscriber))
}

// Edge returns the client for an edge, or an ErrNoEdge. It waits for nothing. The client is the fleet's to close,
// and follows its edge to any new address, and to its standby.
func (f *Fleet) Edge(id string) (*Client, error) { return f.clientFor(f.Directory().Node(id)) }

func (f *Fleet) clientFor(n *Node, unknown error) (*Client, error) {
	if unknown != nil {
		f.Refresh()
		return nil, unknown
	}
	return f.memberFor(n).client, nil
}

// Line returns the line that an edge's client uses, from which a program that connects by itself learns which half of a pair leads.
func (f *Fleet) Line(edge *Node) (*Line, error) { return f.memberFor(edge).current() }

func (f *Fleet) memberFor(n *Node) *member {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.members[n.ID]
	if m == nil {
		m = &member{fleet: f, id: n.ID}
		m.client = newClient(m, m.connectUntil, f.optionsFor(n))
		f.members[n.ID] = m
	}
	return m
}

func (f *Fleet) optionsFor(n *Node) Options {
	o := f.options.For(n)
	o.Edge, o.Subscriber = n.ID, netip.Addr{}
	o.TLS = alsoChecking(o.TLS, n.checkUnrevoked)
	return o
}

// TLS returns what the fleet trusts at a node's https address, for a program that connects by itself.
func (f *Fleet) TLS(n *Node) *tls.Config { return f.optionsFor(n).TLS }

// connect prepares a connection to a node.
func (f *Fleet) connect(n *Node) (*grpc.ClientConn, error) { return f.connectWith(n, f.optionsFor(n)) }

func (f *Fleet) connectWith(n *Node, o Options) (*grpc.ClientConn, error) {
	return prepare(n.URL, o, append(changingErrors(f.explain), grpc.WithIdleTimeout(idleConnection))...)
}

// explain makes a call that has reached another node look like one that has reached none, since the next directory cures both.
func (f *Fleet) explain(err error) error {
	if api.IsNotLeader(err) { // The edge may have a standby that this directory lacks.
		f.Refresh()
	}
	if !api.IsWrongEdge(err) {
		return err
	}
	f.Refresh()
	return status.Error(codes.Unavailable, status.Convert(err).Message())
}

// adopt replaces the directory, and drops the connections that no longer lead to their nodes.
func (f *Fleet) adopt(next *Directory) {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.directory.Swap(next)
	if old == nil {
		return
	}
	for id, m := range f.members {
		m.follow(next.byID[id])
	}
	close(old.replaced)
}

// IsReachedLike reports whether a connection that was made for one entry is good for another. Either may be nil.
func (n *Node) IsReachedLike(o *Node) bool {
	return n != nil && o != nil && n.ID == o.ID && n.URL == o.URL && n.Revocations == o.Revocations
}

// member is the line to one node of a fleet, wherever the directory has that.
type member struct {
	fleet  *Fleet
	id     string
	client *Client
	conn   atomic.Pointer[Line] // Nil until a call needs it. It is set under the fleet's lock.
}

func (m *member) connect() (*Line, error) {
	if m.fleet.open.Err() != nil {
		return nil, errFleetClosed
	}
	n, err := m.fleet.Directory().Node(m.id)
	if err != nil {
		return nil, err
	}
	return newLine(m.fleet.connect, false, n.Halves())
}

// connectUntil makes a line beside the member's own, which follows the directory until ctx ends.
func (m *member) connectUntil(ctx context.Context) (*Line, error) {
	d := m.fleet.Directory()
	conn, err := m.connect()
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			select {
			case <-d.Replaced():
			case <-ctx.Done():
				return
			}
			d = m.fleet.Directory()
			if n := d.byID[m.id]; n != nil && conn.follow(n) != nil { // An edge that has retired may still be sending its last events.
				_ = conn.Close() // Its user makes another, and learns the cause from that.
			}
		}
	}()
	return conn, nil
}

func (m *member) current() (*Line, error) {
	if conn := m.conn.Load(); conn != nil {
		return conn, nil
	}
	m.fleet.mu.Lock()
	defer m.fleet.mu.Unlock()
	if conn := m.conn.Load(); conn != nil {
		return conn, nil
	}
	conn, err := m.connect()
	m.conn.Store(conn)
	return conn, err
}

// follow takes the member's entry in a new directory, which is nil if it has none.
func (m *member) follow(n *Node) {
	if conn := m.conn.Load(); conn != nil && (n == nil || conn.follow(n) != nil) {
		m.disconnect() // The next call says why.
	}
}

func (m *member) disconnect() {
	if conn := m.conn.Swap(nil); conn != nil {
		go conn.Close() //nolint:errcheck // It fails only the second time, but may wait for seconds to say goodbye to a dead node.
	}
}

// Invoke implements grpc.ClientConnInterface.
func (m *member) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	conn, err := m.current()
	if err != nil {
		return err
	}
	return conn.Invoke(ctx, method, request, reply, options...)
}

// NewStream implements grpc.ClientConnInterface.
func (m *member) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	conn, err := m.current()
	if err != nil {
		return nil, err
	}
	return conn.NewStream(ctx, desc, method, options...)
}

// Close forgets the member, so that the fleet makes another for whoever asks next.
func (m *member) Close() error {
	m.fleet.mu.Lock()
	defer m.fleet.mu.Unlock()
	if m.fleet.members[m.id] == m {
		delete(m.fleet.members, m.id)
	}
	m.disconnect()
	return nil
}
