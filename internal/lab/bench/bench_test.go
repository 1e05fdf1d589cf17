package bench

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/workload"
)

const (
	capacity = 100_000
	standing = 60
	timed    = 200
)

// handOver is a workload in which edge a gives up most of a link, and b asks for twice all of it.
func handOver(t *testing.T) *workload.Workload {
	t.Helper()
	trace := "at_ms,edge,path,kbps,ttl_s,hold_s\n" + strings.Repeat("-1,a,tv,1000,3600,0\n", standing)
	for i := range timed {
		trace += fmt.Sprintf("%d,b,tv,1000,3600,\n", 50+i)
	}
	dir := t.TempDir()
	for name, text := range map[string]string{
		"trace.csv":     trace,
		"topology.yaml": "{max_ttl: 1h, links: [{id: core, capacity: 100Mbps}], edges: [{id: a, paths: {tv: [core]}}, {id: b, paths: {tv: [core]}}]}",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	w, err := workload.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// run replays handOver against a broker, and checks that Clear leaves nothing behind.
func run(t *testing.T, planted bugs) (*record.Record, *judge.Result) {
	t.Helper()
	fake := &broker{bugs: planted, free: capacity, live: map[string]*v1.Reservation{}, ended: map[string]*v1.Reservation{}, seen: map[string]bool{}}
	b, err := New(t.Context(), Config{
		Workload: handOver(t), Addresses: map[string]string{"a": fake.serve(t, "a"), "b": fake.serve(t, "b")},
		Transport: Stream, Sample: time.Second, ReadyWait: time.Minute, Progress: io.Discard,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if err := b.Place(t.Context()); err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	rec, err := b.Replay(t.Context(), start, unit.TimeOf(start))
	if err != nil {
		t.Fatal(err)
	}
	err = b.Clear()
	fake.mu.Lock()
	defer fake.mu.Unlock()
	if err != nil || len(fake.live) > 0 {
		t.Errorf("%d reservations were left behind (%v)", len(fake.live), err)
	}
	res := judge.Judge(rec)
	// How much b gets depends on how soon a's releases land, and the fake counts no transfers.
	res.Violations = slices.DeleteFunc(res.Violations, func(v judge.Violation) bool { return v.Kind == judge.NoQuotaMoved })
	return rec, res
}

func TestPlantedBugsAreCaughtByName(t *testing.T) {
	for want, planted := range map[judge.Kind]bugs{
		judge.Overbooked: {overbook: true}, judge.Lost: {forget: true},
		judge.Revived: {keepReleased: true}, judge.TTLShortened: {shortenTTL: true},
	} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			if _, res := run(t, planted); len(res.Violations) != 1 || !res.Has(want) {
				t.Errorf("got %+v", res.Violations)
			}
		})
	}
}

func TestACorrectBrokerPasses(t *testing.T) {
	t.Parallel()
	rec, res := run(t, bugs{})
	if len(res.Violations) > 0 || res.Standing.Placed != standing || res.Answers.Requests != timed || len(rec.Reads) != standing+timed {
		t.Errorf("got %+v, %+v, %+v and %d reads", res.Violations, res.Standing, res.Answers, len(rec.Reads))
	}
	for _, r := range rec.Requests {
		if r.Standing() && (r.Admitted >= 0 || r.ReleaseSent < 0) || !r.Standing() && r.Sent < r.Due {
			t.Fatalf("out of order: %+v", r)
		}
	}
}

func TestARetryIsSentOnceAndReleasedAtOnce(t *testing.T) {
	t.Parallel()
	rec, res := run(t, bugs{rejectFirst: true})
	if res.Standing.Placed != standing || res.Answers.Rejected != timed || res.Retries.All.Of != timed || res.Retries.All.N == 0 {
		t.Errorf("got %+v, %+v, %+v", res.Standing, res.Answers, res.Retries)
	}
	for _, r := range rec.Requests[standing:] {
		if r.Admitted != record.Never && (r.Admitted < r.Answered+time.Millisecond || r.ReleaseAcked == record.Never) {
			t.Fatalf("retried early, or not released: %+v", r)
		}
	}
}

func TestBrokenStreamsAreReplaced(t *testing.T) {
	t.Parallel()
	rec, res := run(t, bugs{crashes: 12})
	if res.Has(judge.Lost) || res.Has(judge.Revived) || res.Has(judge.Overbooked) || res.Safety.LiveReads+res.Safety.EndedReads < standing {
		t.Errorf("got %+v, %+v", res.Violations, res.Safety)
	}
	for _, r := range rec.Requests {
		if (r.Standing() || r.First == record.Silent) && r.ReleaseAcked == record.Never {
			t.Fatalf("its release was never acknowledged: %+v", r)
		}
	}
}
