package scenario

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// Links are sized by the formula and filled by the draws, so the two must agree.
func TestHoldFormulasMatchTheDraws(t *testing.T) {
	const draws = 400_000
	r := rand.New(rand.NewPCG(1, 2))
	h := newMixedHolds(time.Minute, 3*time.Second, 0.5)
	for _, s := range []float64{0.5, 10, 120, 3600, h.lasting.most} {
		var live, ended float64
		for range draws {
			live += min(h.draw(r), s) / draws
			if h.drawRemaining(r) <= s {
				ended += 1.0 / draws
			}
		}
		if want := h.liveAfter(s); math.Abs(live/want-1) > 0.02 {
			t.Errorf("after %v s, %.2f are live; the formula says %.2f", s, live, want)
		}
		if want := h.liveAfter(s) / h.mean(); math.Abs(ended-want) > 0.005 {
			t.Errorf("after %v s, %.4f of the standing have ended; the formula says %.4f", s, ended, want)
		}
	}
}
