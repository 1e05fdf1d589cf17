package clock

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestABorrowedTimeIsVouchedForOnlyOnceTheWallClockIsRight(t *testing.T) {
	for _, step := range []time.Duration{year, -year, time.Second, -time.Second} {
		b := newBench(step)
		b.run(time.Second, true)
		if b.expect(t, true); b.Answer(&wire.Ping{}).Trusted {
			t.Errorf("off by %v, it vouches for its time", step)
		}
		b.reading.Wall = b.truth
		b.run(time.Second, true)
		if b.expect(t, true); !b.Answer(&wire.Ping{}).Trusted {
			t.Errorf("put right by %v, it still does not vouch", step)
		}
	}
}

func TestABorrowedTimeDoesNotDriftAway(t *testing.T) {
	for _, ppm := range []int{-500, 500} {
		b := newBench(year)
		b.run(time.Second, true)
		for range 3600 {
			b.slew(t, time.Second, 0, ppm, true)
			b.expect(t, true)
		}
	}
}

func TestNoTimeIsBorrowedWithoutTwoSurePeersThatAgree(t *testing.T) {
	for name, second := range map[string]wire.Pong{"unsure": {}, "at odds": {Trusted: true, Time: unit.Time(time.Second)}} {
		b := newBench(year)
		for range 10 {
			b.run(time.Second, false)
			b.answer(1, 0)
			if b.Hear(2, &wire.Pong{Nonce: b.nonce, Sent: b.Mono(), Time: b.truth + second.Time, Trusted: second.Trusted}); b.Trusted() {
				t.Fatalf("it is trusted with a second peer that is %s", name)
			}
		}
	}
}

func TestUnevenDelayDoesNotKeepASoundClockUntrusted(t *testing.T) {
	b := newBench(-45 * time.Millisecond)
	b.run(time.Second, false)
	then := b.truth.Add(-5 * time.Millisecond)
	for peer := range unit.NodeID(3) {
		b.Hear(peer+1, &wire.Pong{Nonce: b.nonce, Sent: b.Mono().Add(-160 * time.Millisecond), Time: then, Trusted: true, Wall: then})
	}
	b.expect(t, true)
}

// Pings wait in a queue until a connection opens, and the replies then come at once.
func TestRepliesThatWereSlowOnTheWayOutPutNoTimeAhead(t *testing.T) {
	for _, wallError := range []time.Duration{0, year} {
		b := newBench(wallError)
		b.run(time.Second, false)
		for _, queued := range []time.Duration{700 * time.Millisecond, 300 * time.Millisecond, 150 * time.Millisecond, 0} {
			for peer := range unit.NodeID(3) {
				b.Hear(peer+1, &wire.Pong{Nonce: b.nonce, Sent: b.Mono().Add(-queued), Time: b.truth, Trusted: true, Wall: b.truth})
			}
			if lead := b.Now().Sub(b.truth); lead > 0 {
				t.Fatalf("with a wall clock off by %v, after pings that waited %v, the time is %v ahead", wallError, queued, lead)
			}
		}
		b.expect(t, true)
	}
}

func TestOnePeerThatIsALittleAheadLendsNobodyItsLead(t *testing.T) {
	b := newBench(year)
	for range 3 {
		b.run(time.Second, false)
		b.answer(2, 150*time.Millisecond)
		b.answer(1, 0)
		b.answer(2, 150*time.Millisecond)
	}
	if b.expect(t, true); b.Now() > b.truth {
		t.Errorf("the time is %v ahead", b.Now().Sub(b.truth))
	}
}
