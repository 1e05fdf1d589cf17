package view

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestAMeterFollowsASteadyRateAndThenEmpties(t *testing.T) {
	var m Meter
	now := unit.Mono(0).Add(17 * time.Second)
	for second := range 300 {
		m.Add(now, 100)
		if sum := m.Sum(now); second > 120 && (sum < 5900 || sum > 6100) {
			t.Fatalf("after %d s at 100 a second, the last minute had %d", second, sum)
		}
		now = now.Add(time.Second)
	}
	if sum := m.Sum(now.Add(2 * MeterWindow)); sum != 0 {
		t.Errorf("two windows later it still has %d", sum)
	}
}
