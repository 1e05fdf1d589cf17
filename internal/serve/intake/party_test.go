package intake

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheTenantWithTheMostConnectionsMakesWay(t *testing.T) {
	l, dial := listenAmong(t, 5, 1)
	loud, quiet := partyAmong(1), partyAmong(1)
	var all []*Conn
	for _, p := range []*Party{quiet, loud, loud, loud, loud, loud, quiet} {
		dial()
		c := must(l.Accept())
		defer c.Close()
		if c.Join(p); p == loud {
			c.BeginWork()
		}
		all = append(all, c)
	}
	var gone []int
	for i, c := range all {
		if closed(c) {
			gone = append(gone, i)
		}
	}
	if !slices.Equal(gone, []int{4, 5}) {
		t.Errorf("these were closed: %v", gone)
	}
}

func TestEveryPartyGetsItsFloorAndThePoolStaysBounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		tenants := 1 + random.IntN(20)
		pool := &Pool{Limit: 1000, Tenants: func() int { return tenants }}
		var shares []*Share
		for range tenants + 1 {
			shares = append(shares, pool.NewShare())
		}
		for range 50 {
			s := shares[random.IntN(len(shares))]
			for s.Take(1) {
				continue
			}
			floor, parties := pool.Limit/floorShare/int64(len(shares)), int64(len(shares))
			if s.Held() < floor || s.Held() > 667 || pool.total.Load() > pool.Limit+pool.Limit/floorShare+parties {
				t.Fatalf("among %d parties one holds %d, and all hold %d", parties, s.Held(), pool.total.Load())
			}
			if random.IntN(3) == 0 {
				s.Add(-random.Int64N(s.Held()))
			}
		}
	}
}

func TestAHoldingFollowsItsConnectionsParty(t *testing.T) {
	first, second := partyAmong(1), partyAmong(1)
	now := first
	h := Holding{Memory: func() *Memory { return &now.Memory }}
	h.Add(3 * Grain)
	now = second
	if h.Add(Grain); first.Memory.Held() != 0 || second.Memory.Held() != 4*Grain {
		t.Errorf("the parties hold %d and %d", first.Memory.Held(), second.Memory.Held())
	}
	now = first
	if h.Clear(); first.Memory.Held() != 0 || second.Memory.Held() != 0 {
		t.Errorf("in the end they hold %d and %d", first.Memory.Held(), second.Memory.Held())
	}
}
