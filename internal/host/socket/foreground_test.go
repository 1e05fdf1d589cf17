package socket

import (
	"testing"
	"testing/synctest"
	"time"
)

func waited(f *Foreground) time.Duration {
	began := time.Now()
	f.makeWay()
	return time.Since(began)
}

func TestABurstWaitsForForegroundWorkButNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncTime = 400 * time.Microsecond
		var f Foreground
		check := func(when string, want time.Duration) {
			t.Helper()
			if got := waited(&f); got != want {
				t.Errorf("%s: waited %v, want %v", when, got, want)
			}
		}
		check("with no work", 0)
		f.Begin()
		time.AfterFunc(syncTime, f.End)
		check("during a sync", syncTime)
		f.Begin()
		check("when the next sync follows at once", 0)
		time.Sleep(syncTime)
		check("when that sync stalls", longestWait)
		time.Sleep(time.Second)
		check("when it still stalls", 0)
	})
}
