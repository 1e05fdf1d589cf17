// Package store is what an edge's log rebuilds, and records each change to that so that a replay repeats it.
package store

import (
	"headroom/internal/core/book"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/fair"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Store writes the records that image.go replays.
type Store struct {
	*Image
	enc   record.Encoder
	leap  leap
	trial trial
	count loggedCount
	log   *commitlog.Log
	clock *clock.Clock
	pacer *work.Pacer

	accountsDue  bool       // The next frame must have all of the accounts.
	stateDue     bool       // The next frame must have the state.
	lostReleases fair.Seats // See RememberRelease.

	SpareWorth func() int // The log and the memory can well afford so much more Worth.

	ChangedAccounts func() record.Accounts // It returns the parts that the next frame must have.

	Branch uint64 // Unless it is zero, the next event begins a stream of this name.
	Dates  bool   // The feature version lets the log say that an event's time is unsure.
}

// BeginEra lets the records from here on be read without any before them, as at a base or a start.
func (rec *Store) BeginEra() {
	rec.Book.Unstate()
	rec.enc.BeginEra(rec.Head())
	rec.accountsDue = true // They end the frame, since a compaction restates as much as a frame holds so far.
}

// spendOn counts the work of noting a route, if a record that names it has to.
func (rec *Store) spendOn(r *record.Names) *record.Names {
	if !rec.enc.Knows(r) {
		rec.pacer.Spend(2 * work.Change)
	}
	return r
}

// RecordEvent logs a change that is happening now, and adds it to the history. An entry that the
// event ends must still be in the book.
func (rec *Store) RecordEvent(k book.Key, v book.Event, text []byte, entry book.Entry, r *record.Names) {
	if rec.trial.underWay {
		return
	}
	rec.pacer.Spend(work.Change / 2)
	if rec.Branch != 0 {
		rec.enc.Note(record.NoteEvents, rec.History.Branch(rec.Branch))
		rec.Branch = 0
	}
	now := rec.clock.Now()
	if rec.Dates {
		if news := rec.History.Date(!rec.clock.Trusted(), rec.clock.Guess().Sub(now)); news != nil {
			rec.enc.Note(record.NoteEvents, news)
		}
	}
	if v.Ends() && rec.Book.Stated(k) {
		rec.enc.EndEvent(now, k, v)
	} else {
		logged := entry
		logged.Covered = rec.State.Breaks.Apart && !v.Ends() && (v.Covers || rec.Book.Covered(k))
		rec.enc.Event(now, text, logged, rec.spendOn(r), v)
	}
	rec.History.Add(v, now, text, &entry, r)
	if !v.Ends() {
		rec.clock.NoteExpiry()
	}
}

// RecordCover logs that a live entry has been covered with no event.
func (rec *Store) RecordCover(k book.Key) {
	if rec.State.Breaks.Apart {
		rec.RecordEntry(k)
	}
}

// SetUnshared logs a change of Unshared.
func (rec *Store) SetUnshared(first uint64) {
	if first != rec.Unshared {
		rec.Unshared = first
		rec.enc.Word(record.NoteUnshared, first)
	}
}

// Overfull reports whether the next frame is long enough.
func (rec *Store) Overfull() bool {
	const backlog = 256 << 10
	return rec.log.Pending() > backlog
}

// SaveState has the next frame say what the state is by then.
func (rec *Store) SaveState() {
	rec.stateDue = true
	rec.log.Touch()
}

// EndFrame appends a frame's last records, and returns where it ends.
func (rec *Store) EndFrame(witnesses record.Witnesses) unit.Mark {
	for i := range witnesses {
		rec.enc.Note(record.NoteWitness, &witnesses[i])
	}
	if rec.stateDue {
		rec.stateDue = false
		rec.enc.State(*rec.State)
	}
	rec.logAccounts()
	rec.State.Lineage.Reach(rec.log.Next())
	rec.Watermark = rec.clock.Now()
	rec.enc.EndFrame(rec.log.Next(), rec.Watermark)
	return rec.State.Lineage.Head()
}

func (rec *Store) logAccounts() {
	if !rec.State.Trusted {
		rec.Accounts = nil
	}
	if changed := rec.ChangedAccounts(); changed != nil {
		for _, a := range changed.Sorted() {
			if news := rec.Accounts.Take(a); news && !rec.accountsDue {
				rec.enc.Note(record.NoteAccount, &a)
			}
		}
	}
	if rec.accountsDue {
		before := rec.log.Pending()
		for _, a := range rec.Accounts.Sorted() {
			rec.enc.Note(record.NoteAccount, &a)
		}
		rec.accountsDue, rec.accountBytes = false, rec.log.Pending()-before
	}
}

// Open readies a replayed image for a run.
func Open(m *Image, log *commitlog.Log, c *clock.Clock, pacer *work.Pacer) *Store {
	rec := &Store{Image: m, enc: record.NewEncoder(log), log: log, clock: c, pacer: pacer, ChangedAccounts: func() record.Accounts { return nil }}
	m.noted, rec.count.measures = nil, c.Count().Measures()
	m.listed.Recall(&m.Routes)
	return rec
}

// MarkListed notes that a listing shows a reservation of a route as stranded, which is not recorded so.
func (rec *Store) MarkListed(r *routes.Route) {
	rec.enc.Marks(record.NoteListed, rec.listed.List(r)...)
}

// UnmarkRetracted forgets the routes that owe no more events. Every route must be bound.
func (rec *Store) UnmarkRetracted() {
	rec.pacer.Spend(work.Glance * work.Cost(len(rec.listed)))
	rec.enc.Marks(record.NoteUnlisted, rec.listed.Retracted()...)
}

// TakeLinkStates logs those that are news, and reports whether any is.
func (rec *Store) TakeLinkStates(states []wire.LinkState) (news bool) {
	for _, state := range states {
		if taken := rec.Links.take(state); taken {
			rec.enc.Note(record.NoteLinkState, &state)
			news = true
		}
	}
	return news
}
