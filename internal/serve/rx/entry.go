package rx

import (
	"slices"
	"time"
)

// entry is what the notebook has of a session. The names of its fields, and of theirs, are the file's format.
type entry struct {
	Key   key
	Gone  bool // It has left the table, or has ended and is owed nothing.
	Grave grave

	Edge, Cursor string
	Legs         [directions]sighting
	Live         [directions]bool
	Doubts       []sighting
	Expires, Cut time.Time
	Strays       []tag
	Wrote        tag
	Unwritten    *unwritten

	Granted, Ended, Release bool
	Abort                   cause
}

// entryOf needs the table's lock.
func (t *table) entryOf(s *session) entry {
	e := entry{Key: s.key}
	if s.edge != nil {
		e.Edge, e.Cursor = s.edge.id, s.edge.cursor
	}
	switch current := t.sessions[s.key]; {
	case current != nil && current != s:
		return entry{Grave: s.grave()}
	case current == nil, s.ended && s.owed == debts{}:
		e.Gone, e.Grave = true, s.grave()
		return e
	}
	for d, l := range s.legs {
		e.Legs[d], e.Live[d] = l.sighting, l.live
	}
	e.Doubts, e.Expires, e.Cut, e.Strays, e.Unwritten = slices.Clone(s.doubts), s.expires, s.cut, slices.Clone(s.strays), s.unwritten
	e.Wrote, e.Granted, e.Ended, e.Release = s.wrote, s.granted, s.ended, s.owed.release
	if s.owed.abort != nil {
		e.Abort = s.owed.abort.cause
	}
	return e
}

// recall fills the table from the notebook. All of it may be out of date, so each edge that answers is still listed.
func (s *Server) recall() {
	nodes, _ := s.config.Fleet.Edges()
	edges := map[string]*edge{"": nil}
	for _, n := range nodes {
		edges[n.ID] = s.edges.get(n.ID)
	}
	t := &s.table
	t.mu.Lock()
	defer t.mu.Unlock()
	s.notebook.read(func(saved entry) {
		if saved.Grave != (grave{}) {
			t.graves.add(saved.Grave, t.limit)
		}
		if earlier := t.sessions[saved.Key]; earlier != nil {
			t.remove(earlier)
		}
		e, exists := edges[saved.Edge]
		if e != nil {
			e.cursor = saved.Cursor
		}
		if peer, _ := saved.Key.split(); saved.Key == "" || saved.Gone || !exists || !s.peers.listed.hasName(peer) {
			return
		}
		if call := t.open(saved.Key); call != nil {
			s.recallSession(call, e, saved)
		}
	})
	for _, call := range t.sessions {
		t.schedule(call)
	}
}

func (s *Server) recallSession(call *session, e *edge, saved entry) {
	call.place(e)
	for d := range directions {
		call.legs[d] = leg{sighting: saved.Legs[d], live: saved.Live[d]}
	}
	call.doubts, call.expires, call.cut, call.strays, call.unwritten = saved.Doubts, saved.Expires, saved.Cut, saved.Strays, saved.Unwritten
	call.wrote, call.granted, call.touched, call.due = saved.Wrote, saved.Granted, time.Now(), time.Now().Add(relistTime)
	if saved.Unwritten != nil {
		call.suspect(0)
	}
	if saved.Ended && saved.Abort != stranded { // Its edge will show whether it is stranded still.
		owed := debts{release: saved.Release}
		if saved.Abort != "" {
			owed.abort = s.newAbort(saved.Abort)
		}
		s.table.end(call, owed)
	}
}
