package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

// A caller that times out sends its next call while the first still waits.
func TestNoWaitingAttemptTakesEffectAfterALaterAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		later   func(first call.Request) call.Request
		outcome call.Outcome
	}{
		"a repeat":    {func(r call.Request) call.Request { r.Wait = 0; return r }, call.Rejected},
		"other terms": {func(r call.Request) call.Request { r.Wait, r.Path = 0, "alt"; return r }, call.Rejected},
		"a Modify":    {func(r call.Request) call.Request { return call.Request{Op: call.Modify, ID: r.ID, Rate: mbps} }, call.NotFound},
		"a Release":   {func(r call.Request) call.Request { return call.Request{Op: call.Release, ID: r.ID} }, call.OK},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			first := c.reserve("bare", 600*mbps, waiting)
			answers := c.askAll(0, first, test.later(first))
			if !answers[0].Waited || answers[0].Outcome == call.OK || answers[1].Outcome != test.outcome {
				t.Fatalf("the answers are %+v", answers)
			}
			c.Run(2 * time.Second)
			c.uses(0, 0, 0, 0)
		})
	}
}

func TestARepeatThatWaitsTakesTheFirstAttemptsPlace(t *testing.T) {
	c := newCluster(t, network{})
	r := c.reserve("bare", 600*mbps, waiting)
	if answers := c.askAll(0, r, r); answers[0].Outcome != call.Rejected || answers[1].Outcome != call.OK {
		t.Fatalf("the answers are %+v", answers)
	}
	c.uses(0, 0, 600*mbps, 0)
}

func TestAReleaseDoesNotOvertakeItsOwnStream(t *testing.T) {
	c := newCluster(t, network{})
	live := c.reserve("bare", mbps, waiting)
	c.ask(0, live)
	answers := c.askAll(0,
		call.Request{Op: call.Modify, ID: live.ID, Rate: 600 * mbps, Wait: live.Wait, Stream: 1},
		call.Request{Op: call.Get, ID: live.ID, Stream: 1, Follows: true},
		call.Request{Op: call.Extend, ID: live.ID, TTL: hour, Stream: 1, Follows: true},
		call.Request{Op: call.Release, ID: live.ID, Stream: 1})
	for i, want := range []call.Outcome{call.Rejected, call.OK, call.OK, call.OK} {
		if answers[i].Outcome != want {
			t.Errorf("answer %d is %+v", i, answers[i])
		}
	}
	c.Run(2 * time.Second)
	c.uses(0, 0, 0, 0)
}
