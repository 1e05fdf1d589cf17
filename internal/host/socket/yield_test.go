package socket

import (
	"testing"
	"time"
)

func TestOnlyRepeatedSlowYieldsCauseARest(t *testing.T) {
	var s slowYields
	at := time.Now()
	for i, step := range []struct{ after, rest time.Duration }{
		{0, 0},
		{time.Second, 0},
		{5 * time.Millisecond, yieldRest},
		{yieldRest + 5*time.Millisecond, yieldRest}, // the first yield after a rest
		{time.Second, 0},
	} {
		at = at.Add(step.after)
		if rest := s.note(at); rest != step.rest {
			t.Errorf("slow yield %d: a rest of %v; want %v", i, rest, step.rest)
		}
	}
}

func TestOnlyAProcessThatSeldomSleepsHogsItsCore(t *testing.T) {
	const µs = time.Microsecond
	var u usage
	at, ran := time.Now(), time.Minute
	for _, step := range []struct {
		name       string
		slept, ran time.Duration
		hogs       bool
	}{
		{"at first", 0, 0, false},
		{"after a request", 2000 * µs, 200 * µs, false},
		{"and some messages", 0, 300 * µs, false},
		{"and another request, after a sync", 300 * µs, 200 * µs, false},
		{"in a burst", 0, 400 * µs, true},
		{"that goes on", 0, time.Second, true},
		{"after a sync in it", 500 * µs, 100 * µs, true},
		{"after a pause", mostLead, 100 * µs, false},
	} {
		at, ran = at.Add(step.slept+step.ran), ran+step.ran
		if hogs := u.hogs(at, ran); hogs != step.hogs {
			t.Errorf("%s: hogs is %v", step.name, hogs)
		}
	}
}
