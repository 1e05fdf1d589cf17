package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// slew runs with a wall clock and a monotonic clock that gain so many parts a million on the true
// time. It fails if capacity would be freed early.
func (b *bench) slew(t *testing.T, d time.Duration, wallPPM, monoPPM int, connected bool) {
	t.Helper()
	const step = 50 * time.Millisecond
	for range d / step {
		b.reading.Wall = b.reading.Wall.Add(step * time.Duration(wallPPM) / 1e6)
		b.reading.Mono = b.reading.Mono.Add(step * time.Duration(monoPPM) / 1e6)
		if b.run(step, connected); b.Earliest() > b.truth {
			t.Fatalf("wall %d ppm, monotonic %d ppm, connected %v: Earliest is %v after the true time", wallPPM, monoPPM, connected, b.Earliest().Sub(b.truth))
		}
	}
}

func TestNoSlewFreesCapacityEarly(t *testing.T) {
	for _, wall := range []int{0, 50, 100, 290, 500, 5000, 83_333, -100, -500, -83_333} {
		for _, mono := range []int{-500, 0, 500} {
			for _, connected := range []bool{true, false} {
				b := newBench(Accuracy)
				b.run(time.Second, true)
				b.slew(t, time.Hour, wall, mono, connected)
			}
		}
	}
}

func TestAFastSlewLeavesAConnectedNodeOnTime(t *testing.T) {
	for _, ppm := range []int{83_333, -83_333} {
		b := newBench(0)
		b.run(time.Second, true)
		b.slew(t, time.Minute, ppm, 0, true)
		if off := b.Now().Sub(b.truth); !b.Trusted() || off.Abs() > creep {
			t.Errorf("after a slew of %d ppm: trusted = %v, off by %v", ppm, b.Trusted(), off)
		}
	}
}

func TestACutOffNodeKeepsUpWithASoundWallClock(t *testing.T) {
	for _, mono := range []int{-100, 100} {
		b := newBench(0)
		b.run(time.Second, true)
		b.slew(t, 4*time.Hour, 0, mono, false)
		if off := b.Now().Sub(b.truth); !b.Trusted() || off.Abs() > time.Millisecond {
			t.Errorf("with a drift of %d ppm: trusted = %v, off by %v", mono, b.Trusted(), off)
		}
	}
}

func TestTwoSurePeersThatAreBehindDelayFreeing(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, true)
	if b.answer(1, -5*time.Second); b.Lead() > MaxLead+time.Millisecond {
		t.Errorf("one wrong peer made the lead %v", b.Lead())
	}
	if b.answer(2, -5*time.Second); b.Lead() < 5*time.Second {
		t.Errorf("with two peers 5 s behind, the lead is %v", b.Lead())
	}
}

func TestARestartInTheSameBootIsAPause(t *testing.T) {
	for step, trusted := range map[time.Duration]bool{0: true, -year: true, 5 * time.Second: false} {
		b := newBench(0)
		b.run(time.Second, true)
		memo := b.Memo()
		b.slew(t, time.Hour, 0, -100, false)
		b.reading.Wall = b.reading.Wall.Add(step)
		b.Clock = Resume(b.reading, b.truth.Add(-time.Hour), memo, rand.New(rand.NewPCG(3, 4)))
		b.SetPeers([]unit.NodeID{1, 2, 3})
		if behind := b.truth.Sub(b.Now()); b.Trusted() != trusted || behind < 0 || behind > b.Lag() {
			t.Errorf("after a step of %v: trusted = %v, behind by %v", step, b.Trusted(), behind)
		}
	}
}

func TestAnUntrustedClockLeavesNoMemo(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, true)
	if b.sleep(time.Minute, time.Minute); b.Memo() != (Memo{}) {
		t.Errorf("after a leap, the memo is %+v", b.Memo())
	}
}

// The peers are as far ahead as sound clocks may be, the oscillator is as fast, and the faulty wall clock runs away.
func TestAConfirmedTimeStaysWithinMaxLeadForASamplesLife(t *testing.T) {
	trusted := 0
	for off := Tolerance; off <= MaxLead; off += time.Millisecond {
		b := newBench(off)
		b.answer(1, Accuracy)
		if b.Trusted() {
			trusted++
		}
		for range sampleLife / time.Second {
			gained := time.Second + maxDrift.of(time.Second)
			b.truth, b.reading = b.truth.Add(time.Second), unit.Instant{Wall: b.reading.Wall.Add(gained + time.Millisecond), Mono: b.reading.Mono.Add(gained)}
			if b.Advance(b.reading); b.Trusted() && b.Now().Sub(b.truth) > MaxLead {
				t.Fatalf("a clock that began %v ahead is trusted at %v ahead", off, b.Now().Sub(b.truth))
			}
		}
	}
	if trusted == 0 {
		t.Fatal("none of these clocks was confirmed")
	}
}
