package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const year = 365 * 24 * time.Hour

// bench is a clock with three peers that know the true time.
type bench struct {
	*Clock
	truth   unit.Time
	reading unit.Instant
}

func newBench(wallError time.Duration) *bench {
	b := &bench{truth: 1.8e18}
	b.reading.Wall = b.truth.Add(wallError)
	b.Clock = New(b.reading, b.truth.Add(-time.Hour), rand.New(rand.NewPCG(1, 2)))
	b.SetPeers([]unit.NodeID{1, 2, 3})
	return b
}

func (b *bench) run(d time.Duration, connected bool) {
	const step = 50 * time.Millisecond
	for range d / step {
		b.truth, b.reading = b.truth.Add(step), unit.Instant{Wall: b.reading.Wall.Add(step), Mono: b.reading.Mono.Add(step)}
		b.Advance(b.reading)
		var pongs []wire.Pong
		var from []unit.NodeID
		b.Poll(func(to unit.NodeID, p *wire.Ping) {
			pongs, from = append(pongs, wire.Pong{Nonce: p.Nonce, Sent: p.Sent, Time: b.truth, Trusted: true, Wall: b.truth}), append(from, to)
		})
		for i := range pongs {
			if connected {
				b.Hear(from[i], &pongs[i])
			}
		}
	}
}

// sleep lets time pass that the monotonic clock misses, of which the wall clock shows some.
func (b *bench) sleep(d, shown time.Duration) {
	b.truth, b.reading.Wall = b.truth.Add(d), b.reading.Wall.Add(shown)
	b.Advance(b.reading)
}

// answer is an instant reply from a sure peer whose clock is a little off.
func (b *bench) answer(from unit.NodeID, off time.Duration) {
	b.Hear(from, &wire.Pong{Nonce: b.nonce, Sent: b.reading.Mono, Time: b.truth.Add(off), Trusted: true})
}

func (b *bench) expect(t *testing.T, trusted bool) {
	t.Helper()
	if off := b.Now().Sub(b.truth); b.Trusted() != trusted || off > Tolerance || trusted && off < -Tolerance {
		t.Fatalf("trusted = %v, want %v; off by %v", b.Trusted(), trusted, off)
	}
}

func TestStartNeedsAPeer(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, false)
	b.expect(t, false)
	b.run(time.Second, true)
	b.expect(t, true)
	b.run(time.Minute, false)
	b.expect(t, true)
}

func TestStepWhileDownIsDisputedUntilCorrected(t *testing.T) {
	for _, step := range []time.Duration{year, -year, time.Second, -time.Second} {
		b := newBench(step)
		b.SetPeers([]unit.NodeID{1}) // Two would lend it their time.
		b.run(time.Second, true)
		if b.expect(t, false); !b.Disputed() {
			t.Fatalf("a step of %v is not disputed", step)
		}
		b.reading.Wall = b.truth
		b.run(time.Second, true)
		b.expect(t, true)
	}
}

func TestStepWhileRunningIsIgnored(t *testing.T) {
	for _, step := range []time.Duration{year, -year} {
		b := newBench(0)
		b.run(time.Second, true)
		b.reading.Wall = b.reading.Wall.Add(step)
		b.run(time.Second, false)
		b.expect(t, step < 0) // a leap ahead could be a suspension
		b.run(time.Second, true)
		b.expect(t, true)
	}
}

func TestALeapThatIsTakenBackNeedsNoPeer(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, true)
	b.Advance(unit.Instant{Wall: b.reading.Wall.Add(time.Minute), Mono: b.reading.Mono})
	b.expect(t, false)
	b.run(time.Second, false)
	b.expect(t, true)
}

func TestASuspensionDoesNotPassForALeapTakenBack(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, true)
	b.sleep(0, time.Minute)
	b.sleep(0, -2*time.Minute)
	b.sleep(time.Minute, time.Minute)
	b.expect(t, false)
}

func TestLeadCoversAClockThatIsAhead(t *testing.T) {
	for _, ahead := range []time.Duration{0, 150 * time.Millisecond} {
		b := newBench(ahead)
		b.run(time.Second, true)
		if want := ahead + Accuracy + creep; !b.Trusted() || b.Lead() != want {
			t.Errorf("%v ahead: trusted = %v, lead = %v, want %v", ahead, b.Trusted(), b.Lead(), want)
		}
		if b.run(time.Minute, false); b.Lead() < MaxLead || b.Lead() > MaxLead+maxDrift.of(time.Minute+time.Second) {
			t.Errorf("%v ahead and cut off: lead = %v", ahead, b.Lead())
		}
	}
}

func TestASmallStepAwayFromThePeersIsIgnored(t *testing.T) {
	for _, step := range []time.Duration{-107 * time.Millisecond, 107 * time.Millisecond} {
		b := newBench(0)
		b.run(time.Second, true)
		b.reading.Wall = b.reading.Wall.Add(step)
		if b.run(5*time.Second, true); !b.Trusted() || b.Now() != b.truth {
			t.Errorf("after a step of %v: trusted = %v, off by %v", step, b.Trusted(), b.Now().Sub(b.truth))
		}
	}
}

func TestSuspensionIsNoticed(t *testing.T) {
	for _, wallRan := range []bool{true, false} {
		b := newBench(0)
		b.run(5*time.Second, true)
		if b.truth = b.truth.Add(time.Hour); wallRan {
			b.reading.Wall = b.truth
		}
		b.run(2*time.Second, true)
		if b.expect(t, wallRan); b.Latest() < b.truth.Add(-Tolerance) {
			t.Fatalf("Latest is %v behind", b.truth.Sub(b.Latest()))
		}
	}
}

// What the other peers said before a freeze must not outvote the first to answer after it.
func TestAFrozenClockBelievesAPeerThatItHadNotHeard(t *testing.T) {
	for _, peersTrusted := range []bool{true, false} {
		b := newBench(0)
		answer := func(from unit.NodeID, trusted bool) {
			b.Hear(from, &wire.Pong{Nonce: b.nonce, Sent: b.reading.Mono, Time: b.truth, Trusted: trusted})
		}
		answer(1, true)
		b.expect(t, true)
		b.truth = b.truth.Add(time.Hour)
		if answer(2, peersTrusted); !peersTrusted {
			answer(3, false) // one that is unsure may have the wrong clock itself
		}
		b.expect(t, false)
	}
}

func TestALateReplyShowsOnlyThatTheClockIsBehind(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, 0, time.Second} {
		b := newBench(0)
		b.run(5*time.Second, true)
		b.Hear(1, &wire.Pong{Nonce: b.nonce + 1, Time: b.truth.Add(ahead), Trusted: true})
		b.expect(t, ahead <= 0)
		b.run(time.Second, true)
		b.expect(t, true)
	}
}

func TestLatestIsNotBehindAnySureReply(t *testing.T) {
	b := newBench(0)
	b.run(5*time.Second, true)
	for _, ahead := range []time.Duration{time.Second, time.Minute} { // the first changes the nonce
		b.Hear(1, &wire.Pong{Time: b.truth.Add(ahead), Trusted: true})
		if got := b.Latest().Sub(b.truth); got != ahead {
			t.Errorf("told of %v ahead, Latest is %v ahead", ahead, got)
		}
	}
}

func TestShortSuspensionsOfEveryNodeDoNotAddUp(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, true)
	for range 20 {
		const slept = 60 * time.Millisecond
		b.truth = b.truth.Add(slept + time.Second)
		b.reading = unit.Instant{Wall: b.truth, Mono: b.reading.Mono.Add(time.Second)}
		b.Advance(b.reading)
		for peer := range unit.NodeID(3) { // the peers are just like it
			b.Hear(peer+1, b.Answer(&wire.Ping{Nonce: b.nonce, Sent: b.reading.Mono}))
		}
		if behind := b.truth.Sub(b.Now()); !b.Trusted() || behind > 0 {
			t.Fatalf("trusted = %v, behind by %v", b.Trusted(), behind)
		}
	}
}

func TestAWallClockThatLeadsIsOfferedOnlyAsFarAsSuspensionsExplain(t *testing.T) {
	for lead, want := range map[time.Duration]time.Duration{-time.Second: 0, 0: 0, jump: jump, maxSlip: maxSlip, maxSlip + 1: 0, year: 0} {
		b := newBench(0)
		b.run(time.Second, true)
		b.reading.Wall = b.reading.Wall.Add(lead)
		b.Advance(b.reading)
		for peer := range unit.NodeID(3) { // they keep it from adopting that clock
			b.answer(peer+1, -100*time.Millisecond)
		}
		pong := b.Answer(&wire.Ping{Sent: b.Mono()})
		if got := b.Stated(pong).Sub(b.truth); !pong.Trusted || got != want || b.Now() != b.truth {
			t.Errorf("with the wall clock %v ahead, it answers %+v: %v ahead, want %v", lead, pong, got, want)
		}
	}
}

func TestWhatItWasToldCountsOnlyUntilItIsTrustedAgain(t *testing.T) {
	b := newBench(0)
	b.run(5*time.Second, true)
	b.Hear(1, &wire.Pong{Time: b.truth.Add(time.Hour), Trusted: true})
	b.Hear(2, &wire.Pong{Time: b.truth.Add(year)})
	if got := b.Latest().Sub(b.truth); got != time.Hour {
		t.Errorf("a sure peer said an hour and an unsure one a year; Latest is %v ahead", got)
	}
	b.run(5*time.Second, true)
	b.expect(t, true)
	b.sleep(time.Second, time.Second)
	if b.expect(t, false); b.Latest() != b.truth {
		t.Errorf("at the next doubt, Latest is %v ahead", b.Latest().Sub(b.truth))
	}
}

func TestASuspensionShowsOnAWallClockThatIsBehind(t *testing.T) {
	for _, behind := range []time.Duration{90 * time.Millisecond, 150 * time.Millisecond, year} {
		for _, naps := range []time.Duration{1, 3} {
			b := newBench(0)
			b.run(5*time.Second, true)
			b.sleep(0, -behind)
			b.expect(t, true)
			for range naps {
				b.sleep(150*time.Millisecond/naps, 150*time.Millisecond/naps)
			}
			b.expect(t, false)
			b.run(time.Second, true)
			b.expect(t, true)
		}
	}
}

func TestAPeerThatGainsOnADisputedClockShowsAFreeze(t *testing.T) {
	b := newBench(-230 * time.Millisecond)
	b.answer(2, 50*time.Millisecond)
	b.answer(1, -50*time.Millisecond)
	if b.answer(2, 50*time.Millisecond); !b.Trusted() {
		t.Fatal("a peer that repeats itself outweighs one that agrees")
	}
	b.sleep(50*time.Millisecond, 0)
	b.answer(2, 50*time.Millisecond)
	b.expect(t, false)
}

func TestADisputeFromBeforeAFreezeDoesNotConfirmTheWallClock(t *testing.T) {
	b := newBench(-180 * time.Millisecond)
	b.answer(2, 30*time.Millisecond)
	b.answer(1, -50*time.Millisecond)
	b.expect(t, true)
	b.sleep(time.Second, 50*time.Millisecond) // the wall clock is now within reach of what peer 2 said
	b.answer(3, 0)
	b.expect(t, false)
}

func TestOnlyAReplyThatAgreesMakesAClockTrusted(t *testing.T) {
	b := newBench(-230 * time.Millisecond)
	b.answer(1, 0)
	b.answer(2, 0)
	b.sleep(time.Second, 50*time.Millisecond) // the wall clock is now within reach of what they said
	b.answer(3, 0)
	b.expect(t, false)
}

func TestAReplyDoesNotSpeakForASuspensionAfterItsPing(t *testing.T) {
	b := newBench(0)
	b.run(5*time.Second, true)
	b.sleep(0, -90*time.Millisecond)
	var held *wire.Pong
	b.pingAt = 0
	b.Poll(func(_ unit.NodeID, p *wire.Ping) {
		held = &wire.Pong{Nonce: p.Nonce, Sent: p.Sent, Time: b.truth, Trusted: true}
	})
	b.sleep(time.Second, 70*time.Millisecond)
	b.Hear(1, held)
	b.sleep(70*time.Millisecond, 70*time.Millisecond)
	b.expect(t, false)
}

func TestAWallClockThatRunsSlowDoesNotDragTheTime(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, true)
	for range 1000 {
		b.reading.Wall = b.reading.Wall.Add(-4 * time.Millisecond)
		b.run(50*time.Millisecond, false)
	}
	b.expect(t, true)
}

func TestAReplyThatADisputeHasOvertakenConfirmsNothing(t *testing.T) {
	b := newBench(0)
	slow := &wire.Pong{Nonce: b.nonce, Time: b.truth, Trusted: true}
	b.sleep(time.Second, 0)
	b.answer(1, 0)
	b.Hear(2, slow)
	b.expect(t, false)
}

func TestAPeersMendedClockDoesNotHideAFreeze(t *testing.T) {
	b := newBench(0)
	b.answer(1, time.Second)
	b.answer(2, 0)
	b.expect(t, true)
	b.sleep(900*time.Millisecond, 0)
	b.answer(1, 0)
	b.expect(t, false)
}

// The times of two nodes can both be off while every wall clock is right, if a wrong one has just been corrected.
func TestBoundsCoverTimesThatAreOffTogether(t *testing.T) {
	for _, off := range []time.Duration{90 * time.Millisecond, -90 * time.Millisecond} {
		b := newBench(off)
		pong := &wire.Pong{Nonce: b.nonce, Time: b.truth.Add(off), Trusted: true, Wall: b.truth}
		b.Hear(1, pong)
		b.reading.Wall = b.truth
		b.Advance(b.reading)
		if !b.Trusted() || b.Now() != b.truth.Add(off) {
			t.Fatalf("trusted = %v, and the time is off by %v, want %v", b.Trusted(), b.Now().Sub(b.truth), off)
		}
		if b.Lead() < off || b.Lag() < -off {
			t.Errorf("off by %v: lead = %v, lag = %v", off, b.Lead(), b.Lag())
		}
	}
}

func TestLagCoversAClockThatIsBehind(t *testing.T) {
	b := newBench(-150 * time.Millisecond)
	b.run(time.Second, true)
	if want := 150*time.Millisecond + Accuracy + creep; !b.Trusted() || b.Lag() != want || b.Lead() != Accuracy+creep {
		t.Errorf("trusted = %v, lead = %v, lag = %v, want %v", b.Trusted(), b.Lead(), b.Lag(), want)
	}
}

// A monotonic clock that nothing disciplines drifts from the wall clock, and on one host every node's does so alike.
func TestDriftDoesNotAddUp(t *testing.T) {
	for _, gain := range []time.Duration{100 * time.Microsecond, -100 * time.Microsecond} {
		b := newBench(0)
		b.run(time.Second, true)
		for range time.Hour / time.Second {
			b.truth, b.reading = b.truth.Add(time.Second), unit.Instant{Wall: b.reading.Wall.Add(time.Second), Mono: b.reading.Mono.Add(time.Second + gain)}
			b.Advance(b.reading)
			b.Poll(func(to unit.NodeID, p *wire.Ping) {
				b.Hear(to, &wire.Pong{Nonce: p.Nonce, Sent: p.Sent, Time: b.Now(), Trusted: true})
			})
		}
		b.expect(t, true)
	}
}

func TestAFastClockDoesNotRunAheadWhileCutOff(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, true)
	for range time.Hour / time.Second {
		b.reading.Mono = b.reading.Mono.Add(100 * time.Microsecond)
		b.run(time.Second, false)
	}
	b.expect(t, true)
}

func TestALogFromAfterAHiddenFreezeWithdrawsTrust(t *testing.T) {
	b := newBench(0)
	b.run(time.Second, true)
	b.NotBefore(b.truth.Add(Tolerance / 2))
	b.expect(t, true)
	b.sleep(time.Second, 0)
	b.NotBefore(b.truth)
	b.run(time.Second/2, false)
	b.expect(t, false)
	b.sleep(0, time.Second)
	b.run(time.Second, true)
	b.expect(t, true)
}
