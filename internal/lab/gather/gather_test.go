package gather

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// collect starts a judge, and returns its URL and a way to wait for its record.
func collect(t *testing.T, parts int, patience time.Duration) (string, func() *record.Record) {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var rec *record.Record
	var g errgroup.Group
	g.Go(func() (err error) {
		rec, err = Collect(t.Context(), l, Config{Parts: parts, Patience: patience, Progress: io.Discard})
		return err
	})
	return "http://" + l.Addr().String(), func() *record.Record {
		if err := g.Wait(); err != nil {
			t.Fatal(err)
		}
		return rec
	}
}

func newPart(t *testing.T, judge, name string) *Part {
	t.Helper()
	p, err := NewPart(judge, name)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func recordOf(edge unit.NodeID, start unit.Time) *record.Record {
	return &record.Record{Header: record.Header{
		Network: record.NetworkOf(topology.Builtin(), unit.Mbps), Start: start, Parts: []record.Part{{Edges: []unit.NodeID{edge}}},
	}}
}

func TestPartsStartTogetherAndAreMerged(t *testing.T) {
	judge, wait := collect(t, 3, time.Hour)
	var starts [3]time.Time
	var bounds [3]time.Duration
	var g errgroup.Group
	for i, name := range []string{"a", "b", "c"} {
		p := newPart(t, judge, name)
		g.Go(func() (err error) {
			var calendar unit.Time
			if starts[i], calendar, err = p.Start(t.Context()); err != nil {
				return err
			}
			if bounds[i], err = p.ClockError(t.Context()); err != nil {
				return err
			}
			return p.Upload(t.Context(), recordOf(unit.NodeID(i), calendar))
		})
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
	if rec := wait(); len(rec.Parts) != 3 {
		t.Errorf("got %+v", rec.Parts)
	}
	// The parts share this process's clock, so their true error can be seen.
	for i := range starts {
		if apart := starts[i].Sub(starts[0]).Abs(); apart > bounds[i]+bounds[0] {
			t.Errorf("parts started %v apart, outside their bounds of %v and %v", apart, bounds[0], bounds[i])
		}
	}
}

func TestAMissingPartIsGivenUpAndBadUploadsChangeNothing(t *testing.T) {
	judge, wait := collect(t, 2, time.Millisecond)
	p, late := newPart(t, judge, "a"), newPart(t, judge, "late")
	_, start, err := p.Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	_, _, tooLate := late.Start(t.Context())
	_, garbage := p.ask(t.Context(), http.MethodPut, []byte("rubbish"), "record", "a")
	for want, err := range map[string]error{
		"started without": tooLate, "not in the run": late.Upload(t.Context(), recordOf(1, start)), "not a record": garbage,
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := p.Upload(t.Context(), recordOf(0, start)); err != nil {
		t.Fatal(err)
	}
	if rec := wait(); len(rec.Parts) != 1 {
		t.Errorf("got %+v", rec.Parts)
	}
}

func TestALatePartIsToldWhileItPrepares(t *testing.T) {
	judge, wait := collect(t, 2, time.Millisecond)
	p, late := newPart(t, judge, "a"), newPart(t, judge, "late")
	if err := p.Arrive(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	_, start, err := p.Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	preparing, stop := late.Working(t.Context())
	defer stop()
	<-preparing.Done()
	for _, err := range []error{context.Cause(preparing), late.Arrive(t.Context(), 0)} {
		if err == nil || !strings.Contains(err.Error(), errLate.Error()) {
			t.Errorf("got %v", err)
		}
	}
	if err := p.Upload(t.Context(), recordOf(0, start)); err != nil {
		t.Fatal(err)
	}
	p.AwaitEnd(t.Context())
	wait()
}

func TestOnlySilenceUsesUpThePatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &collector{Config: Config{Parts: 3, Patience: time.Minute, Progress: io.Discard}, started: make(chan struct{}), ready: map[string]bool{}}
		startedAfter := func(minutes int, working string) bool {
			for range 2 * minutes {
				time.Sleep(31 * time.Second)
				r := httptest.NewRequest(http.MethodPut, "/", nil)
				r.SetPathValue("part", working)
				c.serveWorking(httptest.NewRecorder(), r)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.start != 0
		}
		if err := c.join("a"); err != nil || startedAfter(5, "slow") {
			t.Fatalf("it did not wait for a part that was working (%v)", err)
		}
		if !startedAfter(1, "a") {
			t.Error("a part that was ready kept it waiting for the others")
		}
	})
}
