package intake

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALastingBacklogIsAFlood(t *testing.T) {
	for name, c := range map[string]struct {
		stints int
		rest   time.Duration
		floods bool
	}{
		"no rest":                         {1, 0, true},
		"a fifth of the time":             {1, 4 * stintTime, true},
		"a twentieth of the time":         {1, 19 * stintTime, false},
		"4 ms of work ten times a second": {20, 100 * time.Millisecond, false},
	} {
		var b backlog
		var now time.Duration
		flooded := false
		for range 1000 {
			for range c.stints {
				b.add(now)
				now += stintTime
			}
			flooded = flooded || b.floods(now)
			now += c.rest
		}
		if flooded != c.floods || b.floods(now+mostBacklog) {
			t.Errorf("%s: it flooded: %t, and does after it has stopped: %t", name, flooded, b.floods(now+mostBacklog))
		}
	}
}

func TestAFloodStandsAsideForAnothersDecisionButKeepsHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func(was time.Time) { start = was }(start)
		start = time.Now()
		l := new(Listener)
		quiet, loud := &Conn{listener: l}, &Conn{listener: l}
		quiet.party.Store(partyAmong(2))
		loud.party.Store(partyAmong(2))
		share := func(c *Conn, stints int) float64 {
			began := time.Now()
			for range stints {
				l.rounds.begun.Add(1) // The network has been looked at.
				c.Pause()
				time.Sleep(stintTime)
			}
			return float64(stints) * float64(stintTime) / float64(time.Since(began))
		}
		if got := share(loud, 100); got != 1 {
			t.Errorf("alone, a flood has %.2f of the time", got)
		}
		if loud.BeginUrgent(loud.Party()) || !quiet.BeginUrgent(quiet.Party()) {
			t.Fatal("the quiet party's decision, and no other, should be urgent")
		}
		deciding := time.Now()
		time.AfterFunc(time.Millisecond, quiet.EndUrgent)
		if share(quiet, 2); time.Since(deciding) != 2*stintTime {
			t.Error("the quiet party has waited for itself")
		}
		if share(loud, 1); time.Since(deciding) != time.Millisecond+stintTime {
			t.Errorf("the flood's stint ended %v after a decision of 1ms began", time.Since(deciding))
		}
		var other sync.WaitGroup
		other.Go(func() {
			for range 1000 { // None of these ends.
				quiet.BeginUrgent(quiet.Party())
				time.Sleep(stintTime)
			}
		})
		if got := share(loud, 400); got < 0.49 || got > 0.6 {
			t.Errorf("beside endless decisions, a flood has %.2f of the time", got)
		}
		other.Wait()
	})
}
