package server

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/serve/intake"
)

// party is the callers who count as one in every limit of the API. Each tenant is one, the tokens that see all
// tenants are another, and so are the connections that have yet to show a token. See journal/fair-api.md.
type party struct {
	*intake.Party
	load, waitingLoad, streamLoad *intake.Share // See maxLoad, maxWaitingLoad and maxStreamLoad.
	streams, reflections          *intake.Share
	places                        [readKinds]*intake.Share // See readsAtOnce.
	waitsDropped                  intake.SparseLog

	// The node's lock is granted to whoever asks, so only one of the party's goroutines may be asking.
	submitting sync.Mutex
	longJSON   sync.Mutex // It is held to decode or encode one in JSON.

	longestRoute atomic.Int64 // See noteRoute.

	bulk    ration
	readers *readers
	feed    feed
}

func (p *party) submit(node Backend, requests []call.Request, to Answerer) {
	p.submitting.Lock()
	defer p.submitting.Unlock()
	node.Submit(requests, to)
}

// parties makes each party when it is first needed, with a share of every pool.
type parties struct {
	strangers, operators *party

	memory, load, waitingLoad, streamLoad, streams, reflections *intake.Pool
	places                                                      [readKinds]*intake.Pool
	background                                                  *background
	log                                                         *slog.Logger

	mu      sync.Mutex
	tenants map[unit.Tenant]*party
}

func newParties(c *Config, l limits, b *background) *parties {
	pool := func(limit int64) *intake.Pool {
		return &intake.Pool{Limit: limit, Tenants: func() int { return len(c.Backend.Plan().Tenants) }}
	}
	ps := &parties{
		memory: pool(2 * l.heldBytes), load: pool(maxReleaseLoad), waitingLoad: pool(maxWaitingLoad), streamLoad: pool(maxStreamLoad),
		streams: pool(int64(l.streams)), reflections: pool(int64(l.streams)), background: b, log: c.Log, tenants: map[unit.Tenant]*party{},
	}
	for kind, limit := range readsAtOnce {
		ps.places[kind] = pool(limit)
	}
	ps.strangers, ps.operators = ps.newParty(c.Log), ps.newParty(c.Log)
	ps.strangers.ForStrangers()
	return ps
}

func (ps *parties) newParty(log *slog.Logger) *party {
	p := &party{
		Party: intake.NewParty(ps.memory, log), load: ps.load.NewShare(), waitingLoad: ps.waitingLoad.NewShare(),
		streamLoad: ps.streamLoad.NewShare(), streams: ps.streams.NewShare(), reflections: ps.reflections.NewShare(), readers: ps.background.newReaders(),
	}
	for kind, pool := range ps.places {
		p.places[kind] = pool.NewShare()
	}
	p.Busy, p.waitsDropped.Log = p.busy, log
	return p
}

// of returns the party of a valid token.
func (ps *parties) of(t plan.Token) *party {
	if t.SeesAll() {
		return ps.operators
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.tenants[t.Tenant] == nil {
		ps.tenants[t.Tenant] = ps.newParty(ps.log.With("tenant", t.Tenant.Name()))
	}
	return ps.tenants[t.Tenant]
}
