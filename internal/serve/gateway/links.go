package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"headroom/api/reason"
	"headroom/client"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/uplink"
)

// redialAfter is the least time between two dials for one link. Calls in between get the first one's failure.
const redialAfter = 50 * time.Millisecond

// doubtedFor is how long calls do not wait out a dial of a node that has been silent.
const doubtedFor = time.Minute

var errNoLink = reason.Overloaded.New("the gateway has as many connections to edges as it may, and all are in use; try again shortly")

type linkKey struct {
	node  string
	party *party
	lead  *client.Lead // A link to the leader of a pair lasts no longer than that.
}

// link is one party's connection to one node.
type link struct {
	key    linkKey
	node   *client.Node
	scheme string
	host   string
	conn   *uplink.Conn
	held   atomic.Int64 // Its calls tie up so many bytes.
}

// links opens connections as calls need them. Nothing is spent on a node that nobody calls.
type links struct {
	limit    int
	nodeTLS  func(*client.Node) *tls.Config
	failures intake.SparseLog
	silentAt sync.Map // It has the time.Time at which a link last ended in silence, by its node's id.
	servers  sync.Map // It has the *uplink.Server that a node's links share, by its id.

	mu   sync.RWMutex
	open map[linkKey]*link
}

// to returns a party's link to a node, and reports whether that is new. It does not wait for the node.
func (ls *links) to(n *client.Node, p *party, lead *client.Lead) (_ *link, isNew bool, _ error) {
	if lead != nil {
		n = lead.Node()
	}
	key := linkKey{n.ID, p, lead}
	ls.mu.RLock()
	l := ls.open[key]
	ls.mu.RUnlock()
	if l != nil && l.node.IsReachedLike(n) {
		return l, false, nil
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	switch l = ls.open[key]; {
	case l != nil && l.node.IsReachedLike(n):
		return l, false, nil
	case l != nil:
		l.conn.Close()
	case len(ls.open) >= ls.limit:
		if err := ls.makeRoom(); err != nil {
			return nil, false, err
		}
	}
	l, err := ls.dial(key, n)
	if err == nil {
		ls.open[key] = l
	}
	return l, true, err
}

func (ls *links) dial(key linkKey, n *client.Node) (*link, error) {
	u, err := client.ParseAddress(n.URL)
	if err != nil {
		return nil, err
	}
	var config *tls.Config
	if u.Scheme == "https" {
		config = ls.nodeTLS(n)
	}
	shared, _ := ls.servers.LoadOrStore(n.ID, new(uplink.Server))
	server := shared.(*uplink.Server)
	l, dialled := &link{key: key, node: n, scheme: u.Scheme, host: u.Host, conn: uplink.Dial(u.Host, config, server)}, time.Now()
	if at, was := ls.silentAt.Load(n.ID); was && time.Since(at.(time.Time)) < doubtedFor || server.Silent() {
		l.conn.Doubt()
	}
	if key.lead != nil {
		stop := context.AfterFunc(key.lead.Context(), l.conn.Close)
		context.AfterFunc(l.conn.Context(), func() { stop() })
	}
	context.AfterFunc(l.conn.Context(), func() {
		cause := context.Cause(l.conn.Context())
		if errors.Is(cause, uplink.ErrSilent) {
			ls.silentAt.Store(n.ID, time.Now())
		}
		if !errors.Is(cause, uplink.ErrSpent) && !errors.Is(cause, uplink.ErrClosed) {
			ls.failures.Warn("a connection to a node has failed", "node", n.ID, "cause", cause)
		}
		time.Sleep(redialAfter - time.Since(dialled))
		ls.forget(l)
	})
	return l, nil
}

// makeRoom closes one of a few links, drawn at random, that no call is using.
func (ls *links) makeRoom() error {
	const mostLookedAt = 64
	looked := 0
	for key, l := range ls.open {
		if l.held.Load() == 0 {
			l.conn.Spend()
			delete(ls.open, key)
			return nil
		}
		if looked++; looked == mostLookedAt {
			break
		}
	}
	return errNoLink
}

// forget has the next call open a new link.
func (ls *links) forget(l *link) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.open[l.key] == l {
		delete(ls.open, l.key)
	}
}

func (ls *links) count() int {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	return len(ls.open)
}

// silentNodes counts the nodes that have been called, and have stopped answering.
func (ls *links) silentNodes() int {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	silent := map[string]bool{}
	for key, l := range ls.open {
		if l.conn.Silent() {
			silent[key.node] = true
		}
	}
	return len(silent)
}

// follow closes the links to nodes that have moved, retired or lost their keys, until ctx ends.
func (ls *links) follow(ctx context.Context, t Topology) {
	for d := t.Directory(); ; {
		select {
		case <-d.Replaced():
		case <-ctx.Done():
			return
		}
		d = t.Directory()
		ls.closeUnless(func(l *link) bool {
			n, _ := d.Node(l.node.ID) // It is nil if the node has retired.
			return n != nil && slices.ContainsFunc(n.Halves(), l.node.IsReachedLike)
		})
	}
}

func (ls *links) closeUnless(keep func(*link) bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for key, l := range ls.open {
		if !keep(l) {
			l.conn.Close()
			delete(ls.open, key)
		}
	}
}
