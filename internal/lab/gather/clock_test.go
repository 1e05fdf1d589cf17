package gather

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/unit"
)

func TestClockErrorIncludesDrift(t *testing.T) {
	at := time.Now()
	first := reading{at, 0, time.Millisecond}
	last := reading{at.Add(time.Minute), unit.Time(time.Minute - 5*time.Millisecond), 2 * time.Millisecond}
	if got := clockError(first, last, last.local); got != 7*time.Millisecond {
		t.Errorf("got %v, want 5 ms of drift and 2 ms of doubt about it", got)
	}
	if got := clockError(first, last, last.local.Add(10*time.Second)); got != 8*time.Millisecond {
		t.Errorf("got %v, want 1 ms more for the 10 s that the run went on", got)
	}
}

// crowdedJudge answers in 1 ms, except near the start and after the end, when its answers take 60 ms to come back.
type crowdedJudge struct{ began, start, end time.Time }

func (j crowdedJudge) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, trip := time.Now(), time.Millisecond
	if answer.Sub(j.began) < 1500*time.Millisecond || answer.After(j.end) {
		trip = 60 * time.Millisecond
	}
	if strings.HasPrefix(strings.TrimPrefix(r.URL.Path, "/"), "ready") {
		answer = j.start
	}
	time.Sleep(trip)
	w := httptest.NewRecorder()
	fmt.Fprint(w, int64(unit.TimeOf(answer)))
	return w.Result(), nil
}

func TestACrowdAtEitherEndOfTheRunLeavesTheClockSure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		judge := crowdedJudge{now, now.Add(5 * time.Second), now.Add(35 * time.Second)}
		p := newPart(t, "http://judge.invalid", "a")
		p.http.Transport = judge
		start, _, err := p.Start(t.Context())
		if err != nil || time.Now().After(judge.start) {
			t.Fatalf("the part missed the start: %v", err)
		}
		time.Sleep(time.Until(judge.end) + time.Millisecond)
		bound, err := p.ClockError(t.Context())
		if out := start.Sub(judge.start).Abs(); err != nil || out > bound || bound > 2*time.Millisecond {
			t.Errorf("the part was %v out, and gave a bound of %v (%v)", out, bound, err)
		}
	})
}
