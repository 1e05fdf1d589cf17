package chaos

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

const hintsGiven = "hints"

// drawsHints goes by the seed alone, so that the other seeds keep their stories.
func drawsHints(seed uint64) bool { return seed%7 == 6 }

// startHints has further clients give hints. Their Reserves come at once, in time, too late, on other terms or never.
func (t *trial) startHints() {
	followed := pick(t.rand, 0, 0.5, 0.95)
	t.every(t.millis(20, 60, 200), &t.quiet, func() {
		m := t.half(pick(t.rand, t.hot, t.anyEdge()))
		r := t.drawRequest(m)
		if r.Op != call.Reserve {
			return
		}
		t.counts[hintsGiven]++
		if t.chance(0.2) {
			t.HintAndAsk(m, r)
			return
		}
		hinted := r
		hinted.Rate *= pick[unit.Kbps](t.rand, 1, 1, 1, 30)
		t.Hint(m, hinted)
		if t.chance(followed) {
			t.After(t.between(100*time.Microsecond, 2*policy.HintLife), func() {
				if !t.quiet {
					t.send(m, r)
				}
			})
		}
	})
	t.watchHints(map[*world.Machine]int{})
}

// watchHints fails an edge that goes on serving with a hint for several of its lives after the clients have stopped.
func (t *trial) watchHints(outlived map[*world.Machine]int) {
	const lives = 3
	for _, m := range t.Machines {
		outlived[m]++
		if v := t.Check.View(m); !t.quiet || !m.Running() || !v.Ready || v.Hints.Standing == 0 {
			outlived[m] = 0
		} else if outlived[m] > lives {
			t.Check.Fail(check.BadHint, "%v still has %d hints", m, v.Hints.Standing)
		}
	}
	t.After(policy.HintLife, func() { t.watchHints(outlived) })
}
