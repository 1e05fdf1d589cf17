package rx

import (
	"context"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

// This file asks a peer about a call that may be reserved for nobody. See journal/asking-the-rx-peer.md.

// quietTime is how long a doubtful call must stay as it is. Whichever request changed it last has been answered by then.
const quietTime = patience + time.Second

// doubt is about whether the peer has a session at all. Only the peer knows, so it gets a Re-Auth-Request.
type doubt struct {
	on life // A later connection may be of a peer that has restarted, and forgotten a call that goes on.

	revision uint64    // The question is about the reservation upward as it stands at this revision,
	since    time.Time // which was first seen then.
	id       uint32    // This is zero until it has been asked.
	disowned bool
}

// pursueDoubt takes the next step with a session that the edge has, and returns when to take another.
func (c *checkup) pursueDoubt(ctx context.Context) (again time.Duration) {
	d, revision := c.known.doubt, c.found.held[up].GetRevision()
	switch {
	case d.disowned && d.revision == revision:
		return c.undoStray(ctx)
	case !d.on.goesOn():
		return 0
	case d.revision != revision:
		c.table.locked(func() { c.call.doubt = doubt{on: d.on, revision: revision, since: time.Now()} })
		return quietTime
	case time.Since(d.since) < quietTime:
		return quietTime - time.Since(d.since)
	case d.id == 0:
		c.table.locked(func() { c.askPeer(c.call) })
	}
	return 0
}

// askPeer needs the table's lock. An agent stays connected while the host behind it restarts, so none is asked.
func (s *Server) askPeer(call *session) {
	peer, _ := call.key.split()
	c := s.peers.find(call.doubt.on)
	if c == nil || c.peer != peer || c.out.isCrowded() {
		return
	}
	const authorizeOnly = 0
	call.doubt.id = s.lastID.Add(1)
	c.out.send(c.sessionRequest(diameter.ReAuth, call.doubt.id, call.key, c.realm, diameter.Number(avp.ReAuthRequestType, authorizeOnly)))
}

// reAuthAnswered believes only that the session is unknown. A peer that says anything else, or nothing, keeps its call.
func (s *Server) reAuthAnswered(c *conn, m diameter.Message) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	call := s.table.sessions[keyOf(c.peer, m.Body.Text(avp.SessionID))]
	if call != nil && call.doubt.on == c.life && call.doubt.id == m.HopByHop && m.Body.Says(avp.ResultCode, uint32(diameter.UnknownSessionID)) {
		call.doubt.disowned = true
		call.suspect(0)
		s.table.schedule(call)
	}
}
