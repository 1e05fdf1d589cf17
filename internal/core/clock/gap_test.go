package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

const (
	noon          unit.Time        = 1.8e18
	peerStopwatch unit.StopwatchID = 7
)

func after(d time.Duration) moment { return moment{time: noon.Add(d)} }

// logAtNoon ends at noon, when a peer's stopwatch showed a minute.
var logAtNoon = Account{Reaches: noon, Sightings: []Sighting{{Reading: Reading{peerStopwatch, unit.Mono(time.Minute)}, At: noon}}}

func peerAfter(d time.Duration) Reading { return Reading{peerStopwatch, unit.Mono(time.Minute + d)} }

func expectUncounted(t *testing.T, k *Count, least, most time.Duration) {
	t.Helper()
	end := noon.Add(time.Hour)
	if got := k.Leaps().Delay(noon-1, end, year).Sub(end) + k.Ahead(); got < least || got > most {
		t.Errorf("%v is uncounted, want %v to %v", got, least, most)
	}
}

func TestAGapIsMeasuredOnlyByTheStopwatchThatWasSighted(t *testing.T) {
	for name, c := range map[string]struct {
		reading     Reading
		least, most time.Duration
	}{
		"it ran through":       {peerAfter(time.Hour), 1800 * time.Millisecond, 1800 * time.Millisecond}, // It may have been fast by so much.
		"it saw half":          {peerAfter(30 * time.Minute), 30 * time.Minute, 31 * time.Minute},
		"it has been rebooted": {Reading{peerStopwatch + 1, unit.Mono(year)}, time.Hour, time.Hour},
		"it has gone back":     {peerAfter(-time.Second), time.Hour, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			k := &Count{own: 1}
			k.reopen(logAtNoon, after(0))
			k.read(c.reading, after(0))
			k.gain(time.Hour, after(time.Hour))
			k.trust(after(time.Hour))
			expectUncounted(t, k, c.least, c.most)
		})
	}
}

// The wall clocks come back an hour slow, and are put right later. What was admitted in between has not had that hour.
func TestASightingMeasuresOnlyTheFirstGapAfterIt(t *testing.T) {
	k := &Count{own: 1}
	k.reopen(logAtNoon, after(0))
	k.trust(after(0))
	k.read(peerAfter(time.Hour), after(0))
	k.gain(time.Hour, after(time.Hour))
	k.read(peerAfter(time.Hour), after(time.Hour))
	expectUncounted(t, k, time.Hour, time.Hour)
}

func TestASoundCorrectionMakesNoLeapAndIsForgottenInTime(t *testing.T) {
	k := &Count{own: 1}
	if k.gain(2*Accuracy, after(0)); len(k.Leaps()) > 0 || k.Ahead() != 2*Accuracy {
		t.Fatalf("the leaps are %v, and it is %v ahead", k.Leaps(), k.Ahead())
	}
	for minutes := range 130 {
		k.Forget(noon.Add(time.Duration(minutes)*time.Minute), time.Hour)
		if minutes <= 60 && k.Ahead() == 0 {
			t.Fatalf("it is forgotten after %d minutes", minutes)
		}
	}
	expectUncounted(t, k, 0, 0)
}

func TestNoSeriesOfGainsCountsTowardATTL(t *testing.T) {
	type entry struct{ began, counted unit.Time }
	for seed := range uint64(20) {
		r, k, now := rand.New(rand.NewPCG(seed, 0)), &Count{own: 1}, moment{time: noon}
		var entries []entry
		for range 200 {
			entries = append(entries, entry{now.time, unit.Time(now.mono)})
			passed, gained := time.Duration(r.Int64N(int64(time.Second))), time.Duration(r.Int64N(int64(300*time.Millisecond)))
			now = moment{now.time.Add(passed + gained), now.mono.Add(passed)}
			k.gain(gained, now)
			k.trust(now)
			for _, e := range entries { // Each has a ttl that the stopwatch has just failed to count.
				end := e.began + unit.Time(now.mono) - e.counted + 1
				if k.Leaps().Delay(e.began, end, year).Add(k.Ahead()) <= now.time {
					t.Fatalf("seed %d: an entry is due early", seed)
				}
			}
		}
		if len(k.Leaps()) > mostLeaps {
			t.Fatalf("seed %d: there are %d leaps", seed, len(k.Leaps()))
		}
	}
}

// A peer on the same machine reads the same stopwatch, but its reading may have been long on its way.
func TestANeighboursSlowReplyAddsNothingToARestartInOneBoot(t *testing.T) {
	at := func(d time.Duration) moment { return moment{noon.Add(d), unit.Mono(time.Minute + d)} }
	logOf := func(k *Count, d time.Duration) Account {
		return Account{Reaches: at(d).time, Leaps: k.Leaps(), Sightings: k.sightings(at(d))}
	}
	first, second, third := &Count{own: peerStopwatch}, &Count{own: peerStopwatch}, &Count{own: peerStopwatch}
	first.sight(peerAfter(300*time.Millisecond), noon)
	second.goOn(logOf(first, time.Second), at(2*time.Second))
	expectUncounted(t, second, 0, 0)
	second.sight(peerAfter(2*time.Second), at(2*time.Second).time)
	third.reopen(logOf(second, 3*time.Second), at(4*time.Second))
	third.trust(at(4 * time.Second))
	if len(third.Leaps()) > 0 {
		t.Errorf("a lost disk then leaves the leaps %v", third.Leaps())
	}
}
