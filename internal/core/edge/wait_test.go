package edge_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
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

func TestALowerSequenceLetsNothingOvertakeAWaitingEnsure(t *testing.T) {
	onStream := func(r *call.Request) { r.Stream = 1 }
	late := wish(2, "bare", 2*mbps, hasty)
	for name, story := range map[string]struct {
		stream call.StreamID
		next   []call.Request
		want   []call.Outcome
		leaves unit.Kbps
	}{
		"its batch's Modify":  {0, []call.Request{{Op: call.Modify, ID: "box", Rate: 8 * mbps, Follows: true}, late}, []call.Outcome{call.OK, call.OK, call.OK}, 8 * mbps},
		"its stream's Ensure": {1, []call.Request{wish(2, "bare", 2*mbps, hasty, onStream)}, []call.Outcome{call.OK, call.Overtaken}, 600 * mbps},
		"its stream's batch":  {1, []call.Request{{Op: call.Atomic, Parts: []call.Request{late}, Stream: 1}}, []call.Outcome{call.Rejected, call.Overtaken}, mbps},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			c.atOnce(0, wish(1, "bare", mbps))
			change := wish(3, "alt", 600*mbps)
			change.Stream = story.stream
			for i, a := range c.askAll(0, append([]call.Request{change}, story.next...)...) {
				if a.Outcome != story.want[i] {
					t.Errorf("answer %d is %+v", i, a)
				}
			}
			if got := c.get(0, "box"); got.Rate != story.leaves {
				t.Errorf("it leaves %+v", got)
			}
		})
	}
}

func TestARevocationEndsItsOwnTokensWaits(t *testing.T) {
	c := newCluster(t, network{})
	by := func(token string) func(*call.Request) {
		return func(r *call.Request) { r.Caller, r.Wait = token, call.MaxWait }
	}
	next, err := placement.RevokeToken(c.node(0).Plan(), plan.FoundingClientToken)
	if err != nil {
		t.Fatal(err)
	}
	c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { _, asks := m.(*wire.Report); return asks && from == 0 }
	answers := c.send(0, c.reserve("bare", 300*mbps, by(plan.FoundingClientToken)), patiently(atomically(c.reserve("bare", 300*mbps, by(plan.FoundingClientToken)))),
		c.reserve("bare", 300*mbps, by(plan.FoundingAdminToken)))
	c.onLeader("the plan is ordered", func(n *node.Node) error { return n.ProposePlan(next) })
	c.within(time.Second, "the edge hears of it", func() bool { return c.node(0).Plan().Version == next.Version })
	c.Run(50 * tick)
	c.Net.Blocked = func(unit.NodeID, unit.NodeID, wire.Message) bool { return false }
	c.Run(2 * time.Second)
	if answers[0].Outcome != call.Denied || answers[1].Outcome != call.Denied || answers[2].Outcome != call.OK {
		t.Errorf("the outcomes are %d, %d and %d", answers[0].Outcome, answers[1].Outcome, answers[2].Outcome)
	}
	c.uses(0, 0, 300*mbps, 0)
}
