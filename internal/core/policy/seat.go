package policy

import (
	"time"

	"headroom/internal/core/unit"
)

// seat is what a Dealer knows of one sharer.
type seat struct {
	node        unit.NodeID
	live        bool
	quota, used unit.Kbps
	signal      Signal
	heardAt     unit.Mono

	demand demand
	ladder ladder
	fade   float64   // the share of its reported pace that is still believed
	need   unit.Kbps // what is being fetched or held for its retries

	told     Advice
	recalled bool // and has not answered yet
	excess   unit.Kbps
	queued   bool
	answer   bool // it is owed an Order
	order    int  // one more than its index among this Deal's orders
}

func (s *seat) slack() unit.Kbps { return s.quota - s.used }

// spare is the slack that no retry is waiting for; it is negative if one is waiting for more.
func (s *seat) spare() unit.Kbps { return s.slack() - s.need }

// appraise rebuilds the ladder. An edge that has seen few requests is taken to get the sizes
// that others get on this link.
func (s *seat) appraise(common Sizes) {
	z := s.signal.Sizes
	if z.Samples < stretch && common.Samples > z.Samples {
		z.Mean, z.Usual = common.Mean, common.Usual
	}
	if z.Samples < remembered {
		z.Large = max(z.Large, common.Large)
	}
	if common.Peak > z.Peak {
		z.Peak, z.PeakEvery = common.Peak, max(common.PeakEvery, 1)+min(z.Samples, era)
	}
	d := demand{
		requests: float64(max(s.signal.Requests, 1)) / 1000 * s.fade,
		freed:    float64(sane(s.signal.Freed)) * s.fade,
		refill:   refillOf(s.signal.Refill).Seconds(),
		mean:     float64(max(sane(z.Mean), 1)),
		usual:    float64(max(sane(z.Usual), 1)),
	}
	d.peakShare = min(1/float64(z.PeakEvery), 0.05)
	d.large = max(float64(sane(z.Large)), d.usual)
	d.peak = max(float64(sane(z.Peak)), d.large)
	s.demand, s.ladder = d, newLadder(d)
}

// faded is how much of its reported pace to believe after its silence. An edge never reports
// that it has gone quiet, but one that is as busy as it said soon leaves its band.
func (s *seat) faded(now unit.Mono) float64 {
	steps := float64(s.told.High-s.told.Low) / (s.demand.mean + s.demand.large)
	patience := float64(min(s.signal.Sizes.Samples, remembered)) + 1 + steps*steps
	expected := float64(s.signal.Requests) / 1000 * now.Sub(s.heardAt).Seconds()
	return 1 / (1 + expected/patience)
}

// comfort is the slack with which it would seldom run short, or speak, on a full link.
func (s *seat) comfort() unit.Kbps {
	d := &s.demand
	return unit.Kbps(min(K.Comfort*d.large+d.requests*d.mean*d.refill*2, d.requests*d.mean*K.TollT, float64(most)))
}

// turnover is the bandwidth it frees in a second.
func (s *seat) turnover() unit.Kbps {
	return unit.Kbps(s.demand.freed)
}

// asked is the bandwidth it is asked for in a second.
func (s *seat) asked() unit.Kbps {
	return unit.Kbps(min(s.demand.requests*s.demand.mean, float64(most)))
}

// needEnds is when the edge will have stopped waiting for a retry.
func (s *seat) needEnds(trip time.Duration) unit.Mono {
	return s.heardAt.Add(8*trip + time.Duration(K.Grace+20)*time.Millisecond)
}
