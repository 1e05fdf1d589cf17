package peer

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"headroom/internal/core/plan"
)

const (
	// These two bound the memory that strangers can take. Further callers wait in the kernel.
	maxHandshakes     = 256
	maxHandshakeBytes = 32 << 10

	// In a full lobby a caller makes way once it has kept this node waiting for so long, in all. It is owed no
	// round trip before its hello. The times bound how long the kernel's queue takes to drain.
	graceBeforeHello = 200 * time.Millisecond
	graceAfterHello  = time.Second

	maxSources = 1 << 14 // A list of sources begins afresh past this.

	lookForRoomEvery = 5 * time.Millisecond
)

var errLongHandshake = errors.New("its handshake is too long")

// lobby holds the callers who have yet to prove that they are peers.
type lobby struct {
	mu       sync.Mutex
	visitors []*visitor // The oldest is first.

	stallers map[source]bool // Callers from these have had to make way.
	peers    map[source]bool // Callers from these have proved themselves.
}

// source is the addresses that one host can choose from.
type source netip.Prefix

func sourceOf(a netip.Addr) source {
	const subnetBits = 64
	a = a.Unmap()
	return source(netip.PrefixFrom(a, min(a.BitLen(), subnetBits)).Masked())
}

func sourceOfCaller(c net.Conn) source {
	return sourceOf(c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()) //nolint:forcetypeassert // peers use nothing else
}

func remember(sources *map[source]bool, s source) {
	if *sources == nil || len(*sources) == maxSources {
		*sources = map[source]bool{}
	}
	(*sources)[s] = true
}

// nodeSources is the sources of the nodes that a plan lists by their IP addresses.
type nodeSources struct {
	plan    *plan.Plan
	sources map[source]bool
}

func (n *nodeSources) has(p *plan.Plan, s source) bool {
	if n.plan != p {
		n.plan, n.sources = p, map[source]bool{}
		for _, id := range p.Unretired() {
			if a, err := netip.ParseAddrPort(p.Nodes[id].PeerAddr); err == nil {
				n.sources[sourceOf(a.Addr())] = true
			}
		}
	}
	return n.sources[s]
}

// shuns reports whether a caller would only keep others waiting in the kernel: the lobby is full, and its source has stalled before.
func (l *lobby) shuns(s source) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.visitors) == maxHandshakes && l.stallers[s] && !l.peers[s]
}

// visitor is a caller in the lobby, whose lock guards it.
type visitor struct {
	lobby *lobby
	conn  net.Conn

	bytes        int
	grace        time.Duration
	waited       time.Duration // This counts the reads that have ended, and not the time in this node's own queue.
	readingSince time.Time     // Zero between reads.
}

// enter returns nil if the lobby is full of callers who are not at fault.
func (l *lobby) enter(conn net.Conn) *visitor {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.visitors) == maxHandshakes {
		slow := slices.IndexFunc(l.visitors, (*visitor).stalls)
		if slow < 0 {
			return nil
		}
		remember(&l.stallers, sourceOfCaller(l.visitors[slow].conn))
		_ = l.visitors[slow].conn.Close() // Its place is free whatever the result.
		l.visitors = slices.Delete(l.visitors, slow, slow+1)
	}
	v := &visitor{lobby: l, conn: conn, grace: graceBeforeHello}
	l.visitors = append(l.visitors, v)
	return v
}

func (v *visitor) locked(f func()) {
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	f()
}

func (v *visitor) leave() {
	v.locked(func() {
		v.lobby.visitors = slices.DeleteFunc(v.lobby.visitors, func(o *visitor) bool { return o == v })
	})
}

func (v *visitor) greeted() { v.locked(func() { v.grace = graceAfterHello }) }

func (v *visitor) proved() { v.locked(func() { remember(&v.lobby.peers, sourceOfCaller(v.conn)) }) }

func (v *visitor) stalls() bool {
	return !v.readingSince.IsZero() && v.waited+time.Since(v.readingSince) >= v.grace
}

// read counts the time and the bytes of one read of the handshake.
func (v *visitor) read(from io.Reader, b []byte) (n int, err error) {
	if v.bytes >= maxHandshakeBytes {
		return 0, errLongHandshake
	}
	v.locked(func() { v.readingSince = time.Now() })
	defer v.locked(func() {
		v.bytes, v.waited, v.readingSince = v.bytes+n, v.waited+time.Since(v.readingSince), time.Time{}
	})
	return from.Read(b)
}
