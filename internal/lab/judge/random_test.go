package judge

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
)

// liveAt is the definition, with nothing clever.
func liveAt(rec *record.Record, link unit.LinkID, at time.Duration) (sum unit.Kbps) {
	for _, r := range rec.Requests {
		for _, l := range rec.Network.Paths[r.Path].Links {
			if l == link && r.Admitted <= at && at < r.ReleaseSent && at < r.Expires {
				sum += r.Rate
			}
		}
	}
	return sum
}

func TestSweepAgreesWithTheDefinition(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(300) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newStory()
		// Few distinct instants, so that many steps tie.
		instant := func(from, to int) time.Duration { return time.Duration(from+rng.IntN(to-from)) * ms }
		for range 25 {
			due, path, rate := instant(-10, 40), record.PathID(rng.IntN(2)), unit.Kbps(1+rng.IntN(150))
			switch rng.IntN(3) {
			case 0:
				s.reject(due, path, rate)
			case 1:
				s.release(s.admit(due, path, rate), max(due, 0)+instant(1, 9))
			default:
				s.expire(s.admit(due, path, rate), due+instant(1, 9))
			}
		}
		var over bool
		var wrong int64
		for _, r := range s.Requests {
			live := liveAt(&s.Record, core, r.Answered)
			over = over || live > 1000
			if r.First == call.Rejected && !r.Standing() && live < 950 && live+r.Rate <= 1000 {
				wrong++
			}
		}
		if res := s.judge(); res.Has(Overbooked) != over || res.FalseRejects.Whole.All.N != wrong {
			t.Fatalf("seed %d: got %v and %d false rejects, want %v and %d", seed, res.Violations, res.FalseRejects.Whole.All.N, over, wrong)
		}
		verdicts[over]++
	}
	if verdicts[true] < 10 || verdicts[false] < 10 {
		t.Errorf("the seeds do not try both verdicts: %v", verdicts)
	}
}

// A link is kept exactly full while its slots change hands 2,000 times a second, and one
// edge's clock is 3 ms out.
func TestSkewNeitherFakesNorHidesOverbooking(t *testing.T) {
	const slots, skew = 1000, 3 * ms
	busyLink := func(extra unit.Kbps, stated time.Duration) *Result {
		rng, s := rand.New(rand.NewPCG(1, 0)), newStory()
		s.Requests = nil
		s.split(0)
		s.Parts[1].ClockError = stated
		for range slots {
			for at := time.Duration(0); at < s.Duration; {
				path, until := record.PathID(rng.IntN(2)), at+time.Duration(1+rng.IntN(1000))*ms
				offset := time.Duration(path) * skew
				s.release(s.admit(at+offset, path, 1), until+offset+ms)
				at = until
			}
		}
		if extra > 0 {
			s.release(s.admit(5*sec, fromA, extra), 6*sec)
		}
		return s.judge()
	}
	if !busyLink(0, 0).Has(Overbooked) {
		t.Error("the skew does not even look like overbooking, so this test shows nothing")
	}
	if res := busyLink(0, skew); !res.Pass || res.Clock.PeakAtLeast > 1 || res.Clock.PeakAtMost < 1 {
		t.Errorf("a full link: %+v, %+v", res.Violations, res.Clock)
	}
	if res := busyLink(10, skew); !res.Has(Overbooked) {
		t.Errorf("1%% over was hidden: %+v", res.Clock)
	}
}

// BenchmarkFullSize judges 400 edges' standing reservations and 30 s of their requests.
func BenchmarkFullSize(b *testing.B) {
	w, err := scenario.New("steady", scenario.Options{Edges: 400})
	if err != nil {
		b.Fatal(err)
	}
	rows, err := w.Open()
	if err != nil {
		b.Fatal(err)
	}
	defer rows.Close()
	rec := &record.Record{Header: record.HeaderOf(w)}
	for row, ok := rows.Next(); ok; row, ok = rows.Next() {
		r := rec.Network.Request(row)
		r.Send(r.Due)
		r.Answer(r.Due+ms, record.Reply{Outcome: call.OK, Expires: r.Due + r.TTL})
		r.ReleaseSent = r.HoldEnds()
		rec.Requests = append(rec.Requests, r)
	}
	for b.Loop() {
		Judge(rec)
	}
	b.ReportMetric(float64(len(rec.Requests)), "rows")
}
