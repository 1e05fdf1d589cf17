package quota

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file tells the stewards what the edge has yet to bring onto their links, and takes their word of what the other edges have.
// That decides whose turn it is to move after a cut, and what still fits past a planned one. Safety rests on none of it.

// outlook is the edge's part that is the same for every steward.
type outlook struct {
	holds   int
	ask     wire.TurnAsk // It is zero unless some move waits for its turn.
	asked   wire.TurnAsk
	askedAt unit.Mono

	counting bool // The books have yet to work out the forecasts.
}

// accountOutlook is what an account's steward has been told, and has said.
type accountOutlook struct {
	told, others wire.Outlook
	owed         bool // The next report has the edge's outlook.

	forecasts []*Forecast
	changed   bool // Some of them may be worth telling.
	lookedAt  unit.Mono
	tellAt    unit.Mono     // If it is not zero, they are told by then.
	gap       time.Duration // They are looked at no more often.
}

// Forecast is a share as it will be once the routes have changed at some time.
type Forecast struct {
	Share    *Share
	At       unit.Time
	Capacity unit.Kbps
	Use      func(beforeRank int) unit.Kbps // What the edge's own reservations will take.
	Within   []*Forecast                    // These are the narrower limits' at the same time.

	told, others wire.ClassSums
}

// AskForTurns voids the turns that were given before some new moves were known.
func (q *Accounts) AskForTurns(now unit.Mono) {
	if o := &q.outlook; o.askedAt != now || o.asked == 0 {
		o.asked, o.askedAt = o.asked+1, now
	}
}

// TellMoves says from which rank on the other edges' classes should wait for this one, or zero, and whether any of its own wait.
// A steward that holds nobody up calls the roll before it does, so it needs no news of the first.
func (q *Accounts) TellMoves(holds int, waits bool) {
	o, ask := &q.outlook, wire.TurnAsk(0)
	if !q.HasClassAfter(holds - 1) {
		holds = 0
	}
	if waits {
		ask = o.asked
	}
	if holds == o.holds && ask == o.ask || !q.plan.Allows(plan.GrowthFeatures) {
		return
	}
	o.holds, o.ask = holds, ask
	for _, a := range q.accounts {
		if a.outlook.owed = true; ask != 0 && ask != a.outlook.told.Ask || a.outlook.others.Holds != 0 {
			a.urgent, a.news, a.wake = true, true, 0
		}
	}
}

// TurnAt returns when a class may move onto a share, unless its steward says more.
func (q *Accounts) TurnAt(s *Share, rank int) unit.Mono {
	switch a := s.account; {
	case a == nil || a.outlook.others.Ask != q.outlook.asked:
		return q.outlook.askedAt.Add(wire.TurnSilence)
	case a.outlook.others.Lets(rank):
		return 0
	}
	return unit.Never
}

// SetForecasts replaces the forecasts. While they are being counted, the stewards go by the edge's last word.
func (q *Accounts) SetForecasts(all []*Forecast, counting bool) {
	q.outlook.counting = counting
	for _, a := range q.accounts {
		a.outlook.forecasts, a.outlook.gap = nil, 0
	}
	for _, f := range all {
		if a := f.Share.account; a != nil {
			o := &a.outlook
			o.forecasts = append(o.forecasts, f)
			o.gap = max(o.gap, wire.OutlookGap(max(f.Share.Of.sharers, len(o.forecasts)/4)))
		}
	}
	for _, a := range q.accounts {
		if o := &a.outlook; !counting && (len(o.forecasts) > 0 || len(o.told.Ahead) > 0 || o.told.Counting) {
			q.spreadOthers(a)
			o.owed, a.urgent, a.news, a.wake = true, true, true, 0
		}
	}
}

// Changed takes the news that the edge's own use may have.
func (f *Forecast) Changed() {
	if a := f.Share.account; a != nil && !a.outlook.changed {
		a.outlook.changed, a.wake = true, 0
	}
}

// own is what the edge will take of the share for a class and those before it, with its cushion.
func (f *Forecast) own(rank int) unit.Kbps { return f.Use(rank+1) + f.Share.cushionWanted }

func (q *Accounts) ownSums(f *Forecast) wire.ClassSums {
	sums := make(wire.ClassSums, max(len(q.plan.Classes), 1))
	q.pacer.Spend(work.Cost(len(sums)) * work.Lookup)
	for rank := range sums {
		sums[rank] = f.own(rank)
	}
	return sums
}

// RefusalAhead is the answer to a request of some class that would take so much more of the forecast, if that does not fit beside the classes up to a rank.
func (q *Accounts) RefusalAhead(f *Forecast, more unit.Kbps, class, besideUpTo int) *call.Answer {
	s := f.Share
	own := f.own(besideUpTo) - (s.cushionWanted - s.wantedAbove(class)) + more
	all := own + f.others.At(besideUpTo) - f.beyondLimits(class, besideUpTo, func(rank int) unit.Kbps { return f.own(rank) + f.others.At(rank) })
	own -= f.beyondLimits(class, besideUpTo, f.own)
	switch cutOff := s.account != nil && s.account.end.Silent(q.clock.Mono()); {
	case all <= f.Capacity:
		return nil
	case cutOff && q.clock.Now() > f.At: // It would never hear of the forecast's end, and the reroute keeps room for its whole quota.
		return nil
	case cutOff && own <= f.Capacity: // The others may have less by now.
		return s.Rejection(call.CutOff, RetryLater)
	}
	return s.Rejection(call.Kept, RetryLater)
}

// beyondLimits is how much of the classes after one, and up to another, their own limits will keep off the share.
func (f *Forecast) beyondLimits(after, upTo int, sumUpTo func(rank int) unit.Kbps) (beyond unit.Kbps) {
	for _, limit := range f.Within {
		if first := limit.Share.Rank; after < first && first <= upTo {
			beyond = max(beyond, sumUpTo(upTo)-sumUpTo(first-1)-limit.Capacity)
		}
	}
	return beyond
}

// reviewOutlook has a report sent if the steward's idea of the forecasts is outdated, and returns when to look again.
func (q *Accounts) reviewOutlook(now unit.Mono, a *account) unit.Mono {
	o := &a.outlook
	if o.owed && a.urgent {
		return unit.Never
	}
	lookAt := o.lookedAt.Add(o.gap)
	if o.changed && now >= lookAt {
		o.changed, o.lookedAt, o.tellAt = false, now, min(cmp.Or(o.tellAt, unit.Never), q.worthTellingAt(now, o))
	}
	due := cmp.Or(o.tellAt, unit.Never)
	switch {
	case now >= due:
		o.owed, a.urgent, a.news = true, true, true
		return unit.Never
	case o.changed:
		return min(due, lookAt)
	}
	return due
}

// worthTellingAt has small changes told late, since they mostly cancel out, and matter only to a very large request.
func (q *Accounts) worthTellingAt(now unit.Mono, o *accountOutlook) unit.Mono {
	const driftTime = time.Second
	at := unit.Never
	for _, f := range o.forecasts {
		switch sums, tellers := q.ownSums(f), max(f.Share.Of.sharers, 1); {
		case sums.Outdates(f.told, f.others, f.Capacity, tellers):
			return now
		case sums.Drifted(f.told, f.Capacity, tellers):
			at = now.Add(driftTime)
		}
	}
	return at
}

// takeOutlook is for a report that is about to be sent. A renewal tells what was too little to be news.
func (q *Accounts) takeOutlook(a *account, full, renewal bool) *wire.Outlook {
	o := &a.outlook
	if !full && !o.owed && (!renewal || len(o.forecasts) == 0) || !q.plan.Allows(plan.GrowthFeatures) {
		return nil
	}
	told := wire.Outlook{Holds: q.outlook.holds, Ask: q.outlook.ask, Counting: q.outlook.counting}
	if told.Ask != 0 {
		told.Moving = q.moving(a)
	}
	for _, f := range o.forecasts {
		f.told = q.ownSums(f)
		told.Ahead = append(told.Ahead, wire.Foreseen{Link: f.Share.Link, At: f.At, UpTo: f.told})
	}
	if o.told, o.owed, o.changed, o.tellAt = told, false, false, 0; full && told.IsZero() {
		return nil
	}
	return &told
}

func (q *Accounts) moving(a *account) (needs []wire.Amount) {
	q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
	for _, s := range a.shares {
		if need := s.claims.before(plan.MaxClasses); need > 0 {
			needs = append(needs, wire.Amount{Link: s.Link, Kbps: need})
		}
	}
	return needs
}

// hearOutlook takes that part of a steward's latest statement.
func (q *Accounts) hearOutlook(a *account, m *wire.Statement) {
	if m.Outlook == nil && !m.Header.Full {
		return
	}
	o := &a.outlook
	o.others = *cmp.Or(m.Outlook, &wire.Outlook{})
	q.spreadOthers(a)
	o.changed = len(o.forecasts) > 0 // What it has left untold may matter now.
	if o.owed && o.others.Holds != 0 {
		a.urgent, a.news = true, true
	}
}

// spreadOthers leaves a forecast as it is if the steward says nothing of it, as a new leader does at first.
func (q *Accounts) spreadOthers(a *account) {
	heard := a.outlook.others.Ahead
	q.pacer.Spend(work.Cost(len(a.outlook.forecasts)) * work.Lookup)
	for _, f := range a.outlook.forecasts { // The steward keeps the order of the edge's list.
		if i := slices.IndexFunc(heard, func(h wire.Foreseen) bool { return h.Link == f.Share.Link && h.At == f.At }); i >= 0 {
			f.others, heard = heard[i].UpTo, heard[i+1:]
		}
	}
}
