package policy

import (
	"headroom/internal/core/unit"
)

// seat is what a Dealer knows of one sharer.
type seat struct {
	node        unit.NodeID
	live        bool
	quota, used unit.Kbps
	signal      Signal
	heardAt     unit.Mono

	sizes  tally
	demand demand
	ladder ladder
	limit  unit.Kbps // at which the ladder was cut
	fade   float64   // the share of its reported pace that is still believed
	need   unit.Kbps // what is being fetched or held for its retries

	told     Advice
	recalled bool // and has not answered yet
	queued   bool
	answer   bool // it is owed an Order
	order    int  // one more than its index among this Deal's orders
}

func (s *seat) slack() unit.Kbps { return s.quota - s.used }

// spare is the slack that no retry is waiting for; it is negative if one is waiting for more.
func (s *seat) spare() unit.Kbps { return s.slack() - s.need }

// appraise rebuilds the ladder. An edge that has seen few requests is taken to get the sizes
// that others get on this link.
func (s *seat) appraise(common Sizes, all *census, t *terms) {
	z := s.signal.Sizes
	if z.Samples < stretch && common.Samples > z.Samples {
		z.Mean = common.Mean
	}
	if z.Samples < remembered {
		z.Large = max(z.Large, common.Large)
	}
	if common.Peak > z.Peak {
		z.Peak, z.PeakEvery = common.Peak, common.PeakEvery+min(z.Samples, era)
	}
	size := func(k unit.Kbps) float64 { return float64(max(min(k, t.capacity), 1)) }
	d := demand{
		requests:  float64(max(s.signal.Requests, 1)) / 1000 * s.fade,
		freed:     float64(sane(s.signal.Freed)) * s.fade,
		refill:    refillOf(s.signal.Refill).Seconds(),
		mean:      size(z.Mean),
		large:     size(z.Large),
		peakShare: 1 / float64(max(z.PeakEvery, 20)),
	}
	d.peak = max(size(z.Peak), d.large)
	s.limit = t.limit(&d)
	steps := all.steps(make([]step, 0, mostSteps), &s.sizes, z.Samples, &d)
	s.demand, s.ladder = d, newLadder(d, steps, s.limit)
}

// outdated reports whether it was appraised without sizes that it would now borrow, or to another limit.
func (s *seat) outdated(common Sizes, t *terms) bool {
	limit := t.limit(&s.demand)
	return limit > s.limit*5/4 || limit < s.limit*4/5 || s.demand.peak < float64(common.Peak) ||
		s.signal.Sizes.Samples < remembered && s.demand.large < float64(common.Large)
}

// misled reports whether what it was last told would make it give callers the wrong answer.
func (s *seat) misled(now Advice) bool {
	was, least := &s.told, s.signal.Least
	return was.Full && !now.Full || was.Toll > 0 && now.Toll == 0 || least >= now.TooLarge && least < was.TooLarge
}

// faded is how much of its reported pace to believe after its silence. An edge never reports
// that it has gone quiet, but one that is as busy as it said soon leaves its band.
func (s *seat) faded(now unit.Mono) float64 {
	steps := float64(s.told.High-s.told.Low) / (s.demand.mean + s.demand.large)
	patience := float64(min(s.signal.Sizes.Samples, remembered)) + 1 + steps*steps
	expected := float64(s.signal.Requests) / 1000 * now.Sub(s.heardAt).Seconds()
	return 1 / (1 + expected/patience)
}

// comfortRequests is how many large requests an edge should have in hand on a full link. More
// would save messages and leave more of the link unused.
const comfortRequests = 1.5

// comfort is the slack with which it would seldom run short, or speak, on a full link.
func (s *seat) comfort() unit.Kbps {
	if s.signal.Sizes.Samples == 0 {
		return 0
	}
	d := &s.demand
	asked := d.requests * d.mean
	return kbps(min(comfortRequests*d.large+2*asked*d.refill, asked))
}

// sums are totals over a link's seats.
type sums struct {
	market   market
	taken    unit.Kbps // used by those who answer, and all the quota of those who do not
	needs    unit.Kbps
	comfort  unit.Kbps
	asked    unit.Kbps // in a second
	turnover unit.Kbps // freed in a second
	live     int
}

// count adds a seat, or with a sign of -1 takes it out.
func (t *sums) count(s *seat, sign unit.Kbps) {
	t.taken += sign * s.used
	if s.live {
		t.live += int(sign)
		t.needs += sign * s.need
		t.comfort += sign * s.comfort()
		t.asked += sign * kbps(s.demand.requests*s.demand.mean)
		t.turnover += sign * kbps(s.demand.freed)
		t.market.add(&s.ladder, sign)
	}
}
