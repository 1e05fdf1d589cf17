package fair

import (
	"slices"
	"testing"

	"headroom/internal/core/unit"
)

func TestEachFloodLeavesAThirdOfWhatItFound(t *testing.T) {
	var s Seats
	flood := func(tenant unit.Tenant, shared bool) (taken int) {
		for ; s.Fit(tenant, 1, 90, shared); taken++ {
			s.Add(tenant, 1)
		}
		return taken
	}
	got := []int{flood("a", true), flood("b", true), flood("a", true)}
	s.Add("a", -60)
	if got = append(got, flood("b", true), flood("b", false)); !slices.Equal(got, []int{60, 20, 0, 40, 30}) {
		t.Errorf("the floods take %v", got)
	}
}
