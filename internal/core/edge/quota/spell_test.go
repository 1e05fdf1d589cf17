package quota

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestALinkThatFillsAgainAdvisesAShortWaitAgain(t *testing.T) {
	const refused = 25 * unit.Mbps
	for name, c := range map[string]struct {
		after    time.Duration
		fits     unit.Kbps
		linkFull bool
		want     time.Duration
	}{
		"there was room for the rate":             {time.Second, refused, false, 0},
		"there was room when nobody asked for it": {time.Hour, 64, false, 0},
		"there was room only for less":            {time.Second, 64, false, RetryLater},
		"one was lucky on the full link":          {time.Hour, refused, true, RetryLater},
	} {
		var s spells
		now := unit.Mono(0).Add(time.Minute)
		s.refuse(0, refused, true)
		s.refuse(now, refused, true)
		s.fit(now.Add(c.after), c.fits, c.linkFull)
		if wait := s.refuse(now.Add(c.after), refused, true); wait != c.want {
			t.Errorf("%s: the advice is %v", name, wait)
		}
	}
}

func TestRoomThatComesAndGoesForSmallRatesKeepsALargeOnesAdviceLong(t *testing.T) {
	const small, large = 400 * unit.Mbps, 4000 * unit.Mbps
	var s spells
	for since := time.Duration(0); since < 20*time.Second; since += time.Second {
		now := unit.Mono(0).Add(since)
		if wait := s.refuse(now, large, false); wait != min(since/10, RetryLater) {
			t.Fatalf("after %v the large rate is advised %v", since, wait)
		}
		if wait := s.refuse(now, small, false); wait != 0 {
			t.Fatalf("after %v the small rate, which has just fitted, is advised %v", since, wait)
		}
		s.fit(now, small, false)
	}
}
