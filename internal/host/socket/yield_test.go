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
