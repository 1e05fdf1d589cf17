package edge

import (
	"errors"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file does to the book what an operator's word calls for. Each reservation gets its event, and is changed by
// itself, so requests are decided in between, and a restart goes on from wherever the log ends.

// orderWork is the passes over the book that are under way.
type orderWork struct {
	ending  work.Job // It keeps or drops the restored reservations.
	of      *fenceEnd
	lacked  bool // The last pass had too little quota to keep them all.
	forfeit work.Job
}

// advance gives a job a turn, and forgets it once it is done. The log wakes the edge when it has caught up.
func (e *Edge) advance(job *work.Job) (done bool) {
	if *job == nil {
		return false
	}
	for turn := e.pacer.Turn(); !done && !e.records.backlogged() && turn.Lasts(); {
		e.pacer.Spend(work.Glance)
		done = (*job)()
	}
	if done {
		*job = nil
	}
	return done
}

// passOver does a slice of an order's pass over the restored reservations, and reports whether none is left to do.
func (e *Edge) passOver(order *fenceEnd, visit func(book.Key, book.Entry)) (finished bool) {
	w := &e.orders
	if e.restored.count == 0 {
		w.ending = nil
		return true
	}
	if w.ending == nil || w.of != order {
		w.of, w.lacked = order, false
		w.ending = scanning(e.book.Scan, func(k book.Key, _ []byte, entry book.Entry) {
			if entry.Restored {
				visit(k, entry)
			}
		})
	}
	return e.advance(&w.ending) && !w.lacked
}

func (e *Edge) drop(k book.Key, entry book.Entry) {
	e.recordEnd(k, &entry)
	e.end(k, entry, call.Dropped, e.deadUntil())
}

// keepOne makes a restored reservation ordinary, if it is still live and the quota covers it.
func (e *Edge) keepOne(k book.Key, entry book.Entry) {
	if entry.Expires <= e.clock.Earliest() {
		return
	}
	terms := e.termsOf(e.book.Text(k), &entry)
	lacks := func(s *share) bool {
		return !s.checkedIn() || entry.Expires > s.account.horizon || s.used+terms.more(s, &holding{}) > s.quota()
	}
	if slices.ContainsFunc(terms.route.shares, lacks) {
		e.orders.lacked = true
		return
	}
	e.confirm(k, entry)
}

// beginForfeit starts to end the reservations that cross an account's links, and returns when the account should
// next be served. The end of any forfeiture wakes it.
func (e *Edge) beginForfeit(now unit.Mono, a *account) unit.Mono {
	if e.orders.forfeit != nil {
		return unit.Never
	}
	f, _ := e.fencing.owedForfeit(a)
	e.env.Note("an operator freed this edge's quota while it was dead, so its reservations on that steward's links end", "steward", e.plan.Stewards[a.group.Steward].Name)
	word := e.forfeitWord(a, f)
	e.recovery.TakeWord(lineage.Word{Forfeits: []lineage.Forfeit{word}})
	record := e.recovery.Record()
	runs := record.Lineage.Index()
	ended := func(change lineage.Stamp) bool {
		return !word.WholeRun || record.Word.Forfeited(word.Steward, runs.Mark(change))
	}
	onAccount := func(s *share) bool { return s.account == a }
	e.orders.forfeit = work.InOrder(
		scanning(e.book.Scan, func(k book.Key, _ []byte, entry book.Entry) {
			if slices.ContainsFunc(e.routeOf(&entry).shares, onAccount) && ended(entry.Stamp) {
				e.drop(k, entry)
			}
		}),
		func() bool {
			e.state.Forfeits = append(e.state.Forfeits, f)
			e.records.saveState()
			e.quota.wakeAccounts()
			return true
		},
	)
	return now
}

// forfeitWord says which changes a forfeit ends. The steward's word may be old, and another incarnation may have checked in
// since, so it covers the whole log only if that is of the incarnation whose quota was freed.
func (e *Edge) forfeitWord(a *account, f forfeit) lineage.Forfeit {
	word, head := lineage.Forfeit{Steward: a.group.Steward, Before: a.standing.Mark, WholeRun: true}, e.recovery.Head()
	switch {
	case f.Epoch == earlierGeneration:
		word.Before = a.standing.ForfeitedUpTo
	case word.Before.Run == 0, word.Before.Incarnation == head.Incarnation:
		word.Before, word.WholeRun = head, false
		word.Before.Pos++
	}
	return word
}

// EndFences gives some fences' quota back, less what the restored reservations need if they are kept.
// The operator attests that those incarnations' machines have been powered off or rebooted since, and
// that nothing which they admitted is in use but what is kept. The doubt ends with the last fence.
func (e *Edge) EndFences(word recovery.FenceEnd) error {
	switch waiting := e.waiting(); {
	case waiting != "":
		return errors.New("the edge is waiting for " + waiting)
	case word.Start != e.recovery.Head().Incarnation:
		return errors.New("the edge has started in doubt again since it was shown; look at it again")
	case e.recoverer.copies.busy(e.clock.Mono()) && e.state.Ending == nil: // A copy waits for an order that stands.
		return errors.New("the edge is still restoring a backup's copy")
	case e.router.outdated:
		return errors.New("the edge is waiting for the cluster's current plan, without which it cannot list every restored reservation")
	case e.fencing.dropping():
		return errors.New("the edge is still ending the restored reservations, as it was last told to")
	case e.quota.fencesUnheard():
		return errors.New("the edge has yet to hear from every steward what is fenced")
	}
	return e.fencing.begin(word)
}

// finishFenceEnd drops the restored reservations at once, or keeps them once every steward has carried
// the order out. The order is complete when both are done.
func (e *Edge) finishFenceEnd() {
	order := e.state.Ending
	if e.fencing.dropping() {
		e.passOver(order, e.drop)
	}
	if order == nil || !e.clock.Trusted() || e.fencing.dropping() {
		return
	}
	if order.Plan != e.plan.Rank() {
		e.fencing.measureKept(order)
		e.fencing.setOrder(order)
	}
	short := func(s *share) bool { return s.fence.need > 0 && s.used+s.fence.need > s.quota() }
	pending := func(a *account) bool {
		passFailed := e.orders.lacked && e.orders.ending == nil
		return !a.carriedOut(order) || passFailed && slices.ContainsFunc(a.shares, short)
	}
	if slices.ContainsFunc(e.quota.accounts, pending) {
		return
	}
	if finished := e.passOver(order, e.keepOne); !finished {
		return
	}
	e.state.Ending = nil
	e.records.saveState()
	e.fencing.setNeeds()
}
