package judge

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
	"headroom/internal/lab/workload"
)

// with gives a request terms.
func (s *story) with(i int, terms workload.Terms) int {
	s.at(i).Terms = s.Terms.Add(terms)
	return i
}

var news = workload.Terms{Group: "news"}

// addClasses limits television, which is the last class, to 800 kbps of the core.
func (s *story) addClasses() {
	s.Network.Classes = []string{"call", "tv"}
	s.Network.Links[core].UpTo = []unit.Kbps{1000, 800}
}

// cutCore protects a's path by a link of 500 kbps, and takes the core down at 5 s.
func (s *story) cutCore() {
	s.Network.Links = append(s.Network.Links, record.Link{Name: "ring", Capacity: 500})
	s.Network.Paths[fromA].Protect = []unit.LinkID{upA, thinLink + 1}
	s.Events = append(s.Events, record.Event{At: 5 * sec, Action: record.LinkDown, Target: "core"})
}

func (s *story) move(i int, at time.Duration) int {
	s.Moves = append(s.Moves, record.Move{Stated: at, Heard: at + ms, Request: uint32(i), Protected: true})
	return i
}

func (s *story) strand(i int, at time.Duration) int {
	s.Moves = append(s.Moves, record.Move{Stated: at, Heard: at + ms, Request: uint32(i), Stranded: true})
	return i
}

// follow says that a's events were read, and were those of its requests so far.
func (s *story) follow() {
	s.Parts[0].Followed = []unit.NodeID{0}
	for i := range s.Requests {
		if r := s.at(i); r.ReleaseAcked != record.Never {
			r.Notes |= record.HeardAdmitted | record.HeardEnded
		} else if r.Admitted != record.Never {
			r.Notes |= record.HeardAdmitted
		}
	}
}

func TestViolationsOfFeatures(t *testing.T) {
	checkVerdicts(t, []verdictCase{
		{"a group counts once", pass, func(s *story) {
			s.with(s.admit(sec, fromA, 600), news)
			s.with(s.admit(2*sec, fromA, 900), news)
		}},
		{"but once for each edge", Overbooked, func(s *story) {
			s.with(s.admit(sec, fromA, 600), news)
			s.with(s.admit(2*sec, fromB, 600), news)
		}},
		{"and until its last member ends", Overbooked, func(s *story) {
			s.with(s.release(s.admit(sec, fromA, 600), 3*sec), news)
			s.with(s.admit(2*sec, fromA, 600), news)
			s.admit(4*sec, fromB, 600)
		}},
		{"a call above television's limit", pass, func(s *story) {
			s.addClasses()
			s.admit(sec, fromA, 800)
			s.with(s.admit(2*sec, fromB, 200), workload.Terms{Class: "call"})
		}},
		{"television above it", OverLimit, func(s *story) { s.addClasses(); s.admit(sec, fromA, 801) }},
		{"a lesser option fits", pass, func(s *story) {
			s.admit(sec, fromA, 600)
			s.at(s.with(s.admit(2*sec, fromB, 600), workload.Terms{Fallbacks: []workload.Fallback{{Rate: 400}}})).Option = 1
		}},
		{"an option on another path does not", Overbooked, func(s *story) {
			s.at(s.with(s.admit(sec, fromB, 600), workload.Terms{Fallbacks: []workload.Fallback{{Path: "call"}}})).Option = 1
		}},
		{"an option that was not asked for", Misplaced, func(s *story) { s.at(s.admit(sec, fromA, 5)).Notes |= record.Misplaced }},

		{"one moves and one is stranded", pass, func(s *story) {
			s.cutCore()
			s.move(s.admit(sec, fromA, 400), 6*sec)
			s.strand(s.admit(sec, fromA, 400), 6*sec)
			s.follow()
		}},
		{"both move", Overbooked, func(s *story) {
			s.cutCore()
			s.move(s.admit(sec, fromA, 400), 6*sec)
			s.move(s.admit(sec, fromA, 400), 6*sec)
		}},
		{"a new admit takes the room of one that moved", Overbooked, func(s *story) {
			s.cutCore()
			s.move(s.admit(sec, fromA, 400), 6*sec)
			s.at(s.admit(7*sec, fromA, 400)).Protected = true
		}},
		{"neither moved nor stranded", DeadLink, func(s *story) { s.cutCore(); s.admit(sec, fromA, 400); s.follow() }},
		{"admitted on a dead link", DeadLink, func(s *story) { s.cutCore(); s.admit(11*sec, fromB, 400) }},
		{"by an edge that could not have heard", pass, func(s *story) {
			s.cutCore()
			s.event(4*sec, record.Cut, 1)
			s.admit(11*sec, fromB, 400)
		}},
		{"or after it was mended", pass, func(s *story) {
			s.cutCore()
			s.Events = append(s.Events, record.Event{At: 12 * sec, Action: record.LinkUp, Target: "core"})
			s.admit(13*sec, fromB, 400)
		}},

		{"left on its protection after a repair", DeadLink, func(s *story) {
			s.cutCore()
			s.Events = append(s.Events, record.Event{At: 7 * sec, Action: record.LinkUp, Target: "core"})
			s.move(s.admit(sec, fromA, 400), 6*sec)
			s.follow()
		}},

		{"an admit without its event", WrongEvents, func(s *story) { s.follow(); s.admit(sec, fromA, 5) }},
		{"a release without its event", WrongEvents, func(s *story) { i := s.admit(sec, fromA, 5); s.follow(); s.release(i, 2*sec) }},
		{"an event twice", WrongEvents, func(s *story) { s.follow(); s.Hear(0, sec, &call.Event{Kind: call.Released}) }},

		{"a renewed reservation outlasts its first ttl", Overbooked, func(s *story) {
			s.Renew(uint32(s.expire(s.admit(sec, fromA, 600), 3*sec)), 2*sec, record.Reply{Outcome: call.OK, Expires: 4 * sec})
			s.admit(3500*ms, fromB, 600)
		}},
		{"an unanswered renewal may have been applied", pass, func(s *story) {
			i := s.expire(s.admit(sec, fromA, 600), 3*sec)
			s.Renew(uint32(i), 2*sec, record.Reply{})
			s.read(i, 4*sec, call.OK)
		}},
		{"a refused one was not", Revived, func(s *story) {
			i := s.expire(s.admit(sec, fromA, 600), 3*sec)
			s.Renew(uint32(i), 2*sec, record.Reply{Outcome: call.Rejected})
			s.read(i, 4*sec, call.OK)
		}},

		{"an operator ends a fence, and with it what went with the disk", pass, func(s *story) {
			s.wipeA()
			s.event(14*sec, record.Unfence, 0)
			s.read(s.admit(9990*ms, fromA, 600), 15*sec, call.NotFound)
			s.read(s.release(s.admit(sec, fromA, 5), 9990*ms), 15*sec, call.OK)
			s.admit(16*sec, fromB, 600)
		}},
		{"but not what was restored", Overbooked, func(s *story) {
			s.wipeA()
			s.event(14*sec, record.Unfence, 0)
			s.read(s.admit(9990*ms, fromA, 600), 15*sec, call.OK)
			s.admit(16*sec, fromB, 600)
		}},
		{"nor what the backups should have had", Lost, func(s *story) {
			s.wipeA()
			s.event(14*sec, record.Unfence, 0)
			s.read(s.admit(sec, fromA, 600), 15*sec, call.NotFound)
		}},
		{"a clean stop excuses no loss", Lost, func(s *story) {
			s.event(10*sec, record.Stop, 0)
			s.event(11*sec, record.Wipe, 0)
			s.event(12*sec, record.Restart, 0)
			s.read(s.admit(9990*ms, fromA, 5), 15*sec, call.MaybeLost)
		}},
		{"nor does a loss of power", Lost, func(s *story) {
			s.event(10*sec, record.PowerOff, 0)
			s.event(12*sec, record.Restart, 0)
			s.read(s.admit(9990*ms, fromA, 5), 15*sec, call.MaybeLost)
		}},
	})
}

func TestFalseRejectsFollowTheTerms(t *testing.T) {
	lower := workload.Terms{Fallbacks: []workload.Fallback{{Rate: 100}}}
	for name, c := range map[string]struct {
		want int64
		tell func(*story)
	}{
		"television at 95% of its limit": {0, func(s *story) { s.addClasses(); s.admit(sec, fromA, 760); s.reject(2*sec, fromB, 5) }},
		"television just below that":     {1, func(s *story) { s.addClasses(); s.admit(sec, fromA, 759); s.reject(2*sec, fromB, 5) }},
		"a call, which that limit does not bind": {1, func(s *story) {
			s.addClasses()
			s.admit(sec, fromA, 800)
			s.with(s.reject(2*sec, fromB, 5), workload.Terms{Class: "call"})
		}},
		"a member of a flowing group, on a full link": {1, func(s *story) {
			s.with(s.admit(sec, fromA, 1000), news)
			s.with(s.reject(2*sec, fromA, 1000), news)
		}},
		"only a lesser option had room": {1, func(s *story) { s.admit(sec, fromA, 800); s.with(s.reject(2*sec, fromB, 300), lower) }},
		"none had":                      {0, func(s *story) { s.admit(sec, fromA, 901); s.with(s.reject(2*sec, fromB, 300), lower) }},
		"the link is down":              {0, func(s *story) { s.cutCore(); s.reject(6*sec, fromB, 5) }},
		"its protection has room":       {1, func(s *story) { s.cutCore(); s.reject(6*sec, fromA, 5) }},
		"its protection is full":        {0, func(s *story) { s.cutCore(); s.move(s.admit(sec, fromA, 480), 5*sec); s.reject(6*sec, fromA, 5) }},
	} {
		s := newStory()
		c.tell(s)
		if got := s.judge().FalseRejects.Whole.All.N; got != c.want {
			t.Errorf("%s: %d false rejects, want %d", name, got, c.want)
		}
	}
}

func TestWhatARetrySawStandsBesideTheFirstDecision(t *testing.T) {
	s := newStory()
	retry := func(i int, after time.Duration, outcome call.Outcome) {
		r := s.at(i)
		r.Send(r.Answered)
		r.Answer(r.Answered+after, record.Reply{Outcome: outcome, Expires: time.Hour})
	}
	retry(s.reject(sec, fromA, 5), 10*ms, call.OK)
	retry(s.reject(2*sec, thinFromB, 5), 10*ms, call.Rejected)
	retry(s.reject(3*sec, fromB, 5), 200*ms, call.Rejected) // the link fills while it waits
	s.release(s.admit(3100*ms, fromA, 990), 4100*ms)
	retry(s.reject(4*sec, fromB, 5), 200*ms, call.Rejected) // and here it empties
	res := s.judge()
	if f := res.FalseRejects; f.Whole.All.N != 3 || f.AfterRetry.Thin.N != 1 || f.AfterRetry.NotThin.N != 1 || f.AfterRetry.All.Of != f.Whole.All.Of {
		t.Errorf("got %+v", f)
	}
	if a := res.PerEdge[0]; a.Odds != (Ratio{2, 3}) || a.RetryOdds != (Ratio{3, 3}) || res.Ideal.WorstRetryOddsEdge != "b" {
		t.Errorf("got %+v and %+v", a, res.Ideal)
	}
}

func TestTheFocusIsTheLinkThatRefusesMost(t *testing.T) {
	s := newStory()
	s.Focus, s.HotEdge = "up-a", "a"
	s.reject(sec, fromA, 50)
	s.reject(sec, thinFromB, 40)
	s.reject(sec, thinFromB, 40)
	res := s.judge()
	if l := res.PerLink; res.Focus.Link != "thin" || res.Focus.HotEdge != "b" || l[0].RefusedRate != 80 || l[0].Refused != 2 || l[1].Name != "core" || l[1].PeakFill != 0.6 {
		t.Errorf("the focus is %s and %s, and the links are %+v", res.Focus.Link, res.Focus.HotEdge, l)
	}
	if s.Pinned = true; s.judge().Focus.Link != "up-a" {
		t.Error("the user's choice was not kept")
	}
}

func TestACutIsSetBesideTheIdealBroker(t *testing.T) {
	s := newStory()
	s.addClasses()
	s.cutCore()
	s.Focus, s.Pinned = "ring", true
	s.move(s.strand(s.admit(sec, fromA, 300), 5100*ms), 9*sec)
	s.with(s.release(s.move(s.admit(sec, fromA, 400), 5200*ms), 8*sec), workload.Terms{Class: "call"})
	s.admit(10*sec, thinFromB, 1)
	res := s.judge()
	if c := res.Cuts[0]; !res.Pass || c.Lying != 2 || c.Moved != 2 || c.Stranded != 1 || c.Later != 1 || c.Took != seconds(201*ms) {
		t.Errorf("got %+v and %+v", c, res.Violations)
	}
	// The ideal broker moves the call first, and the television once the call has ended.
	if fill := res.Focus.Fill; res.Focus.IdealPeak != 0.8 || fill[len(fill)-1].Ideal != 0.6 {
		t.Errorf("its ring peaked at %v and ended at %v", res.Focus.IdealPeak, fill[len(fill)-1].Ideal)
	}
}

// The charges are kept by differences, which must add up to the definition whatever the order.
func TestChargesAgreeWithTheDefinition(t *testing.T) {
	s := newStory()
	s.addClasses()
	for seed := range uint64(50) {
		rng, f := rand.New(rand.NewPCG(seed, 0)), newTrial(&s.Record).newFills()
		var live []claim
		for range 200 {
			if i := rng.IntN(len(live) + 8); i < len(live) {
				f.remove(live[i])
				live = slices.Delete(live, i, i+1)
			} else {
				c := claim{routeOf(record.PathID(rng.IntN(3)), working), unit.Kbps(1 + rng.IntN(3)), rng.IntN(2), groupKey{name: uint32(rng.IntN(3))}}
				f.add(c, 0)
				live = append(live, c)
			}
			for l := range unit.LinkID(len(s.Network.Links)) {
				for class, b := range f.of(l) {
					var charges [3]unit.Kbps // by group
					for _, c := range live {
						switch g := c.group.name; {
						case c.class < class || !slices.Contains(f.routes.all[c.route].links, l):
						case g == 0:
							charges[g] += c.rate
						default:
							charges[g] = max(charges[g], c.rate)
						}
					}
					if want := charges[0] + charges[1] + charges[2]; b.live != want {
						t.Fatalf("seed %d: link %d holds %d from class %d on, want %d", seed, l, b.live, class, want)
					}
				}
			}
		}
	}
}
