package judge

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// edgeSecond names one second of one edge.
type edgeSecond struct {
	edge   unit.NodeID
	second int
}

// tally is what countAnswers gathers on its way through the requests.
type tally struct {
	*trial
	latency  *latencies
	retried  Histogram            // until the second answer
	raised   Histogram            // from the admit
	bySecond map[edgeSecond]int64 // false rejects
	falseAt  []time.Duration      // when each false reject was due
	notThin  []time.Duration      // the same, without thin links
}

// countAnswers goes through every request's first answer, once both replays have run.
func (t *trial) countAnswers() *latencies {
	t.res.Answers.Reasons = map[string]int64{}
	t.res.Retries.Mode, t.res.Retries.Wait = t.Retries.String(), millis(t.Wait)
	y := &tally{trial: t, latency: newLatencies(t.history, len(t.res.Timeline)), bySecond: map[edgeSecond]int64{}}
	for i := range t.Requests {
		r := &t.Requests[i]
		t.checkAdmit(r)
		switch {
		case r.Standing():
			t.res.Standing.add(r.Admitted != record.Never, t.idealAdmit[i])
		case r.Sent != record.Never:
			y.add(r, t.uncalled[i])
			t.compare(r, t.idealAdmit[i])
		}
	}
	t.res.FalseRejects.SettledTime = seconds(t.history.settledTime(t.Duration))
	y.latency.report(t.res, t.hot)
	t.res.Retries.Latency = y.retried.Summary()
	y.noteHabits()
	y.findWorstSecond()
	y.timeEvents()
	for _, e := range t.res.PerEdge {
		if gap := e.IdealOdds.Share() - e.Odds.Share(); gap > t.res.Ideal.WorstOddsGap {
			t.res.Ideal.WorstOddsEdge, t.res.Ideal.WorstOddsGap = e.Name, gap
		}
		if gap := e.IdealOdds.Share() - e.RetryOdds.Share(); gap > t.res.Ideal.WorstRetryOddsGap {
			t.res.Ideal.WorstRetryOddsEdge, t.res.Ideal.WorstRetryOddsGap = e.Name, gap
		}
	}
	return y.latency
}

func (y *tally) noteHabits() {
	h := &y.res.Habits
	h.Hint, h.TopologyWait, h.Lowest = millis(y.Hint), millis(y.TopologyWait), y.Lowest
	if h.Raised.N > 0 {
		h.RaiseTime = y.raised.Summary()
	}
	for _, part := range y.Parts {
		if part.Waited > 0 {
			h.Waited = Ratio{h.Waited.N + part.Waited, y.res.Answers.Requests}
		}
	}
}

func (s *Standing) add(placed, idealPlaced bool) {
	s.Planned++
	if placed {
		s.Placed++
	}
	if idealPlaced {
		s.IdealPlaced++
	}
}

func (t *trial) checkAdmit(r *record.Request) {
	if r.Admitted == record.Never {
		return
	}
	if r.Notes&record.Misplaced != 0 {
		t.res.violate(Misplaced, "%s was shown with a path, route or rate that it had not asked for", t.describe(r))
	}
	if short := r.Sent + r.TTL - r.Expires; short > expiryTolerance+t.skew[t.edgeOf(r)] {
		t.res.violate(TTLShortened, "%s expires %v short of its ttl of %v", t.describe(r), short.Round(time.Millisecond), r.TTL)
	}
}

func (y *tally) add(r *record.Request, u uncalled) {
	res, edge, second := y.res, y.edgeOf(r), y.second(r.Due)
	// A fault excuses only the requests that it could have caught in flight.
	flight := window{r.Due, min(r.Answered, r.Due+time.Second)}
	wrong := u.first
	res.Answers.Requests++
	res.Timeline[second].Requests++
	switch {
	case r.First == call.OK:
		res.Answers.Admitted++
	case r.First == call.Rejected:
		res.Answers.Rejected++
		res.Answers.Reasons[reasonName(r)]++
		res.Timeline[second].Rejected++
	case y.history.suffered(edge, down|impaired, flight):
		res.Answers.EdgeDown++
	default:
		res.Answers.Failed++
		wrong = true
	}
	if !y.history.suffered(edge, down, flight) {
		y.latency.add(r, edge, second)
	}

	onThin := r.Link != record.NoLink && y.net.Links[r.Link].Thin
	thin := wrong && onThin
	res.FalseRejects.Whole.count(wrong, thin)
	if y.history.settled(r.Due) {
		res.FalseRejects.Settled.count(wrong, thin)
	}
	if edge == y.hot {
		res.FalseRejects.HotEdge.count(wrong)
	}
	// A retry that got an error or no answer leaves the first answer standing.
	stillWrong := u.last || wrong && r.Last != call.OK && r.Last != call.Rejected
	res.FalseRejects.AfterRetry.count(stillWrong, stillWrong && onThin)
	if r.Admitted != record.Never && y.Options(r) > 1 {
		res.Fallbacks.Taken.count(r.Option > 0)
		res.Fallbacks.False.count(u.fallback)
	}
	if y.Adapts(r) && r.Option > 0 {
		if res.Habits.Raised.count(r.RaiseMicros > 0); r.RaiseMicros > 0 {
			y.raised.Add(r.Raised() - r.Admitted)
		}
	}
	rescued := r.Retried && r.Last == call.OK
	if r.Retried {
		res.Retries.All.count(rescued)
		y.retried.Add(r.LastAnswered() - r.Due)
	}
	if !wrong {
		return
	}
	res.Retries.OfFalse.count(rescued)
	res.PerEdge[edge].False++
	res.Timeline[second].False++
	y.bySecond[edgeSecond{edge, second}]++
	y.falseAt = append(y.falseAt, r.Due)
	if thin {
		res.Retries.OfThin.count(rescued)
		res.Timeline[second].FalseThin++
	} else {
		y.notThin = append(y.notThin, r.Due)
	}
}

func (w *Window) count(wrong, thin bool) {
	w.All.count(wrong)
	w.Thin.count(thin)
	w.NotThin.count(wrong && !thin)
}

// compare sets a first answer beside the ideal broker's.
func (t *trial) compare(r *record.Request, ideal bool) {
	admitted, edge := r.First == call.OK, t.edgeOf(r)
	t.res.Ideal.Rejects.count(!ideal)
	t.res.Ideal.ActualRejects.count(!admitted)
	t.res.PerEdge[edge].Odds.count(admitted)
	t.res.PerEdge[edge].RetryOdds.count(r.Last == call.OK)
	if len(t.res.Classes) > 0 {
		class := &t.res.Classes[t.kinship[r.Terms].class]
		class.Odds.count(admitted)
		class.IdealOdds.count(ideal)
	}
	t.res.PerEdge[edge].IdealOdds.count(ideal)
	if !t.asksOfFocus(r) {
		return
	}
	s := &t.res.Timeline[t.second(r.Due)]
	got, idealGot := &s.Others, &s.IdealOthers
	if edge == t.hot {
		got, idealGot = &s.Hot, &s.IdealHot
	}
	got.weigh(admitted, r.Rate)
	idealGot.weigh(ideal, r.Rate)
}

func (r *Ratio) weigh(hit bool, rate unit.Kbps) {
	r.Of += int64(rate)
	if hit {
		r.N += int64(rate)
	}
}

func (y *tally) findWorstSecond() {
	var worst edgeSecond
	var most int64
	for at, n := range y.bySecond {
		earlier := at.second < worst.second || at.second == worst.second && at.edge < worst.edge
		if n > most || n == most && earlier {
			worst, most = at, n
		}
	}
	if most == 0 {
		return
	}
	w := &y.res.FalseRejects.WorstSecond
	w.Edge, w.Second, w.N = y.net.Edges[worst.edge].Name, worst.second, most
	for i := range y.Requests {
		if r := &y.Requests[i]; !r.Standing() && y.edgeOf(r) == worst.edge && y.second(r.Due) == worst.second {
			w.Of++
		}
	}
}

// timeEvents finds how long false rejects went on after each event.
func (y *tally) timeEvents() {
	slices.Sort(y.falseAt)
	slices.Sort(y.notThin)
	between := func(sorted []time.Duration, from, until time.Duration) []time.Duration {
		i, _ := slices.BinarySearch(sorted, from)
		j, _ := slices.BinarySearch(sorted, until)
		return sorted[i:j]
	}
	y.res.Events = []Event{}
	events := y.history.together()
	for i, ev := range events {
		if ev.At >= y.Duration {
			break
		}
		until := y.Duration
		if next := slices.IndexFunc(events[i:], func(e record.Event) bool { return e.At > ev.At }); next >= 0 {
			until = min(until, events[i+next].At)
		}
		quiet := ev.At
		for _, at := range between(y.notThin, ev.At, until) {
			if at-quiet >= time.Second {
				break
			}
			quiet = at
		}
		wrong, last := between(y.falseAt, ev.At, until), ev.At
		if len(wrong) > 0 {
			last = wrong[len(wrong)-1]
		}
		y.res.Events = append(y.res.Events, Event{
			At: seconds(ev.At), Action: ev.Action, Target: ev.Target,
			FalseRejects: int64(len(wrong)), LastFalse: seconds(last - ev.At),
			Settle: seconds(quiet - ev.At), Settled: quiet == ev.At || until-quiet >= time.Second,
		})
	}
}
