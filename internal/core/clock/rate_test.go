package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func (b *bench) expectOnTime(t *testing.T, ppm int) {
	t.Helper()
	if off := b.Now().Sub(b.truth); !b.Trusted() || off.Abs() > creep {
		t.Errorf("with a drift of %d ppm: trusted = %v, off by %v", ppm, b.Trusted(), off)
	}
}

func TestAnyOscillatorThatLinuxAllowsRidesOutACutUnmeasured(t *testing.T) {
	for _, ppm := range []int{-500, -450, 450, 500} {
		b := newBench(0)
		b.run(time.Second, true)
		b.slew(t, 4*time.Hour, 0, ppm, false)
		b.expectOnTime(t, ppm)
	}
}

func TestAWorseOscillatorIsMeasuredAndAllowedFor(t *testing.T) {
	for _, ppm := range []int{-2500, -450, 0, 30, 450, 2500} {
		b := newBench(0)
		b.slew(t, 15*time.Second, 0, ppm, true)
		if v := b.View(); !v.Measured || max(v.GainPPM-int64(ppm), int64(ppm)-v.GainPPM) > 10 {
			t.Errorf("a drift of %d ppm is reported as %+v", ppm, v)
		}
		b.Clock = Resume(b.reading, b.Now(), b.Memo(), rand.New(rand.NewPCG(3, 4)))
		b.SetPeers([]unit.NodeID{1, 2, 3})
		b.slew(t, time.Hour, 0, ppm, false)
		b.expectOnTime(t, ppm)
		b.reading.Wall = b.reading.Wall.Add(-year) // Now only the measurement keeps capacity from being freed early.
		b.slew(t, time.Hour, 0, ppm, false)
	}
}

func TestAFaultyWallClockIsNotTakenForDrift(t *testing.T) {
	for _, ppm := range []int{-4000, -500, 500, 4000} {
		b := newBench(0)
		b.slew(t, time.Minute, 0, 0, true)
		b.slew(t, 30*time.Second, ppm, 0, true)
		if gain := b.View().GainPPM; max(gain, -gain) > int64(wander) {
			t.Errorf("a slew of %d ppm made the oscillator measure %d", ppm, gain)
		}
	}
}

func TestAShortFreezeIsNotTakenForDrift(t *testing.T) {
	b := newBench(0)
	for range 10 {
		b.run(15*time.Second, true)
		b.sleep(80*time.Millisecond, 80*time.Millisecond)
	}
	if v := b.View(); !v.Measured || v.GainPPM != 0 {
		t.Errorf("the oscillator is reported as %+v", v)
	}
}

func TestALongMeasurementLetsAFaultyWallClockDoLess(t *testing.T) {
	b := newBench(0)
	b.slew(t, 9*time.Hour, 0, 0, true)
	b.slew(t, time.Minute, 500, 0, false)
	if dragged := b.Now().Sub(b.truth); dragged > 15*time.Millisecond {
		t.Errorf("a minute of ntpd's slew moved the time by %v", dragged)
	}
}
