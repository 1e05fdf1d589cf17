package policy

import (
	"math"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// stale is the age at which advice on how full a link is must be confirmed.
const stale = time.Second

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

	advice    Advice
	advisedAt unit.Mono
	owed      float64 // rejections that the toll has called for and not yet had

	holds []hold // oldest first
	need  unit.Kbps
	news  bool // the steward should hear from this edge at once

	toldUsed             unit.Kbps // the last Signal's figures
	toldRequests         float64
	spurned              bool
	toldFreed, toldLarge unit.Kbps
	mayReturn            unit.Kbps
	asking               bool
	askedAt              unit.Mono
	pleadAfter           unit.Mono
}

// hold is slack set aside for the retry of a rejected request.
type hold struct {
	Request
	due, until unit.Mono
}

// mostHolds bounds the memory and time spent on a flood of rejections.
const mostHolds = 64

// Decide says whether a request may take rate from slack. Call it once for each request and link.
func (g *Gauge) Decide(now unit.Mono, r Request, slack unit.Kbps) Verdict {
	a := &g.advice
	rate := r.Rate
	if g.need > 0 && !a.Full && !g.spurned && g.awaited(now, r) < 0 {
		tight := a.TooLarge < g.need+rate+unit.Kbps(K.GuardT*float64(g.toldLarge))
		for _, h := range g.holds {
			if tight || h.due.Sub(now).Seconds() < K.Guard*g.refillTime().Seconds() {
				slack -= h.Rate
			}
		}
	}
	// A steward that does not answer cannot end its toll, so the toll lapses.
	if a.Toll > 0 && !g.unanswered(now) {
		// Carrying the remainder from request to request gives the odds without drawing lots.
		g.owed += 1 - math.Exp(-float64(rate)/float64(a.Toll))
		if g.owed <= 0.5 && rate <= slack {
			return Fits
		}
		if g.owed = max(g.owed-1, -K.Credit); g.owed > -K.Behind || now < g.pleadAfter {
			return Tolled
		}
	}
	switch {
	case rate <= slack:
		return Fits
	case g.noRoom(now, rate):
		return NoRoom
	}
	return Short
}

// noRoom reports whether it is safe to say that a request would not fit even if quota were fetched.
func (g *Gauge) noRoom(now unit.Mono, rate unit.Kbps) bool {
	a, age := &g.advice, now.Sub(g.advisedAt)
	if a.TooLarge == 0 || rate < a.TooLarge {
		return false
	}
	freed := float64(a.Turnover) * (age + 2*g.refillTime()).Seconds()
	return a.Full || age < stale && freed < K.Sure*float64(rate)
}

func (g *Gauge) unanswered(now unit.Mono) bool {
	return g.asking && now.Sub(g.askedAt) > g.RetryAfter()
}

// Admitted notes that rate was taken from slack.
func (g *Gauge) Admitted(now unit.Mono, r Request) { g.note(now, r) }

// awaited finds the hold that a request seems to be the retry for, or gives -1.
func (g *Gauge) awaited(now unit.Mono, r Request) int {
	if i := slices.IndexFunc(g.holds, func(h hold) bool { return h.ID == r.ID }); i >= 0 {
		return i
	}
	// Some callers make up a new id for every try.
	return slices.IndexFunc(g.holds, func(h hold) bool { return h.Rate == r.Rate && now >= h.due })
}

// Rejected notes a rejected request; call it for every link of the path, with this link's verdict
// and the worst of them all.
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
		g.pleadAfter = now.Add(time.Duration(K.Plead) * g.RetryAfter())
	}
	if len(g.holds) < mostHolds {
		due := now.Add(retryAfter)
		g.holds = append(g.holds, hold{r, due, due.Add(g.grace(r.Rate))})
		g.need += r.Rate
		g.news = g.news || own != Fits && (!g.asking || len(g.holds) <= 4)
	}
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
		return // a new leader, or one that has yet to hear from this run
	}
	a.Low, a.Turnover, a.Toll = sane(a.Low), sane(a.Turnover), sane(a.Toll)
	a.Keep = max(sane(a.Keep), a.Low)
	a.High = max(sane(a.High), a.Keep)
	g.advice, g.advisedAt, g.asking = a, now, false
	g.mayReturn = min(unit.Kbps(K.May)*(a.High-a.Keep+g.toldLarge), unit.Kbps(K.MayT)*g.toldFreed)
	if refill > 0 {
		g.refill = min(max(refill, shortestRefill), longestRefill)
	}
}

// Review says what to do, given the link's figures. slack is quota less used.
func (g *Gauge) Review(now unit.Mono, used, slack unit.Kbps) Move {
	m := Move{Next: unit.Never}
	if len(g.holds) > 0 {
		before := len(g.holds)
		g.holds, g.need = slices.DeleteFunc(g.holds, func(h hold) bool { return h.until <= now }), 0
		g.spurned = g.spurned || len(g.holds) < before
		for _, h := range g.holds {
			m.Next, g.need = min(m.Next, h.until), g.need+h.Rate
		}
	}
	a, spare := &g.advice, slack-g.need
	if a.TooLarge > 0 && spare > a.High || a.Trim && spare > a.Keep {
		// What an edge hands back while cut off is lost to it, so it risks little without an answer.
		if back := spare - a.Keep; now.Sub(g.advisedAt) < g.refillTime() || back <= g.mayReturn {
			m.Return, m.Send = back, Quiet
			g.mayReturn = max(g.mayReturn-back, 0)
		} else {
			g.news = g.news || !g.asking
		}
	}
	a.Trim = false
	if g.news || g.runningLow(used, spare) || g.surging(now, spare) {
		m.Send = Urgent
		if !g.asking {
			g.asking, g.askedAt = true, now
		}
		g.news = false
	}
	return m
}

// runningLow reports whether slack is below the band and the steward does not know. A steward
// that does know sends more as soon as it can, so there is no call to ask twice.
func (g *Gauge) runningLow(used, spare unit.Kbps) bool {
	unreported := used - g.toldUsed
	return spare < g.advice.Low && unreported > 0 && (!g.asking || float64(unreported) >= K.Pipe*float64(spare))
}

// surging reports whether demand has outgrown what the band was made for.
func (g *Gauge) surging(now unit.Mono, spare unit.Kbps) bool {
	if g.requests.last != now || g.requests.count < stretch {
		return false
	}
	rate := g.requests.perSecond(now, g.refillTime())
	soon := (2 + 4*rate*g.refillTime().Seconds()) * float64(max(g.toldLarge, g.sizes.latest()))
	return rate > 2.5*g.toldRequests && (float64(spare) < soon || g.advice.Full)
}

// Signal is what to put in the link's line. Call it whenever a line is sent, for any reason,
// with the figures that the line carries, so after any return.
func (g *Gauge) Signal(now unit.Mono, used, _ unit.Kbps) Signal {
	g.start(now)
	refill := g.refillTime()
	g.toldUsed, g.toldRequests = used, g.requests.perSecond(now, refill)
	s := Signal{
		Requests: perThousandSeconds(g.toldRequests),
		Freed:    unit.Kbps(min(g.frees.perSecond(now, refill)*g.freedSize, float64(most))),
		Refill:   micros(refill),
		Sizes:    g.sizes.summary(),
		Need:     g.need,
		Least:    g.need,
	}
	g.toldFreed, g.toldLarge = s.Freed, s.Sizes.Large
	for _, h := range g.holds {
		s.Least = min(s.Least, h.Rate)
	}
	return s
}

// Full reports whether the link is full, as far as this edge knows.
func (g *Gauge) Full() bool { return g.advice.Full }

// RetryAfter is when a request that has just been refused here is worth repeating: after an ask,
// a recall from other edges and a grant. Answer with the longest over the links that refused.
func (g *Gauge) RetryAfter() time.Duration {
	return 2*g.refillTime() + 2*max(g.refillTime(), refillOf(g.advice.Trip)) + 10*time.Millisecond
}

// grace is how long after RetryAfter a retry is still expected: long where holding costs little,
// because little else happens on the link.
func (g *Gauge) grace(rate unit.Kbps) time.Duration {
	turned := min(4*float64(rate)/float64(g.advice.Turnover+1), K.Grace/1000)
	return max(g.RetryAfter()/2, time.Duration(turned*float64(time.Second)))
}

func (g *Gauge) refillTime() time.Duration {
	if g.refill == 0 {
		return firstRefill
	}
	return g.refill
}

func (g *Gauge) note(now unit.Mono, r Request) {
	if i := g.awaited(now, r); i >= 0 {
		g.need -= g.holds[i].Rate
		g.holds, g.spurned = slices.Delete(g.holds, i, i+1), false
		return // it was counted the first time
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
