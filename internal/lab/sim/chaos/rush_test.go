package chaos

import (
	"testing"
	"time"
)

// RushFault comes in only one seed of 120, so the test below inflicts it.
const RushFault = faultPrefix + "disk lost in a rush"

func TestADiskThatIsLostInARushAmongOtherFaultsBreaksNoPromise(t *testing.T) {
	const trials = 40
	var rush fault
	for _, f := range faults {
		if faultPrefix+f.name == RushFault && f.weight > 0 && f.focus&disks != 0 {
			rush = f
		}
	}
	if rush.strike == nil {
		t.Fatal("the fault has left the mix")
	}
	var lost uint64
	for seed, ran := uint64(0), 0; ran < trials; seed++ {
		if drawFocus(randOf(seed)) != disks {
			continue
		}
		ran++
		trial := newTrial(seed, nil)
		violation := trial.Play(func() {
			trial.every(500*time.Millisecond, &trial.calm, func() {
				if trial.counts[RushFault] == 0 {
					trial.inflict(rush)
				}
			})
			trial.script()
		})
		if violation != nil {
			t.Errorf("seed %d: %v", seed, violation)
		}
		lost += trial.counts[rushedDisks]
	}
	if t.Logf("%d disks were lost in a rush", lost); lost < trials/4 {
		t.Error("that is too few")
	}
}
