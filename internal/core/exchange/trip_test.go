package exchange

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// An edge that asks without pause, of a steward slower than its patience, must still learn the trip:
// its slack is sized by it.
func TestTripIsLearntFromASlowPeer(t *testing.T) {
	const trip, step = 300 * time.Millisecond, 10 * time.Millisecond
	e := End{trip: step}
	answers := map[unit.Mono]Header{}
	for now := unit.Mono(step); now < unit.Mono(10*time.Second); now = now.Add(step) {
		if h, ok := answers[now]; ok {
			e.Receive(now, h)
		}
		h := e.Next(now, true)
		answers[now.Add(trip)] = Header{Seq: h.Seq, Ack: h.Seq, Full: true}
	}
	if e.Trip() < trip*9/10 || e.Trip() > trip {
		t.Errorf("trip is %v", e.Trip())
	}
}

func TestAWaitThatTheOtherSideChoseIsNoPartOfTheTrip(t *testing.T) {
	var edge, leader End
	leader.Receive(0, edge.Next(0, true))
	answer := leader.Next(0, false)
	answer.Deferred = 20 * time.Millisecond
	if edge.Receive(unit.Mono(27*time.Millisecond), answer); edge.Trip() != 7*time.Millisecond {
		t.Errorf("the trip is %v, want 7ms", edge.Trip())
	}
}

// A quiet edge asks once in a few seconds, and its callers are told to wait for four trips.
func TestASlowSpellIsSoonForgotten(t *testing.T) {
	const trip = 10 * time.Millisecond
	var edge, leader End
	now := unit.Mono(0)
	for _, took := range []time.Duration{40 * trip, 40 * trip, trip, trip} {
		leader.Receive(now, edge.Next(now, true))
		now = now.Add(took)
		edge.Receive(now, leader.Next(now, false))
	}
	if edge.Trip() < trip || edge.Trip() > 2*trip {
		t.Errorf("the trip is %v after two of %v", edge.Trip(), trip)
	}
}
