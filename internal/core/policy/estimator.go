package policy

import (
	"math"
	"time"

	"headroom/internal/core/unit"
)

// Estimator watches one edge's demand on one link, and follows the steward's advice. The zero
// Estimator is ready to use: it admits from slack, and hands nothing back until it is advised.
//
// Tell it of every event, then call Review before the next message could leave. Several events
// may share one Review. Call Review too when quota changes, and at the time it last named.
type Estimator struct {
	// Edge, if set, is the activity of the edge, which must count each request before this link hears of it.
	Edge *Activity
	// Trusted says that the edge's disk is believed after a reboot.
	Trusted bool
	// Sole says that no other edge shares the link, and that its steward may be told of Draws.
	Sole bool
	// OffPathUntil is until when Signal.OffPath is so.
	OffPathUntil unit.Mono

	started         bool
	requests, frees eventRate
	portion         portion
	sizes           sizes
	gaps            gapCounter
	draws           draws
	lastFreed       unit.Kbps
	freedSize       float64 // the recent mean
	contested       float64 // the recent share of requests
	refill          time.Duration

	advice          Advice
	advisedAt       unit.Mono
	refusedUntil    unit.Mono // how long a refusal stands; a caller that persists has the edge ask again sooner
	unreviewed      bool      // the advice has had no Review yet
	turns           turns
	holds           holds
	hints           *hints // nil until it has had one
	lowest          Lowest
	want, wantLeast unit.Kbps

	told     Signal
	toldUsed unit.Kbps
	toldAt   unit.Mono
	used     unit.Kbps // at the last review
	usedThen unit.Kbps // the use that the advice may rest on
	news     bool      // the steward should hear from this edge at once
	asking   bool
	askedAt  unit.Mono
	askedUse unit.Kbps
	late     time.Duration // how long an ask had waited at lateAt
	lateAt   unit.Mono
}

// Decide says whether a request may be taken from slack. Call it once for each request and link.
func (e *Estimator) Decide(now unit.Mono, r Request, slack unit.Kbps) Fit {
	share := 1 / float64(min(e.sizes.seen+1, contestMemory))
	e.contested *= 1 - share
	if r.Contested {
		e.contested += share
	}
	fits, takesTurn := r.Rate <= slack-e.guarded(now, r, slack), e.takesTurn(now, r)
	if takesTurn && e.advice.Shed > 0 {
		shed := e.turns.shed(now, r.Rate, e.advice.Shed, fits)
		if shed {
			return Shed
		}
	}
	switch {
	case fits:
		return Fits
	case e.NoRoom(now, r.room()), e.wantLeast < e.advice.TooLarge && e.NoRoom(now, r.room()+e.want):
		return NoRoom
	case !takesTurn || !e.advice.Rationed:
		return Short
	}
	if refused := e.turns.ration(); refused {
		return Shed
	}
	return Short
}

// takesTurn reports whether a full link may turn the request away. A retry has had its turn already,
// and a steward that does not answer could not say that the link has eased.
func (e *Estimator) takesTurn(now unit.Mono, r Request) bool {
	return e.advice.Full && (!e.asking || now.Sub(e.askedAt) < e.RetryAfter()) && e.holds.find(now, r) < 0
}

// guarded is the slack that a request must leave for retries. Refusing it is one more false
// reject, so it may use what a refill could replace in time, and all of it once several are waiting.
func (e *Estimator) guarded(now unit.Mono, r Request, slack unit.Kbps) unit.Kbps {
	h := &e.holds
	switch {
	case h.total == 0 || h.spurned || len(h.list) > mostGuarded || e.advice.Full || h.find(now, r) >= 0:
		return 0
	case h.total+r.Rate > e.advice.TooLarge:
		return h.dueBy(unit.Never, slack)
	}
	return h.dueBy(now.Add(2*e.refillTime()), slack)
}

// NoRoom reports whether a request would not fit even if quota were fetched. The edge believes a
// steward that has just refused it, or that will say when the link is no longer full. Other word
// of the free capacity soon goes out of date on a link where much is freed, and leaves out what this edge has freed since.
func (e *Estimator) NoRoom(now unit.Mono, rate unit.Kbps) bool {
	a, age := &e.advice, now.Sub(e.advisedAt)
	if a.TooLarge == 0 || rate < a.TooLarge {
		return false
	}
	freed := float64(a.Turnover) * (age + 2*e.refillTime()).Seconds()
	return a.Full || rate >= a.TooLarge+e.usedThen-e.used && (now < e.refusedUntil || age < stale && freed < float64(rate)/10)
}

// Swamped reports whether the link has no room for a request beside the retries and the hints that the edge has already.
// Its other links should then keep nothing for it. That is never so of a retry, which must get its turn on all of them at once.
func (e *Estimator) Swamped(now unit.Mono, r Request) bool {
	hinted, ahead := e.hints.sums()
	if !e.Advises() || e.holds.total+hinted == 0 {
		return false
	}
	room := e.Room(e.used) // One that could not fit even by itself is in nobody's way.
	return e.holds.sumUpTo(room)+ahead+r.room() > room && e.holds.find(now, r) < 0
}

// PastPromise reports whether the link seems to be past the promised fill, now that this edge uses so much.
func (e *Estimator) PastPromise(used unit.Kbps) bool {
	return e.advice.TooLarge > 0 && used-e.toldUsed > e.advice.Promised
}

// SurelyPast is PastPromise, by a margin that allows for what the other edges may have freed since the steward's word.
// A quiet edge has seen few sizes, so it takes that of the request in hand too.
func (e *Estimator) SurelyPast(now unit.Mono, used, rate unit.Kbps) bool {
	a := &e.advice
	if a.Full { // The steward will say when that ends, unless this edge has ended it. A link that stands still is not past it.
		return a.Promised < 0 && e.PastPromise(used)
	}
	freed := float64(a.Turnover) * (now.Sub(e.advisedAt) + e.refillTime()).Seconds()
	swing := math.Sqrt(2 * freed * float64(max(e.told.Sizes.Large, rate)))
	return now.Sub(e.advisedAt) < stale && e.PastPromise(used-kbps(sureSwings*swing))
}

// Admitted notes that a request was taken from slack.
func (e *Estimator) Admitted(now unit.Mono, r Request) {
	retry := e.note(now, r)
	if !retry {
		e.draws.ask(now, r.Rate, e.refillTime())
	}
	if !retry || e.sizes.outsized(r.Rate) {
		e.sizes.add(now, r.Rate)
	}
	if retry && e.advice.Shed > 0 {
		e.turns.owed++ // Its first rejection no longer stands in for one by shedding.
	}
}

// Rejected notes a rejected request. Call it for every link of the path, with this link's verdict,
// the worst of them all, and when the caller was told to try again.
func (e *Estimator) Rejected(now unit.Mono, r Request, own, worst Fit, retryAfter time.Duration) {
	if worst.Full() && !own.Full() {
		return // quota here would only lie idle
	}
	retry := e.noteRejected(now, r)
	if !retry && !own.Full() {
		e.draws.ask(now, r.room(), e.refillTime())
	}
	switch {
	case own == Shed:
		e.news = e.news || now.Sub(e.advisedAt) > stale && !e.asking
		return
	case own == NoRoom || own == Short && e.advice.Shed > 0 && !retry:
		if pleads := e.turns.plead(now, e.RetryAfter()); !pleads {
			return
		}
	}
	// An answer that is late while requests are being lost cannot wait to be measured. Each time
	// the wait doubles, the edge asks for enough to last twice as long.
	if waited := now.Sub(e.askedAt); own == Short && e.asking && waited > max(e.lag(now), 2*e.refillTime()) && waited < stale {
		e.late, e.lateAt, e.news = waited, now, true
	}
	due := now.Add(retryAfter)
	next := hold{Request: r, due: due, until: due.Add(e.grace(r.Rate)), plea: own == NoRoom || own == Fits && e.holds.spurned, promised: own == Short}
	if e.holds.add(next) && own != Fits {
		e.news = e.news || !e.asking || len(e.holds.list) <= pipelined
	}
}

// Missed notes a request that lacked slack and will not be repeated.
func (e *Estimator) Missed(now unit.Mono, r Request) {
	e.noteRejected(now, r)
	e.news = e.news || !e.asking
}

// Want asks for slack of the given amount, ahead of any edge's band, until it is next called.
// Less is of use if it is at least least.
func (e *Estimator) Want(amount, least unit.Kbps) {
	nowFits := least < e.advice.TooLarge && e.told.WantLeast >= e.advice.TooLarge
	e.news = e.news || nowFits || amount > e.told.Want || amount == 0 && e.told.Want > 0
	e.want, e.wantLeast = amount, min(least, amount)
}

// grace is how late a retry may be: long where little else happens on the link, so that holding costs little.
func (e *Estimator) grace(rate unit.Kbps) time.Duration {
	seconds := min(4*float64(rate)/float64(e.advice.Turnover+1), longestGrace.Seconds())
	return max(e.RetryAfter()/2, time.Duration(seconds*float64(time.Second)))
}

// Freed notes that rate went back into slack, by a release or an expiry.
func (e *Estimator) Freed(now unit.Mono, rate unit.Kbps) {
	e.start(now)
	e.freedSize += (float64(rate) - e.freedSize) / min(e.frees.count+1, remembered)
	e.frees.tick(now, e.refillTime())
	e.lastFreed = rate
	e.draws.end(now, rate)
	e.gaps.release(now)
	e.Edge.release()
}

// Advised takes the Advice of a line from the steward. Pass lines in order, dropping stale ones.
// refill is the time from an urgent report to its answer, or zero if that is not known.
func (e *Estimator) Advised(now unit.Mono, a Advice, refill time.Duration) {
	if a.TooLarge <= 0 {
		return // a leader that has yet to hear from this run
	}
	a.Low, a.Boost, a.Turnover, a.Shed = sane(a.Low), sane(a.Boost), sane(a.Turnover), sane(a.Shed)
	a.Keep = max(sane(a.Keep), a.Low)
	a.High = max(sane(a.High), a.Keep)
	a.Linger, a.Retain = min(a.Linger, micros(stale)), min(a.Retain, micros(stale))
	if e.advice.Shed == 0 {
		e.turns.owed = -mostCredit / 2 // so that shedding which soon ends turns nobody away
	}
	e.usedThen = e.toldUsed
	if e.asking { // The answer may have crossed the report of a release.
		e.usedThen = max(e.usedThen, e.askedUse)
	}
	e.advice, e.advisedAt, e.asking, e.unreviewed = a, now, false, true
	if !a.Declined || a.Refused { // Otherwise the steward may not know yet.
		e.sizes.prove(now, a.TooLarge)
	}
	if a.Refused {
		e.refusedUntil = now.Add(5 * e.RetryAfter())
	}
	e.Timed(now, refill)
}

// Timed takes the time from an urgent report to its answer as the account last measured it, on any link,
// or zero if that is not known. A link whose slack stays in its band would otherwise remember a slow spell for ever.
func (e *Estimator) Timed(now unit.Mono, refill time.Duration) {
	age := now.Sub(e.advisedAt)
	if refill > 0 {
		e.refill = aged(likelyRefill(refill), age)
	}
	e.advice.Trip = micros(aged(e.advice.Trip.duration(), age))
}

// Review says what to do, given the link's figures. slack is quota less used.
func (e *Estimator) Review(now unit.Mono, used, slack unit.Kbps) Move {
	e.start(now)
	e.used = used
	unclaimed, next := e.holds.expire(now)
	m := Move{Next: min(next, e.sizes.age(now), e.reviewDraws(now, unclaimed))}
	hinted, toldHinted := e.hinted()
	a, spare, unreported := &e.advice, slack-e.kept()-hinted, used-e.toldUsed
	if until := e.gaps.last.Add(a.Linger.duration()); a.Boost > 0 && now < until {
		spare, m.Next = spare-a.Boost, min(m.Next, until)
	}
	if until := e.gaps.freedAt.Add(a.Retain.duration()); spare > a.Keep && now < until && !a.Trim {
		spare, m.Next = max(spare-e.lastFreed, a.Keep), min(m.Next, until)
	}
	if a.TooLarge > 0 && spare > a.High || a.Trim && spare > a.Keep {
		switch {
		case e.unreviewed || now.Sub(e.advisedAt) < e.refillTime(): // Any later, it might be cut off, and lose this to nobody's gain.
			m.Return, m.Send = min(spare-a.Keep, max(used+slack-sane(a.Floor), 0)), Quiet
			e.news = e.news || spare-m.Return > a.High && !e.asking
		case !e.asking:
			e.news = true
		case -unreported > spare/4*3:
			m.Send = Quiet // much more has been freed since it asked, which may end the shedding
		}
	}
	a.Trim, e.unreviewed = false, false

	if (e.told.Need > 0 || toldHinted > 0) && e.holds.total == 0 && unreported > a.High+e.told.Sizes.Mean/2 {
		m.Send = Quiet // a retry or a hinted request has taken what the steward still thinks is free
	}
	forHints, next := e.reviewHints(now, toldHinted)
	m.Send, m.Next, e.news = max(m.Send, min(forHints, Quiet)), min(m.Next, next), e.news || forHints == Urgent
	e.news = e.news || e.told.Trusted && !e.Trusted || e.told.Sizes.Peak > 2*e.sizes.peak // its band may now be too high
	e.news = e.news || now < e.OffPathUntil && !e.told.OffPath                            // or too low
	// Where slack is scarce it goes by rate, so the steward should hear of a new one before the next request.
	if m.Send == Silent && a.TooLarge > 0 && (a.Scarce || a.Low <= 2*e.told.Sizes.Large) && e.Edge.known() {
		if rate, told := e.perSecond(now)+negligible, float64(e.told.Requests)/1000+negligible; differs(rate, told, newsworthy) {
			m.Send, e.news = Quiet, e.news || rate > told
		}
	}
	// A steward that knows slack to be low sends more as soon as it can, so an edge asks again
	// only when it has used more: any more after an answer, or half of what it had before one.
	// A hint counts as use that has begun early.
	if spent := unreported + hinted - toldHinted; e.news || spare < a.Low && spent > 0 && (!e.asking || spent >= spare) {
		m.Send, e.news = Urgent, false
		if !e.asking {
			e.asking, e.askedAt, e.askedUse = true, now, used
		}
	}
	return m
}

// reviewDraws takes what was held for retries that never came. It has the steward told when demand on which
// the band rests has not come back, and returns when to look again.
func (e *Estimator) reviewDraws(now unit.Mono, unclaimed unit.Kbps) unit.Mono {
	e.draws.end(now, unclaimed)
	if told := e.told.Draws.Lately; told == 0 || told < e.advice.Low/2 {
		return unit.Never
	}
	if e.toldAt < e.draws.vacated.since || now >= e.draws.falls {
		e.news = e.draws.summary(now, e.refillTime()).Lately < e.told.Draws.Lately || e.news
	}
	return min(e.draws.vacated.since.Add(steadyGap), e.draws.falls)
}

// kept is the slack that is set aside for retries and the want. A recall leaves only what the steward is serving,
// or edges could each keep a part of what one of them needs. A need that it has yet to hear of is in the answer.
func (e *Estimator) kept() unit.Kbps {
	kept := e.holds.need() + e.want
	if a := &e.advice; a.Trim && a.Declined {
		return min(kept, sane(a.Served))
	}
	return kept
}

// Signal is what to put in the link's line. Call it whenever a line is sent, for any reason,
// with the use that the line carries.
func (e *Estimator) Signal(now unit.Mono, used unit.Kbps) Signal {
	e.start(now)
	refill := e.refillTime()
	e.advice.Promised -= used - e.toldUsed
	e.toldAt, e.toldUsed, e.told = now, used, Signal{
		Requests:  perThousandSeconds(e.perSecond(now)),
		Freed:     kbps(e.frees.perSecond(now, refill) * e.freedSize),
		Refill:    micros(e.lag(now)),
		Trip:      micros(refill),
		Idle:      micros(now.Sub(e.gaps.last)),
		Contested: uint8(100 * e.contested),
		Sizes:     e.sizes.summary(),
		Timing:    e.gaps.take(),
		Need:      e.holds.need(),
		Least:     e.holds.least(),
		Trusted:   e.Trusted,
		Want:      e.want,
		WantLeast: e.wantLeast,
		OffPath:   now < e.OffPathUntil,
		Hints:     e.hints.tell(e.leastHeeded()),
		Lowest:    e.lowest,
	}
	e.lowest = Lowest{}
	if e.Sole {
		if e.draws.steady == nil {
			e.draws.steady = &comebacks{}
		}
		e.draws.age(now)
		e.told.Draws = e.draws.summary(now, refill)
	}
	return e.told
}

// HadRoomFor reports whether a rate fitted by the steward's last word, however old that is.
func (e *Estimator) HadRoomFor(rate unit.Kbps) bool { return rate < e.advice.TooLarge }

// Advises reports whether the steward has said anything of the link.
func (e *Estimator) Advises() bool { return e.advice.TooLarge > 0 }

// Room is how much more would fit by the steward's last word, now that the edge uses so much.
func (e *Estimator) Room(used unit.Kbps) unit.Kbps {
	if !e.Advises() {
		return 0
	}
	return e.advice.TooLarge - 1 + e.usedThen - used
}

// Asking reports whether the edge is waiting for the answer to an urgent line.
func (e *Estimator) Asking() bool { return e.asking }

// Declined reports whether the steward last said that it cannot serve all that the edge asks for.
func (e *Estimator) Declined() bool { return e.advice.Declined }

// Full reports whether the link is full, as far as this edge knows.
func (e *Estimator) Full() bool { return e.advice.Full }

// RetryAfter is when a request that has just been refused here is worth repeating.
// Answer with the longest over the links that refused.
func (e *Estimator) RetryAfter() time.Duration {
	return retryAfter(e.refillTime(), likelyRefill(e.advice.Trip.duration()))
}

// perSecond is the link's part of the edge's rate, which one clump hardly raises. A link with a
// large part knows as much from its own requests.
func (e *Estimator) perSecond(now unit.Mono) float64 {
	if !e.Edge.known() || e.portion.of(e.Edge) > ownPortion {
		return e.requests.perSecond(now, e.refillTime())
	}
	return e.portion.of(e.Edge) * e.Edge.perSecond(now)
}

func (e *Estimator) refillTime() time.Duration {
	if e.refill == 0 {
		return firstRefill
	}
	return e.refill
}

// lag is the time that slack must last.
func (e *Estimator) lag(now unit.Mono) time.Duration {
	if now.Sub(e.lateAt) < stale {
		return max(2*e.late, e.refillTime())
	}
	return e.refillTime()
}

func (e *Estimator) noteRejected(now unit.Mono, r Request) (retry bool) {
	if retry = e.note(now, r); !retry {
		e.sizes.addRejected(now, r.Rate)
	}
	return retry
}

// note counts a request as demand, unless it is a retry. It leaves the size to its caller.
func (e *Estimator) note(now unit.Mono, r Request) (retry bool) {
	if e.holds.total > 0 && e.holds.claim(now, r) {
		return true
	}
	e.start(now)
	e.requests.tick(now, e.refillTime())
	e.turns.count()
	e.portion.add(e.Edge)
	e.gaps.request(now, e.refillTime(), e.Edge.typical())
	return false
}

func (e *Estimator) start(now unit.Mono) {
	if !e.started {
		e.started = true
		e.requests.start(now)
		e.frees.start(now)
	}
	e.portion.start(e.Edge)
}
