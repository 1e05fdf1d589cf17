package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestABatteryClockGivesTheTimeOnlyIfItCanHaveRunThroughTheDowntime(t *testing.T) {
	const lease = 10 * time.Minute
	lastWrite := unit.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	for name, c := range map[string]struct {
		showed, counted, wallCounted time.Duration
		trusted                      bool
		behind                       time.Duration
	}{
		"both clocks agree":              {time.Duration(lastWrite), time.Minute, time.Minute, true, maxDrift.of(time.Minute)},
		"the wall clock is slow":         {time.Duration(lastWrite), time.Minute, -time.Hour, true, 0},
		"it may have stood still":        {time.Duration(lastWrite), time.Minute, time.Hour, true, 59 * time.Minute},
		"the downtime is beyond a lease": {time.Duration(lastWrite), time.Hour, time.Hour, false, 0},
		"it has gone back":               {time.Duration(lastWrite), -time.Minute, time.Minute, false, 0},
		"its battery was already dead":   {30 * time.Second, 5 * time.Second, 5 * time.Second, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			now := unit.Instant{Wall: lastWrite.Add(c.wallCounted), Mono: unit.Mono(time.Second)}
			k := New(now, lastWrite, rand.New(rand.NewPCG(1, 1)))
			k.SetPeers([]unit.NodeID{1, 2})
			k.SetStopwatch(7)
			k.TakeLog(Account{Reaches: lastWrite, Sightings: []Sighting{{Reading: Reading{battery, unit.Mono(c.showed)}, At: lastWrite}}}, false)
			k.ReadBattery(c.showed+c.counted, now.Mono)
			k.Reckon(lease)
			behind, measured := k.Behind()
			if k.Trusted() != c.trusted || measured != c.trusted {
				t.Fatalf("trusted is %v, and measured is %v", k.Trusted(), measured)
			}
			if c.trusted && (k.Now() != lastWrite.Add(c.counted) || behind < c.behind+MaxLead || behind > c.behind+time.Second) {
				t.Errorf("it has counted %v, and may be behind by %v", k.Now().Sub(lastWrite), behind)
			}
		})
	}
}

// A late measure has just shortened a leap, and so has lowered the sightings that the log then got.
func TestWhatASightingHasGivenUpStillCountsAgainstALease(t *testing.T) {
	lastWrite := unit.TimeOf(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	logged := tape{sightings: []Sighting{{Reading: Reading{battery, unit.Mono(lastWrite)}, At: lastWrite}}}
	logged.deduct(time.Minute)
	now := unit.Instant{Wall: lastWrite, Mono: unit.Mono(time.Second)}
	k := New(now, lastWrite, rand.New(rand.NewPCG(1, 1)))
	k.SetPeers([]unit.NodeID{1, 2})
	k.SetStopwatch(7)
	k.TakeLog(Account{Reaches: lastWrite, Sightings: logged.sightings}, false)
	k.ReadBattery(time.Duration(lastWrite)+5*time.Minute, now.Mono)
	if k.Reckon(10 * time.Minute); k.Now().Sub(lastWrite) != 5*time.Minute {
		t.Errorf("of five minutes it has counted %v", k.Now().Sub(lastWrite))
	}
}
