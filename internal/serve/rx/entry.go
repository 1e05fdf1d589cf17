package rx

import (
	"slices"
	"time"
)

// uptime is how long the gateways that kept one notebook have run. The time between two runs is left out, since only a wall clock
// could tell it. So a debt may be kept for too long, but never dropped too soon.
type uptime time.Duration

// uptimeAt is zero for the zero time.
func (t *table) uptimeAt(moment time.Time) uptime {
	if moment.IsZero() {
		return 0
	}
	return uptime(moment.Sub(t.epoch))
}

// entry is what the notebook has of a session. The names of its fields, and of theirs, are the file's format.
type entry struct {
	Key     key
	Gone    bool // It has left the table, or has ended and is owed nothing.
	Grave   grave
	Written uptime

	Edge, Cursor string
	ListedBy     Edition
	Legs         [directions]sighting
	Live         [directions]bool
	Doubts       []sighting
	Until        uptime
	Boot         uint64
	Sure         time.Duration // Its reservations last until that boot has this age.
	Strays       []tag
	Wrote        tag
	Unwritten    *unwritten
	Pass         *pass

	Granted, Ended, Release bool
	Abort                   cause
}

// entryOf needs the table's lock.
func (t *table) entryOf(s *session) entry {
	e := entry{Key: s.key, Written: t.uptimeAt(time.Now())}
	if s.edge != nil {
		e.Edge, e.Cursor, e.ListedBy = s.edge.id, s.edge.cursor, s.edge.listedBy
	}
	switch current := t.sessions[s.key]; {
	case current != nil && current != s:
		return entry{Grave: t.graveOf(s), Written: e.Written}
	case current == nil, s.ended && s.owed == debts{}:
		e.Gone, e.Grave = true, t.graveOf(s)
		return e
	}
	for d, l := range s.legs {
		e.Legs[d], e.Live[d] = l.sighting, l.live
	}
	e.Doubts, e.Until, e.Strays, e.Unwritten = slices.Clone(s.doubts), t.uptimeAt(s.expires), slices.Clone(s.strays), s.unwritten
	e.Wrote, e.Granted, e.Ended, e.Release, e.Pass = s.wrote, s.granted, s.ended, s.owed.release, s.pass
	if sure := s.sureUntil(); t.boot.Name != 0 && !sure.IsZero() {
		e.Boot, e.Sure = t.boot.Name, t.boot.Age()+time.Until(sure)
	}
	if s.owed.abort != nil {
		e.Abort = s.owed.abort.cause
	}
	return e
}

// recall fills the table from the notebook. All of it may be out of date, so each edge that answers is still listed.
func (s *Server) recall() {
	t := &s.table
	t.mu.Lock()
	defer t.mu.Unlock()
	var ran uptime
	s.notebook.read(func(saved entry) {
		ran = max(ran, saved.Written)
		if saved.Grave != (grave{}) {
			t.graves.add(saved.Grave, t.limit, ran)
		}
		if earlier := t.sessions[saved.Key]; earlier != nil {
			t.remove(earlier)
		}
		var e *edge
		if saved.Edge != "" {
			e = s.edges.get(saved.Edge)
			e.cursor, e.listedBy = saved.Cursor, saved.ListedBy
		}
		if peer, _ := saved.Key.split(); saved.Key == "" || saved.Gone || !s.peers.listed.hasName(peer) {
			return
		}
		if call := t.open(saved.Key); call != nil {
			s.recallSession(call, e, saved)
		}
	})
	t.epoch = t.epoch.Add(-time.Duration(ran))
	for _, call := range t.sessions {
		if !call.expires.IsZero() {
			call.expires = call.expires.Add(-time.Duration(ran))
		}
		t.schedule(call)
	}
}

func (s *Server) recallSession(call *session, e *edge, saved entry) {
	call.place(e)
	for d := range directions {
		call.legs[d] = leg{sighting: saved.Legs[d], live: saved.Live[d]}
	}
	call.doubts, call.strays, call.unwritten = saved.Doubts, saved.Strays, saved.Unwritten
	call.wrote, call.granted, call.touched = saved.Wrote, saved.Granted, time.Now()
	if saved.Until != 0 {
		call.expires = s.table.epoch.Add(time.Duration(saved.Until))
	}
	if boot := s.table.boot; saved.Boot != 0 && saved.Boot == boot.Name {
		call.recalled = time.Now().Add(saved.Sure - boot.Age())
	}
	if call.pass = saved.Pass; saved.Unwritten != nil || saved.Pass != nil {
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
