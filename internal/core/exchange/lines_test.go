package exchange

import (
	"slices"
	"testing"
)

func TestARestatementThatIsBegunAgainAndAgainStillReachesEveryLine(t *testing.T) {
	all := make([]int, 5*pageLines+7)
	for i := range all {
		all[i] = i
	}
	var l Lines[int]
	seen := map[int]bool{}
	for range 6 {
		l.Restate(len(all))
		l.TakeRestated(all, func(line int) { seen[line] = true })
	}
	if len(seen) != len(all) {
		t.Fatalf("%d of %d lines were sent", len(seen), len(all))
	}

	// The last one covers every line by itself, although more are added meanwhile.
	clear(seen)
	l.Restate(len(all))
	for longer := slices.Concat(all, []int{-1, -2, -3}); l.Owed(); {
		l.TakeRestated(longer, func(line int) { seen[line] = true })
	}
	if len(seen) != len(all) || seen[-1] {
		t.Fatalf("%d of %d lines were sent", len(seen), len(all))
	}
}
