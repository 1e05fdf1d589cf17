package gateway

import (
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"headroom/internal/core/fair"
	"headroom/internal/serve/intake"
)

// maxParties is twice the tokens that a cluster can have. A node on loopback takes any text for one.
const maxParties = 2000

// party is the callers who show one token. Each has connections of its own to the edges, since an edge shares its
// time among tenants by connection, and a share of the gateway's memory.
type party struct {
	callers    *intake.Party // The port counts their connections and unread responses against it.
	held       atomic.Int64  // Its calls tie up so many bytes.
	large      atomic.Int64  // Large messages of streams take so many of those.
	starved    atomic.Int32  // So many of its streams wait for room for one.
	searching  chan struct{} // It has a place for each search that may run at once.
	seesStatus atomic.Bool   // The last node that was asked let the token read its status.
}

func (ps *parties) newParty() *party {
	return &party{callers: intake.NewParty(ps.port, ps.log), searching: make(chan struct{}, searchesAtOnce)}
}

// parties tells callers apart without being able to check a token. Those that no node has accepted
// are one party, so made-up tokens get no more than one does.
type parties struct {
	limit     int64
	held      atomic.Int64
	strangers *party
	// vetting makes the gateway's own brief calls with tokens that are not yet proven. Strangers may fill their own share for ever.
	vetting *party
	// local has the connections on which a whole call has come, where no token is needed.
	local *intake.Party
	port  *intake.Pool
	log   *slog.Logger
	count atomic.Int32 // So many are proven.

	mu     sync.RWMutex
	proven map[string]*party // By token.
}

func (ps *parties) init(memory int64, log *slog.Logger) {
	ps.port, ps.log = &intake.Pool{Limit: memory / 2, Tenants: func() int { return int(ps.count.Load()) }}, log
	ps.limit, ps.strangers, ps.proven = memory/4, ps.newParty(), map[string]*party{}
	ps.vetting, ps.local = ps.newParty(), intake.NewParty(ps.port, log)
	ps.strangers.callers.ForStrangers()
}

// claim counts a caller's connection against the token that it has shown, if that is known to be valid.
func (ps *parties) claim(conn *intake.Conn, authorization string) {
	if p := ps.of(authorization); p != ps.strangers {
		conn.Join(p.callers)
	}
}

// isProven reports whether a party is that of one valid token.
func (ps *parties) isProven(p *party) bool { return p != ps.strangers && p != ps.vetting }

// mayProve reports whether a call has a token that no node has accepted so far.
func (ps *parties) mayProve(authorization string) bool {
	return intake.BearerToken(authorization) != "" && ps.of(authorization) == ps.strangers
}

func (ps *parties) of(authorization string) *party {
	ps.mu.RLock()
	defer ps.mu.RUnlock()
	if p := ps.proven[intake.BearerToken(authorization)]; p != nil {
		return p
	}
	return ps.strangers
}

// prove notes that a node has accepted a token.
func (ps *parties) prove(authorization string) {
	token := intake.BearerToken(authorization)
	if token == "" {
		return
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.proven) >= maxParties {
		maps.DeleteFunc(ps.proven, func(_ string, p *party) bool { return p.held.Load() == 0 })
	}
	if ps.proven[token] == nil && len(ps.proven) < maxParties {
		ps.proven[strings.Clone(token)] = ps.newParty()
	}
	ps.count.Store(int32(len(ps.proven)))
}

// linkShare is how many times what a party's calls to one node hold must fit beside what the party holds. So calls that
// pile up at dead edges, however many, leave room for those to the others.
const linkShare = 16

// allow reports whether a party's calls on a link may tie up so many more bytes.
func (ps *parties) allow(p *party, l *link, bytes int64) bool {
	return fair.Allows(int(p.held.Load()+linkShare*l.held.Load()), int(ps.limit-ps.held.Load()-bytes))
}

// hold counts bytes that a call ties up, or gives back if they are negative.
func (ps *parties) hold(p *party, l *link, bytes int64) {
	ps.held.Add(bytes)
	p.held.Add(bytes)
	l.held.Add(bytes)
}
