package policy

import (
	"math"
	"time"

	"headroom/internal/core/unit"
)

// Gauge watches one edge's demand on one link. The zero Gauge is ready to use.
//
// Tell it of every event, then call Review before the next message could leave. Several events
// may share one Review. Call Review too when quota changes, and at the time it last named.
type Gauge struct {
	started         bool
	requests, frees pace
	sizes           sizes
	freedSize       float64 // the recent mean
	refill          time.Duration

	advice          Advice
	advisedAt       unit.Mono
	mayReturn       unit.Kbps // before it must hear from the steward again
	owed            float64   // rejections that the toll has called for and not yet had
	holds           holds
	want, wantLeast unit.Kbps

	told       Signal
	toldUsed   unit.Kbps
	news       bool // the steward should hear from this edge at once
	asking     bool
	askedAt    unit.Mono
	late       time.Duration // how long an ask had waited at lateAt
	lateAt     unit.Mono
	pleadAfter unit.Mono // on a full link, when a rejection may next be taken to the steward
}

// mostCredit is how many rejections for lack of slack may be set against a toll's later ones.
const mostCredit = 6

// Decide says whether a request may be taken from slack. Call it once for each request and link.
func (g *Gauge) Decide(now unit.Mono, r Request, slack unit.Kbps) Verdict {
	slack -= g.guarded(now, r, slack)
	// A steward that does not answer cannot end its toll, so the toll lapses.
	if g.advice.Toll > 0 && (!g.asking || now.Sub(g.askedAt) < g.RetryAfter()) {
		// Carrying the remainder from request to request gives the odds without drawing lots.
		g.owed += 1 - math.Exp(-float64(r.Rate)/float64(g.advice.Toll))
		if g.owed <= 0.5 && r.Rate <= slack {
			return Fits
		}
		// Only an edge that has fallen behind its odds has cause to ask for more.
		if g.owed = max(g.owed-1, -mostCredit); g.owed > -1 || now < g.pleadAfter {
			return Tolled
		}
	}
	switch {
	case r.Rate <= slack:
		return Fits
	case g.NoRoom(now, r.Rate):
		return NoRoom
	}
	return Short
}

// guarded is the slack that a request must leave for retries. Refusing it is one more false
// reject, so it may use what a refill could replace in time, and all of it once several are waiting.
func (g *Gauge) guarded(now unit.Mono, r Request, slack unit.Kbps) unit.Kbps {
	const mostGuarded = 3
	h := &g.holds
	switch {
	case h.total == 0 || h.spurned || len(h.list) > mostGuarded || g.advice.Full || h.find(now, r) >= 0:
		return 0
	case h.total+r.Rate > g.advice.TooLarge:
		return h.dueBy(unit.Never, slack)
	}
	return h.dueBy(now.Add(2*g.refillTime()), slack)
}

// NoRoom reports whether a request would not fit even if quota were fetched. Word of that soon
// goes out of date on a link where much is freed.
func (g *Gauge) NoRoom(now unit.Mono, rate unit.Kbps) bool {
	a, age := &g.advice, now.Sub(g.advisedAt)
	if a.TooLarge == 0 || rate < a.TooLarge {
		return false
	}
	freed := float64(a.Turnover) * (age + 2*g.refillTime()).Seconds()
	return a.Full || age < stale && freed < float64(rate)/10
}

// Admitted notes that a request was taken from slack.
func (g *Gauge) Admitted(now unit.Mono, r Request) { g.note(now, r) }

// Rejected notes a rejected request. Call it for every link of the path, with this link's verdict,
// the worst of them all, and when the caller was told to try again.
func (g *Gauge) Rejected(now unit.Mono, r Request, own, worst Verdict, retryAfter time.Duration) {
	if worst.Full() && !own.Full() {
		return // quota here would only lie idle
	}
	g.note(now, r)
	switch {
	case own == Tolled:
		g.news = g.news || now.Sub(g.advisedAt) > stale && !g.asking
		return
	case own == NoRoom || own == Short && g.advice.Toll > 0:
		if now < g.pleadAfter {
			return
		}
		g.pleadAfter = now.Add(min(4*g.RetryAfter(), stale))
	}
	// An answer that is late while requests are being lost cannot wait to be measured. Each time
	// the wait doubles, the edge asks for enough to last twice as long.
	if waited := now.Sub(g.askedAt); own == Short && g.asking && waited > max(g.lag(now), 2*g.refillTime()) && waited < stale {
		g.late, g.lateAt, g.news = waited, now, true
	}
	due := now.Add(retryAfter)
	if g.holds.add(hold{r, due, due.Add(g.grace(r.Rate))}) && own != Fits {
		const pipelined = 4 // beyond these, the next ask waits for an answer
		g.news = g.news || !g.asking || len(g.holds.list) <= pipelined
	}
}

// Missed notes a request that lacked slack and will not be repeated.
func (g *Gauge) Missed(now unit.Mono, r Request) {
	g.note(now, r)
	g.news = g.news || !g.asking
}

// Want asks for slack of the given amount, ahead of any edge's band, until it is next called.
// Less is of use if it is at least least.
func (g *Gauge) Want(amount, least unit.Kbps) {
	g.news = g.news || amount > g.told.Want || amount == 0 && g.told.Want > 0
	g.want, g.wantLeast = amount, min(least, amount)
}

// grace is how late a retry may be: long where little else happens on the link, so that holding costs little.
func (g *Gauge) grace(rate unit.Kbps) time.Duration {
	seconds := min(4*float64(rate)/float64(g.advice.Turnover+1), longestGrace.Seconds())
	return max(g.RetryAfter()/2, time.Duration(seconds*float64(time.Second)))
}

// Freed notes that rate went back into slack, by a release or an expiry.
func (g *Gauge) Freed(now unit.Mono, rate unit.Kbps) {
	g.start(now)
	g.freedSize += (float64(rate) - g.freedSize) / min(g.frees.count+1, remembered)
	g.frees.tick(now, g.refillTime())
}

// Advised takes the Advice of a line from the steward. Pass lines in order, dropping stale ones.
// refill is the time from an urgent report to its answer, or zero if that is not known.
func (g *Gauge) Advised(now unit.Mono, a Advice, refill time.Duration) {
	if a.TooLarge <= 0 {
		return // a leader that has yet to hear from this run
	}
	a.Low, a.Turnover, a.Toll = sane(a.Low), sane(a.Turnover), sane(a.Toll)
	a.Keep = max(sane(a.Keep), a.Low)
	a.High = max(sane(a.High), a.Keep)
	if g.advice.Toll == 0 {
		g.owed = -mostCredit / 2 // so a passing toll turns nobody away
	}
	g.advice, g.advisedAt, g.asking = a, now, false
	// What an edge hands back while cut off is lost to it. So without a fresh answer it risks only
	// a few returns, and only if it frees so much that asking first would add many messages.
	g.mayReturn = min(4*(a.High-a.Keep+g.told.Sizes.Large), 10*g.told.Freed)
	if refill > 0 {
		g.refill = likelyRefill(refill)
	}
}

// Review says what to do, given the link's figures. slack is quota less used.
func (g *Gauge) Review(now unit.Mono, used, slack unit.Kbps) Move {
	m := Move{Next: g.holds.expire(now)}
	a, spare, unreported := &g.advice, slack-g.holds.total-g.want, used-g.toldUsed
	if a.TooLarge > 0 && spare > a.High || a.Trim && spare > a.Keep {
		if back := spare - a.Keep; now.Sub(g.advisedAt) < g.refillTime() || back <= g.mayReturn {
			m.Return, m.Send = back, Quiet
			g.mayReturn = max(g.mayReturn-back, 0)
		} else if !g.asking {
			g.news = true
		} else if -unreported > spare/4*3 {
			m.Send = Quiet // much more has been freed since it asked, which may end a toll
		}
	}
	a.Trim = false

	if g.told.Need > 0 && g.holds.total == 0 && unreported > a.High+g.told.Sizes.Mean/2 {
		m.Send = Quiet // a retry has taken what the steward still thinks is free
	}
	// A steward that knows slack to be low sends more as soon as it can, so an edge asks again
	// only when it has used more: any more after an answer, or half of what it had before one.
	if g.news || spare < a.Low && unreported > 0 && (!g.asking || unreported >= spare) {
		m.Send, g.news = Urgent, false
		if !g.asking {
			g.asking, g.askedAt = true, now
		}
	}
	return m
}

// Signal is what to put in the link's line. Call it whenever a line is sent, for any reason,
// with the use that the line carries.
func (g *Gauge) Signal(now unit.Mono, used unit.Kbps) Signal {
	g.start(now)
	refill := g.refillTime()
	g.toldUsed, g.told = used, Signal{
		Requests:  perThousandSeconds(g.requests.perSecond(now, refill)),
		Freed:     kbps(g.frees.perSecond(now, refill) * g.freedSize),
		Refill:    micros(g.lag(now)),
		Sizes:     g.sizes.summary(),
		Need:      g.holds.total,
		Least:     g.holds.least(),
		Want:      g.want,
		WantLeast: g.wantLeast,
	}
	return g.told
}

// Asking reports whether the gauge is waiting for the answer to an urgent line.
func (g *Gauge) Asking() bool { return g.asking }

// Full reports whether the link is full, as far as this edge knows.
func (g *Gauge) Full() bool { return g.advice.Full }

// RetryAfter is when a request that has just been refused here is worth repeating.
// Answer with the longest over the links that refused.
func (g *Gauge) RetryAfter() time.Duration {
	return retryAfter(g.refillTime(), refillOf(g.advice.Trip))
}

func (g *Gauge) refillTime() time.Duration {
	if g.refill == 0 {
		return firstRefill
	}
	return g.refill
}

// lag is the time that slack must last.
func (g *Gauge) lag(now unit.Mono) time.Duration {
	if now.Sub(g.lateAt) < stale {
		return max(2*g.late, g.refillTime())
	}
	return g.refillTime()
}

// note counts a request as demand, unless it is a retry.
func (g *Gauge) note(now unit.Mono, r Request) {
	if g.holds.total > 0 && g.holds.claim(now, r) {
		return
	}
	g.start(now)
	g.requests.tick(now, g.refillTime())
	g.sizes.add(r.Rate)
}

func (g *Gauge) start(now unit.Mono) {
	if !g.started {
		g.started = true
		g.requests.start(now)
		g.frees.start(now)
	}
}
