package intake

import (
	"testing"
	"testing/synctest"
	"time"
)

func timeAside(c *Conn, p *Party) time.Duration {
	began := time.Now()
	p.heavy.standAside(&c.listener.rounds, p)
	return time.Since(began)
}

func TestABacklogStandsAsideForOtherPartiesShortCallsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, loud, quiet := &Conn{listener: new(Listener)}, new(Party), new(Party)
		c.BeginShortCall(loud)
		if own := timeAside(c, loud); own != 0 {
			t.Errorf("it waits %v for its own call", own)
		}
		const answered = longestAside / 4
		c.BeginShortCall(quiet)
		time.AfterFunc(answered, func() { c.EndShortCall(quiet) })
		if during, after := timeAside(c, loud), timeAside(c, loud); during != answered || after != 0 {
			t.Errorf("it waits %v for a call that takes %v, and then %v", during, answered, after)
		}
	})
}

func TestACallThatIsNeverAnsweredTakesAQuarterOfABacklogsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, loud, quiet := &Conn{listener: new(Listener)}, new(Party), new(Party)
		c.BeginShortCall(quiet)
		var aside, worked time.Duration
		for ; worked < time.Second; worked += stintTime {
			wait := timeAside(c, loud)
			if aside += wait; wait > longestAside {
				t.Fatalf("it waits %v at once", wait)
			}
			time.Sleep(stintTime)
		}
		if aside < worked/3 || aside > worked/3+longestNaps+longestAside {
			t.Errorf("it stands aside for %v and works for %v", aside, worked)
		}
	})
}

func TestTheCallsOfAPartyThatIsBehindHaveNoPrecedence(t *testing.T) {
	c, loud := &Conn{listener: new(Listener)}, new(Party)
	loud.light.tooShort.Store(stintsBehind)
	loud.light.ends.Store(int64(sinceStart() + time.Hour))
	if precedes := c.BeginShortCall(loud); precedes {
		t.Error("a flood's call has precedence")
	}
	loud.light.ends.Store(int64(sinceStart() - caughtUp))
	if precedes := c.BeginShortCall(loud); !precedes {
		t.Error("a call has none after the flood")
	}
}
