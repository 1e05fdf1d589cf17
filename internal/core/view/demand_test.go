package view

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func at(d time.Duration) unit.Mono { return unit.Mono(0).Add(17*time.Second + d) }

func TestAnAskerCountsOnceUntilAMinuteAfterItsLastTry(t *testing.T) {
	var d Demand
	for second := range 300 {
		now := at(time.Duration(second) * time.Second)
		d.Add(now, Asker{ID: math.MaxUint64}, 25_000)
		d.Add(now, Asker{ID: 7}, 64)
		if sum := d.Sum(now); sum != 25_064 {
			t.Fatalf("after %d s two askers count as %d", second, sum)
		}
	}
	d.Add(at(310*time.Second), Asker{ID: math.MaxUint64}, 8_000)
	for _, step := range []struct {
		after time.Duration
		want  unit.Kbps
	}{{358 * time.Second, 8_064}, {359 * time.Second, 8_000}, {370 * time.Second, 0}} {
		if sum := d.Sum(at(step.after)); sum != step.want {
			t.Errorf("at %v the sum is %d, not %d", step.after, sum, step.want)
		}
	}
}

func TestACrowdThatRetriesIsEstimatedInBoundedMemory(t *testing.T) {
	for _, askers := range []int{mostAskers - 1, 3_000, 200_000} {
		var d Demand
		var want unit.Kbps
		for round := range 15 {
			now, random := at(time.Duration(round)*10*time.Second), rand.New(rand.NewPCG(1, uint64(askers)))
			want = 0
			for range askers {
				rate := []unit.Kbps{64, 64, 64, 8_000, 8_000, 25_000, 1_000_000}[random.IntN(7)]
				d.Add(now, Asker{ID: random.Uint64()}, rate)
				want += rate
			}
			tolerance := want / 10
			if askers < mostAskers {
				tolerance = 0
			}
			if sum := d.Sum(now); max(sum-want, want-sum) > tolerance || d.Len() >= mostAskers {
				t.Fatalf("%d askers of %d kbps count as %d in round %d, with %d kept", askers, want, sum, round, d.Len())
			}
		}
		d.Sum(at(time.Hour))
		if d.Add(at(time.Hour), Asker{ID: math.MaxUint64}, 64); d.Sum(at(time.Hour)) != 64 {
			t.Errorf("after a crowd of %d, one small asker is not counted exactly", askers)
		}
	}
}

func TestAskersThatWerePickedForTheirHashesTakeNoMoreMemory(t *testing.T) {
	var d Demand
	for asker := range uint64(10 * mostAskers) {
		d.Add(at(0), Asker{ID: asker}, 1000)
	}
	if sum := d.Sum(at(0)); d.Len() >= mostAskers || sum <= 0 {
		t.Errorf("%d are kept, and count as %d", d.Len(), sum)
	}
}

func BenchmarkDemand(b *testing.B) {
	for name, askers := range map[string]uint64{"one": 1, "thousand": 1000, "flood": math.MaxUint64} {
		b.Run(name, func(b *testing.B) {
			var d Demand
			for i := uint64(0); b.Loop(); i++ {
				d.Add(at(time.Duration(i)*time.Microsecond), Asker{ID: (i%askers + 1) * 0x9e3779b97f4a7c15}, 25_000)
			}
		})
	}
}

func TestDemandFollowsAFlowOfNewAskersAsItRisesAndFalls(t *testing.T) {
	var d Demand
	random, second := rand.New(rand.NewPCG(1, 2)), 0
	for _, flow := range []struct{ perSecond, percentOff int }{{1, 0}, {1000, 15}, {300, 15}, {20, 15}, {2, 0}} {
		for began := second; second < began+300; second++ {
			now := at(time.Duration(second) * time.Second)
			for range flow.perSecond {
				d.Add(now, Asker{ID: random.Uint64()}, 100)
			}
			sum, want := int(d.Sum(now)), 60*100*flow.perSecond
			if second-began > 120 && max(sum-want, want-sum) > want*flow.percentOff/100 {
				t.Fatalf("after %d s of %d askers a second, the last minute had %d, not %d", second-began, flow.perSecond, sum, want)
			}
		}
	}
}
