package daemon

import "testing"

func TestGarbageAllowance(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		made       garbageMade
		live, want uint64
	}{
		"idle":                   {garbageMade{}, 4 * mib, leastGarbage},
		"a leader":               {garbageMade{3 * mib, 3 * mib, 3 * mib}, 16 * mib, 12 * mib},
		"a burst":                {garbageMade{80 * mib, 80 * mib, mib}, 10 * mib, usualGarbage},
		"a tiny heap":            {garbageMade{}, 2 * mib, leastGarbage / 2}, // the runtime doubles it
		"just busy":              {garbageMade{8 * mib, 8 * mib, 8 * mib}, 8 * mib, 16 * mib},
		"half as busy again":     {garbageMade{12 * mib, 12 * mib, 12 * mib}, 6 * mib, 54 * mib},
		"the top rate":           {garbageMade{30 * mib, 1 << 40, 30 * mib}, 320 * mib, mostGarbage},
		"past any real rate":     {garbageMade{1 << 40, 1 << 40, 1 << 40}, 320 * mib, mostGarbage},
		"a large, quiet table":   {garbageMade{mib, mib, mib}, 200 * mib, 24 * mib},
		"the top rate has ended": {garbageMade{0, 30 * mib, 30 * mib}, 12 * mib, leastGarbage},
	} {
		if got := uint64(c.made.percent(c.live)) * c.live / 100; got != c.want {
			t.Errorf("%s: %d bytes of garbage; want %d", name, got, c.want)
		}
	}
}
