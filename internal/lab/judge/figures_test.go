package judge

import (
	"math"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/record"
)

func near[T ~float64](got T, want float64) bool { return math.Abs(float64(got)-want) <= 0.01*want }

func TestFalseRejects(t *testing.T) {
	for _, c := range []struct {
		name                 string
		whole, settled, thin int64
		tell                 func(*story)
	}{
		{"just under 95%", 1, 1, 0, func(s *story) { s.admit(sec, fromB, 949); s.reject(2*sec, fromA, 5) }},
		{"at 95%", 0, 0, 0, func(s *story) { s.admit(sec, fromB, 950); s.reject(2*sec, fromA, 5) }},
		{"just room", 1, 1, 0, func(s *story) { s.admit(sec, fromB, 500); s.reject(2*sec, fromA, 500) }},
		{"no room", 0, 0, 0, func(s *story) { s.admit(sec, fromB, 500); s.reject(2*sec, fromA, 501) }},
		{"once a release is sent", 1, 1, 0, func(s *story) { s.release(s.admit(sec, fromB, 990), 2*sec); s.reject(2*sec, fromA, 5) }},
		{"on a thin link", 1, 1, 1, func(s *story) { s.reject(sec, thinFromB, 5) }},
		{"while placing", 0, 0, 0, func(s *story) { s.reject(-sec, fromA, 5) }},
		{"silence from a healthy edge", 1, 1, 0, func(s *story) { s.ask(sec, fromA, 5, record.Reply{}) }},
		{"an error from a cut-off edge", 1, 0, 0, func(s *story) {
			s.event(sec, record.Cut, 0)
			s.ask(9*sec, fromA, 5, record.Reply{Outcome: call.Overloaded})
		}},
		{"silence from a killed edge", 0, 0, 0, func(s *story) { s.event(sec, record.Kill, 0); s.ask(2*sec, fromA, 5, record.Reply{}) }},
		{"silence long before a kill", 1, 1, 0, func(s *story) {
			s.event(9*sec, record.Kill, 0)
			s.at(s.ask(sec, fromA, 5, record.Reply{})).Answered = 9 * sec
		}},
		{"silence long after a restart", 1, 0, 0, func(s *story) {
			s.event(sec, record.Kill, 0)
			s.event(2*sec, record.Restart, 0)
			s.ask(2500*ms, fromA, 5, record.Reply{})
			s.ask(3500*ms, fromA, 5, record.Reply{})
		}},
		{"around a shift", 3, 2, 0, func(s *story) {
			s.event(5*sec, record.Shift)
			s.reject(4999*ms, fromA, 5)
			s.reject(7*sec, fromA, 5)
			s.reject(7001*ms, fromA, 5)
		}},
		{"under a fence", 1, 0, 0, func(s *story) { s.wipeA(); s.reject(19*sec, fromB, 5) }},
		{"after the fence is ended", 1, 1, 0, func(s *story) { s.wipeA(); s.event(14*sec, record.Unfence, 0); s.reject(19*sec, fromB, 5) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			got := s.judge().FalseRejects
			if got.Whole.All.N != c.whole || got.Settled.All.N != c.settled || got.Whole.Thin.N != c.thin || got.Whole.NotThin.N != c.whole-c.thin {
				t.Errorf("got %+v, settled %+v; want %d, %d settled, %d thin", got.Whole, got.Settled, c.whole, c.settled, c.thin)
			}
		})
	}
}

func TestDiagnosis(t *testing.T) {
	s := newStory()
	s.HotEdge = "a"
	s.event(5*sec, record.Shift)
	s.admit(5*sec, fromA, 800)
	for _, at := range []time.Duration{5100 * ms, 5400 * ms, 6200 * ms, 12 * sec} {
		s.reject(at, fromA, 5)
	}
	r := s.at(s.reject(8*sec, thinFromB, 5))
	r.Send(8020 * ms)
	r.Answer(8021*ms, record.Reply{Outcome: call.OK, Expires: 69 * sec})

	res := s.judge()
	f := res.FalseRejects
	if want := (WorstSecond{"a", 5, Ratio{2, 3}}); f.WorstSecond != want {
		t.Errorf("worst second: got %+v, want %+v", f.WorstSecond, want)
	}
	if f.HotEdge != (Ratio{4, 6}) || f.SettledTime != 18 {
		t.Errorf("hot edge %+v, settled for %v s", f.HotEdge, f.SettledTime)
	}
	if top := f.TopLinks[0]; top.Link != "core" || top.Count != 4 || top.Settled != 1 || top.Sharers != 2 || !near(top.MeanFill, 0.8) {
		t.Errorf("top link: %+v", top)
	}
	if e := res.Events[0]; e.FalseRejects != 5 || !e.Settled || !near(e.Settle, 1.2) {
		t.Errorf("event: %+v", e)
	}
	if got := res.Retries; got.OfFalse != (Ratio{1, 5}) || got.OfThin != (Ratio{1, 1}) {
		t.Errorf("retries: %+v", got)
	}
}

func TestLatencyCountsFromWhenDue(t *testing.T) {
	s := newStory()
	late := s.at(s.admit(sec, fromB, 5))
	late.Sent, late.Answered = sec+40*ms, sec+41*ms
	s.event(5*sec, record.Pause, 0)
	s.event(9*sec, record.Resume, 0)
	s.at(s.admit(6*sec, fromA, 5)).Answered = 9 * sec

	got := s.judge().Latency
	if got.Fleet.Count != 3 || got.WorstEdge != "b" || !near(got.Worst.P99, 41) || !near(got.Fleet.P50, 1) || !near(got.SendDelay.Max, 40) {
		t.Errorf("got %+v", got)
	}
}

func TestIdealBrokerShowsAnUnusedLastTwentieth(t *testing.T) {
	s := newStory()
	s.Focus, s.HotEdge = "core", "a"
	s.admit(10*sec, fromB, 950)
	s.reject(10*sec+ms, fromA, 50)
	s.reject(11*sec, fromA, 50)

	res := s.judge()
	id := res.Ideal
	if res.FalseRejects.Whole.All.N != 0 || id.Rejects != (Ratio{1, 5}) || id.ActualRejects != (Ratio{2, 5}) || !near(id.Carried, 0.95) {
		t.Errorf("got %+v", id)
	}
	if id.WorstOddsEdge != "a" || !near(id.WorstOddsGap, 1.0/3) || id.Past95 != 1 || id.ActualPast95 != 0 {
		t.Errorf("got %+v", id)
	}
	if got := res.Timeline[10]; got.Hot != (Ratio{0, 50}) || got.IdealHot != (Ratio{50, 50}) || got.Others != (Ratio{950, 950}) {
		t.Errorf("second 10: %+v", got)
	}
	if before, after := res.Focus.Fill[99], res.Focus.Fill[101]; before.Live != 0 || after.Live != 0.95 || after.Ideal != 1 {
		t.Errorf("fill went from %+v to %+v", before, after)
	}
}

func TestFocusIsWhereDemandGrows(t *testing.T) {
	s := newStory()
	s.admit(19*sec, fromA, 900)
	if f := s.judge().Focus; f.Link != "core" || f.HotEdge != "a" {
		t.Errorf("got %s and %s", f.Link, f.HotEdge)
	}
}

func TestCountersSurviveARestart(t *testing.T) {
	s := newStory()
	sample := func(at time.Duration, n uint64) record.Sample {
		sample := record.Sample{At: at, CPU: time.Duration(n) * 100 * ms}
		sample.Messages[0] = n
		return sample
	}
	s.Samples = []record.Sample{sample(-10*sec, 100), sample(10*sec, 120), sample(20*sec, 30)}
	if c := s.judge().Counters; c.PerRequest["rebalance"] != 20 || c.Rates[0]["rebalance"] != 1 || c.Rates[19]["rebalance"] != 3 || !near(c.Busiest.Cores, 0.2) {
		t.Errorf("got %+v", c)
	}
}
