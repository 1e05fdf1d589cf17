package chaos

import (
	"testing"
	"time"
)

func TestNodesLoseTheirBarsAfterALoneMemberIsCloned(t *testing.T) {
	const most = 150 // About one in ten such seeds does the rarer of the two.
	var wiped, putBack uint64
	for seed, tried := uint64(0), 0; wiped == 0 || putBack == 0; seed++ {
		if p := newTrial(seed, nil).Plan(); !p.HasStewardMachines() || len(p.Hosts()) > 1 {
			continue
		}
		if tried++; tried > most {
			t.Fatalf("%d seeds with one steward machine wiped %d nodes after its clone, and put back %d", most, wiped, putBack)
		}
		counts := Run(seed, nil).Counts
		wiped, putBack = wiped+counts[barsWiped], putBack+counts[barsPutBack]
	}
}

func TestAnOrderToBreakGoesWithACopyOfTheDiskThatHasIt(t *testing.T) {
	for _, exact := range []bool{false, true} {
		for _, takenAfter := range []bool{false, true} {
			trial := newTrial(0, nil)
			trial.enrol(trial.Machines, 0)
			old := trial.Machines[0]
			before := trial.imageOf(old)
			trial.Check.Insists(old)
			trial.giveNodeAway(old, map[bool]*image{false: before, true: trial.imageOf(old)}[takenAfter], exact)
			if got := trial.Check.Insisting(trial.Machines[0]); got != takenAfter {
				t.Errorf("exact %v, taken after the order %v: the new machine has the order: %v", exact, takenAfter, got)
			}
		}
	}
}

func TestASpanFromZeroIsRefused(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it drew a duration")
		}
	}()
	newTrial(0, nil).between(0, time.Second)
}
