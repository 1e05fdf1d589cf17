package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// tally is what a run counts.
type tally struct {
	statements                                  uint64
	timeline                                    []int
	placing                                     int
	requests, rejects, idealRejects             int
	missed, notThin, unsaved, messages, entries int
	carried, idealCarried                       float64
	asked, ahead                                []int // by edge: requests, and admits after a retry less the ideal's
	cause                                       string
	causes, lines, sat, sizes                   table
	lastAt                                      unit.Mono
	sent                                        []envelope // at lastAt
}

// envelope is a message, which carries all the lines of one instant between an edge and a steward.
type envelope struct {
	node    unit.NodeID
	steward unit.StewardID
	up      bool
}

// table counts by the state of a link, and then by kind.
type table map[string]map[string]int

func (t table) add(state, kind string) {
	if t[state] == nil {
		t[state] = map[string]int{}
	}
	t[state][kind]++
}

func (t table) print(b *strings.Builder, scale float64) {
	for _, state := range slices.Sorted(maps.Keys(t)) {
		sum, text := 0, ""
		for _, kind := range slices.Sorted(maps.Keys(t[state])) {
			sum, text = sum+t[state][kind], text+fmt.Sprintf("  %s %.0f", kind, scale*float64(t[state][kind]))
		}
		fmt.Fprintf(b, "    %-10s %5.0f |%s\n", state, scale*float64(sum), text)
	}
}

func newTally(edges int) tally {
	return tally{asked: make([]int, edges), ahead: make([]int, edges), causes: table{}, lines: table{}, sat: table{}, sizes: table{}}
}

// state says how many of the largest requests the link's free capacity could leave with each sharer.
func (r *run) state(l *link) string {
	each := float64(l.capacity-l.used) / float64(len(l.shares)) / float64(r.w.Largest)
	switch {
	case l.used*20 >= l.capacity*19:
		return "over 95%"
	case each < 0.5:
		return "0 to 0.5"
	case each < 1:
		return "0.5 to 1"
	case each < 2:
		return "1 to 2"
	case each < 5:
		return "2 to 5"
	case each < 20:
		return "5 to 20"
	}
	return "more"
}

func (r *run) causeOf(s *share, rate unit.Kbps, v policy.Fit) string {
	switch {
	case v.Full():
		return "thought-full"
	case rate <= s.slack():
		return "held-for-retry"
	case r.now.Sub(s.admittedAt) < *refill*3/2:
		return "clump"
	case s.advice.Keep < rate:
		return "not-dealt"
	case s.slack() >= s.advice.Low:
		return "within-band"
	}
	return "awaiting-pool"
}

func (r *run) hasRoom(q *request) bool {
	return !slices.ContainsFunc(r.route(q), func(s *share) bool {
		l := s.link
		return l.used*20 >= l.capacity*19 || l.used+q.Rate > l.capacity
	})
}

func (r *run) volume(q *request) float64 { return float64(q.Rate) * (r.endOf(q) - q.At).Seconds() }

// count notes a first answer.
func (r *run) count(q *request, worst policy.Fit, blame *share, room bool) {
	r.requests++
	r.asked[q.Edge]++
	if q.ideal {
		r.ahead[q.Edge]--
		r.idealCarried += r.volume(q)
	} else {
		r.idealRejects++
	}
	if worst == policy.Fits {
		r.ahead[q.Edge]++
		r.carried += r.volume(q)
		return
	}
	r.rejects++
	if q.missed = room; room {
		second := int(r.now.Sub(r.zero) / time.Second)
		r.timeline = append(r.timeline, make([]int, max(second+1-len(r.timeline), 0))...)
		r.timeline[second]++
		r.missed++
		blame.link.missed++
		r.causes.add(r.state(blame.link), r.cause)
		if *why {
			r.sizes.add(fmt.Sprintf("to %d/4", (4*q.Rate-1)/r.w.Largest+1), r.cause)
			r.locate(blame.link)
			for _, s := range r.route(q) {
				r.noteChange(s, q.Rate)
			}
		}
		if !blame.link.thin {
			r.notThin++
		}
	}
}

// locate adds up where a link's free capacity is, in thousandths.
func (r *run) locate(l *link) {
	free := l.capacity - l.used
	places := map[string]unit.Kbps{"pool": l.pool, "on-its-way": free - l.pool}
	for _, s := range l.shares {
		kept := min(s.slack(), s.advice.Keep)
		boost := unit.Kbps(0)
		if r.now.Sub(s.admittedAt) < time.Duration(s.advice.Linger)*time.Microsecond {
			boost = min(s.slack()-kept, s.advice.Boost)
		}
		places["on-its-way"] -= s.slack()
		places["stock"] += min(kept, s.advice.Low)
		places["band"] += kept - min(kept, s.advice.Low)
		places["boost"] += boost
		places["above-keep"] += s.slack() - kept - boost
	}
	if r.sat["all"] == nil {
		r.sat["all"] = map[string]int{}
	}
	for place, amount := range places {
		r.sat["all"][place] += int(math.Round(1000 * float64(amount) / float64(free)))
	}
}

// settle notes how a request ended that was rejected at first.
func (r *run) settle(q *request, admitted bool) {
	if admitted {
		r.ahead[q.Edge]++
	} else if q.missed && *wait == 0 || *wait > 0 && r.hasRoom(q) {
		r.unsaved++
	}
}

func (r *run) countLine(s *share, up bool, kind string) {
	if r.zero == 0 {
		return
	}
	if r.now != r.lastAt {
		r.lastAt, r.sent = r.now, r.sent[:0]
	}
	if e := (envelope{s.node, s.link.steward, up}); !slices.Contains(r.sent, e) {
		r.sent, r.messages = append(r.sent, e), r.messages+1
		r.lines.add(r.state(s.link), kind)
	}
}

func (r *run) countEntry() {
	if r.zero != 0 {
		r.entries++
	}
}

func (r *run) decideIdeally(q *request) {
	q.ideal = !slices.ContainsFunc(r.route(q), func(s *share) bool { return s.link.ideal+q.Rate > s.link.capacity })
	if q.ideal {
		r.chargeIdeal(q, q.Rate)
	}
}

func (r *run) releaseIdeally(q *request) {
	if q.ideal {
		r.chargeIdeal(q, -q.Rate)
	}
}

func (r *run) chargeIdeal(q *request, rate unit.Kbps) {
	for _, s := range r.route(q) {
		s.link.ideal += rate
	}
}

func (r *run) report(name string) string {
	var b strings.Builder
	per := func(n int) float64 { return float64(n) / float64(r.requests) }
	gap := 0.0
	for e, n := range r.asked {
		if g := float64(r.ahead[e]) / float64(n); n >= 300 && math.Abs(g) > math.Abs(gap) {
			gap = g
		}
	}
	fmt.Fprintf(&b, "%-12.12s false %5.0f  not thin %5.1f  unsaved %5.1f  messages %.3f  entries %.3f  rejects %.2f%% (%.2f%%)  carried %.2f%%  odds %+.1f\n",
		name[strings.LastIndex(name, "/")+1:], 1e6*per(r.missed), 1e6*per(r.notThin), 1e6*per(r.unsaved), per(r.messages), per(r.entries),
		100*per(r.rejects), 100*per(r.idealRejects), 100*r.carried/r.idealCarried, 100*gap)
	if *why {
		fmt.Fprintf(&b, "  a local dealing with hindsight would have %.0f, and %.0f with no delay\n", 1e6*per(r.hindsight(true)), 1e6*per(r.hindsight(false)))
		fmt.Fprintln(&b, "  by second", r.timeline[:min(len(r.timeline), 30)])
		b.WriteString("  false rejects a million, by the largest requests free for each sharer\n")
		r.causes.print(&b, 1e6*per(1))
		b.WriteString("  the same, by size against the largest\n")
		r.sizes.print(&b, 1e6*per(1))
		b.WriteString("  where the free capacity sat then, in percent\n")
		r.sat.print(&b, 0.1/float64(max(r.missed, 1)))
		b.WriteString("  messages in a thousand requests\n")
		r.lines.print(&b, 1e3*per(1))
		slices.SortFunc(r.links, func(x, y *link) int { return y.missed - x.missed })
		for _, l := range r.links[:min(4, len(r.links))] {
			fmt.Fprintf(&b, "  %s: %.0f a million, %d sharers, %.1f Gbps, %.1f%% at the end\n", l.name, 1e6*per(l.missed), len(l.shares), float64(l.capacity)/1e6, 100*float64(l.used)/float64(l.capacity))
		}
	}
	return b.String()
}
