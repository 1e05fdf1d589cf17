package clock

import (
	"math/rand/v2"
	"testing"

	"headroom/internal/core/unit"
)

func TestAClockThatHearsNobodyIsDisputedOnTheHostsWord(t *testing.T) {
	c := New(unit.Instant{Wall: 1 << 60, Mono: 1}, 0, rand.New(rand.NewPCG(1, 1)))
	c.SetPeers([]unit.NodeID{1})
	for _, word := range []bool{false, true, false} {
		if c.SetWallDisputed(word); c.Disputed() != word {
			t.Errorf("on the word %v, it is disputed: %v", word, c.Disputed())
		}
	}
}
