package chaos

import (
	"slices"
	"strings"
	"testing"
)

// RushFault comes in only one seed of 120, so the test below gives it more weight.
const RushFault = faultPrefix + "disk lost in a rush"

func TestADiskThatIsLostInARushAmongOtherFaultsBreaksNoPromise(t *testing.T) {
	const trials, least = 80, 10
	rush := &faults[slices.IndexFunc(faults, func(f fault) bool { return faultPrefix+f.name == RushFault })]
	defer func(usual int) { rush.weight = usual }(rush.weight)
	rush.weight *= 50

	judged := 0
	for seed, ran := uint64(0), 0; ran < trials; seed++ {
		if drawFocus(randOf(seed)) != disks {
			continue
		}
		ran++
		o := Run(seed, nil)
		if o.Violation != nil {
			t.Errorf("seed %d: %v", seed, o.Violation)
		}
		another := func(name string) bool {
			return strings.HasPrefix(name, faultPrefix) && name != RushFault && o.Counts[name] > 0
		}
		if o.Counts[rushedDisks] > 0 && slices.ContainsFunc(o.Counts.Names(), another) {
			judged++
		}
	}
	if t.Logf("%d seeds lost a disk in a rush, among other faults", judged); judged < least {
		t.Error("that is too few")
	}
}
