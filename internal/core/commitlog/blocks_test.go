package commitlog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/unit"
)

type noDisk struct{ env.Env }

func (noDisk) Write(disk.LogID, disk.Frame) {}

func TestAFrameLastsUntilItIsReleased(t *testing.T) {
	random, l := rand.New(rand.NewPCG(1, 2)), New(noDisk{}, 0)
	var held [][]byte
	first, longest := unit.Position(1), 1
	for i := range 20_000 {
		if i%2000 == 0 {
			longest = []int{50, 3000, 50_000}[random.IntN(3)]
		}
		l.Append(append(l.Spare(), bytes.Repeat([]byte{byte(l.Next()) | 1}, random.IntN(longest))...))
		held = append(held, l.Write(0, false, false).Data)
		l.Saved(1)
		if random.IntN(50) > 0 {
			continue
		}
		for n := random.IntN(len(held) + 1); n > 0; n, first, held = n-1, first+1, held[1:] {
			if bytes.Count(held[0], []byte{byte(first) | 1}) != len(held[0]) {
				t.Fatalf("frame %d has changed by the time of frame %d", first, l.Next())
			}
		}
		l.Release(first)
	}
}
