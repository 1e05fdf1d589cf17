package policy

import (
	"math"
	"time"

	"headroom/internal/core/unit"
)

// edgeState is what an Allocator knows of one edge that shares its link.
type edgeState struct {
	node        unit.NodeID
	index       int32 // in Allocator.edges
	live        bool  // it has been heard, and has not gone silent since
	quota, used unit.Kbps
	signal      Signal
	heardAt     unit.Mono
	bounds      Bounds
	region      *region // nil unless its bounds name one

	unheard      unit.Kbps // its quota, while it is awaited
	awaitedUntil unit.Mono

	appraised    bool // the curve is for this signal
	demand       demand
	curve        curve
	floor, limit unit.Kbps // with which the curve was made
	scale        float64   // its reported rate was multiplied by this, besides the fade
	fade         float64   // the share of its reported rate that is still believed
	boost        boost
	retain       time.Duration // for which it keeps what a release has freed

	need      unit.Kbps // what is being fetched or held for its retries and its want
	wanted    unit.Kbps // the part of that which is for its want
	unrenewed unit.Kbps // the part of Bounds.Unrenewed that its want leaves out
	boosted   unit.Kbps // its boost, while that lasts
	refused   bool      // its retries do not fit

	hinted  unit.Kbps // what is being fetched or held for its hints
	hintCut HintCut   // which of them that is for

	waiting      bool // it lacks the slack for a retry that would fit
	waitingSince unit.Mono

	told     Advice
	spread   unit.Kbps // the part of that which counts against its region
	recalled bool      // it has been recalled, and has not answered yet
	polled   bool      // the same for an audit
	queued   bool
	answer   bool // it is owed an Order
	ordered  bool // it has an Order among those being made
	order    int  // the index of that Order
}

func (s *edgeState) slack() unit.Kbps { return s.quota - s.used }

// lacks is how much more slack its retries are waiting for. It is negative if they have enough.
func (s *edgeState) lacks() unit.Kbps { return s.need - s.slack() }

// lacksForHints is that for its hints too.
func (s *edgeState) lacksForHints() unit.Kbps { return s.lacks() + s.hinted }

// spare is the slack that its band is about.
func (s *edgeState) spare() unit.Kbps { return s.slack() - s.need - s.hinted - s.boosted }

func (s *edgeState) idle(now unit.Mono) time.Duration {
	return now.Sub(s.heardAt) + s.signal.Idle.duration()
}

// appraise rebuilds the curve. An edge that has seen few requests is taken to get the sizes
// that others get on this link.
func (s *edgeState) appraise(all *traffic, l *linkState) {
	z, common := s.signal.Sizes, &all.common
	if z.Samples < fewSamples && common.Samples > z.Samples {
		z.Mean = common.Mean
	}
	if z.Samples < remembered {
		z.Large = max(z.Large, common.Large)
	}
	every := float64(z.PeakEvery)
	if common.Peak > z.Peak {
		z.Peak, every = common.Peak, float64(common.PeakEvery)+float64(z.Samples)
	}
	size := func(k unit.Kbps) float64 { return float64(max(min(k, l.capacity), 1)) }
	// Near the promised fill, every admit helps the link past it, where no reject is false.
	short := l.shortOfPromise()
	s.scale = all.bias.scale()
	s.demand = demand{
		requests:  s.claimed() * s.scale,
		freed:     float64(sane(s.signal.Freed)) * s.fade,
		refill:    likelyRefill(s.signal.Refill.duration()).Seconds(),
		mean:      size(z.Mean),
		large:     size(z.Large),
		peak:      max(size(z.Peak), size(z.Large)),
		peakShare: 1 / max(every, 20),
		followed:  all.clumps.followed(),
		goesOn:    all.clumps.goesOn() * clumpTakes,
		weight:    1 - short*(1-contestedWeight)*min(float64(s.signal.Contested)/100, 1),
		thrift:    short * thrift,
		low:       size(kbps(math.Ceil(all.lows.rate))),
		lowShare:  all.lows.share(),
	}
	s.appraised, s.floor, s.limit = true, l.floor, l.limit(&s.demand)
	s.curve.draw(&s.demand, &all.census, s.floor, s.limit)
}

// claimed is the requests a second that it has reported and that are still believed.
func (s *edgeState) claimed() float64 { return float64(max(s.signal.Requests, 1)) / 1000 * s.fade }

// outdated reports whether it was appraised without sizes that it would now borrow, or to another floor, limit or scale.
func (s *edgeState) outdated(all *traffic, l *linkState) bool {
	moved := func(now, was float64) bool { return differs(now, was, redrawAt) }
	borrows := s.signal.Sizes.Samples < remembered && s.demand.large < float64(all.common.Large)
	if borrows || s.demand.peak < float64(all.common.Peak) {
		return true
	}
	if math.Abs(all.lows.share()-s.demand.lowShare) > redrawAt-1 {
		return true
	}
	return moved(float64(l.limit(&s.demand)), float64(s.limit)) || moved(float64(l.floor), float64(s.floor)) || moved(all.bias.scale(), s.scale)
}

// misled reports whether what it was last told would make it give callers the wrong answer.
func (s *edgeState) misled(now Advice) bool {
	was := &s.told
	if was.Hints.Class > now.Hints.Class || was.Hints.Class == now.Hints.Class && was.Hints.Part < now.Hints.Part {
		return s.hinted > 0 || s.misledOfLink(now) // It would hand back what is now meant for its hints.
	}
	return s.misledOfLink(now)
}

func (s *edgeState) misledOfLink(now Advice) bool {
	was := &s.told
	return was.Full && !now.Full || was.Rationed && !now.Rationed || was.Shed > 0 && now.Shed == 0 || s.signal.Least > 0 && was.Refused != now.Refused
}

// faded is how much of its reported rate to believe after its silence. An edge never reports
// that it has gone quiet, but one that is as busy as it said soon leaves its band.
func (s *edgeState) faded(now unit.Mono) float64 {
	steps := float64(s.told.High-s.told.Low) / (s.demand.mean + s.demand.large)
	patience := float64(min(s.signal.Sizes.Samples, remembered)) + 1 + steps*steps
	expected := float64(s.signal.Requests) / 1000 * now.Sub(s.heardAt).Seconds()
	return 1 / (1 + expected/patience)
}

// sums are totals over a link's edges.
type sums struct {
	market     market
	taken      unit.Kbps // used by those who answer, and all the quota of those who do not
	unheard    unit.Kbps // the part of that which is the quota of those who are awaited
	needs      unit.Kbps
	wants      unit.Kbps
	hints      hintTally
	unsaid     unit.Kbps
	unanswered unit.Kbps // the part of that which an audit has asked about
	boosts     unit.Kbps
	untrusted  unit.Kbps // used by edges that would break at a power loss
	unrenewed  unit.Kbps
	comfort    unit.Kbps
	cushions   unit.Kbps
	asked      unit.Kbps // in a second
	turnover   unit.Kbps // freed in a second
	claimed    float64   // requests a second
	live       int
}

// count adds an edge, or with a sign of -1 takes it out.
func (t *sums) count(s *edgeState, sign unit.Kbps) {
	t.taken += sign * s.used
	t.unheard += sign * s.unheard
	if s.live {
		t.live += int(sign)
		t.countUnsaid(s, sign)
		t.claimed = max(t.claimed+float64(sign)*s.claimed(), 0)
		t.needs += sign * s.need
		if !s.signal.Trusted {
			t.untrusted += sign * s.used
		}
		t.wants += sign * s.wanted
		t.hints.count(s, sign)
		t.boosts += sign * s.boosted
		t.unrenewed += sign * s.unrenewed
		t.cushions += sign * s.bounds.Cushion
		t.comfort += sign * s.comfort()
		t.asked += sign * kbps(s.demand.requests*s.demand.mean)
		t.turnover += sign * kbps(s.demand.freed)
		t.market.add(&s.curve, sign)
		s.region.add(s, sign)
	}
}
