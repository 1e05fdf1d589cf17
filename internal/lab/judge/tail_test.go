package judge

import (
	"reflect"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// took adds a request that is answered after some time, and released at once.
func (s *story) took(due time.Duration, p record.PathID, wait time.Duration) {
	r := s.at(s.release(s.admit(due, p, 1), due+wait+ms))
	r.Answered, r.Admitted = due+wait, due+wait
}

func TestTheTailIsGivenByGroup(t *testing.T) {
	s := newStory()
	s.addEdges(2)
	s.event(2*sec, record.Cut, 1)
	s.took(3*sec, fromB, 20*ms)
	s.event(4*sec, record.Heal, 1)
	s.took(5*sec, fromB, 90*ms)
	s.took(5*sec+ms, fromB, 60*ms)
	// Two parts each kill their edge, at nearly the same time.
	for e := range unit.NodeID(2) {
		s.Events = append(s.Events, record.Event{At: 10*sec + time.Duration(e)*ms, Action: record.Kill, Target: "region:x", Edges: []unit.NodeID{2 + e}, Own: true})
	}
	s.took(11*sec, fromA, 4*ms)
	s.took(17*sec, fromA, 2*ms)

	timings := func(count, over uint64) *[record.Timings]record.Durations {
		return &[record.Timings]record.Durations{record.EdgeSync: {Count: count, Sum: time.Duration(count) * ms, Over: [8]uint64{count, over, over}}}
	}
	s.Samples = []record.Sample{
		{Edge: 0, Timings: timings(1000, 900)}, {At: 20 * sec, Edge: 0, Leading: 2, Timings: timings(1100, 905)}, {Edge: 1}, {At: 20 * sec, Edge: 1},
	}
	s.Parts[0].Machine = []record.MachineSample{
		{}, {At: 5 * sec, All: 5 * sec}, {At: 6 * sec, All: 6 * sec, Stolen: sec / 2}, {At: 20 * sec, All: 20 * sec, Busy: 5 * sec, Stolen: sec, Generator: 2 * sec},
	}

	res := s.judge()
	tail, a, b := res.Latency.Tail, res.PerEdge[0], res.PerEdge[1]
	whole := func(l Latency) [2]int64 { return [2]int64{l.Count, int64(l.Max)} }
	for name, pair := range map[string][2]any{
		"cut off":      {whole(tail.CutOff), [2]int64{1, 20}},
		"survivors":    {whole(tail.Survivors), [2]int64{1, 4}},
		"leaders":      {whole(tail.Leaders), [2]int64{3, 4}},
		"names":        {[]string{tail.BusiestLeaderOn, tail.WorstSurvivorOn}, []string{"a", "a"}},
		"shares":       {[]Ratio{tail.SlowEdges, tail.Slow, tail.WorstTenth}, []Ratio{{1, 2}, {3, 7}, {3, 3}}},
		"spread":       {[]int{int(tail.MedianP99), int(tail.P99P99)}, []int{4, 90}},
		"slow seconds": {b.SlowSeconds, []SlowSecond{{Second: 5, Slow: 2, Max: 90, Stolen: 0.5}, {Second: 3, Slow: 1, Max: 20}}},
		"machine":      {*a.Machine, Machine{Busy: 0.25, Stolen: 0.05, Generator: 0.1}},
		"syncs":        {[]any{a.Timings.EdgeSync.Count, a.Timings.EdgeSync.P99AtMost, a.Timings.EdgeSync.Over["2.5ms"]}, []any{int64(100), Millis(5), 0.05}},
		"not timed":    {b.Timings, Timings{}},
		"events":       {len(res.Events), 3},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%s: got %+v, want %+v", name, pair[0], pair[1])
		}
	}
}
