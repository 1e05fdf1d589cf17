package wal

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"headroom/internal/core/disk"
	"headroom/verify/loopdisk"
)

func TestRealPowerCutsLoseNoFrameThatWasReported(t *testing.T) {
	if loopdisk.RanApart(t, fmt.Sprint("-cuts=", *powerCuts)) {
		return
	}
	for seed, kind := range []string{"ext4", "xfs"} {
		t.Run(kind, func(t *testing.T) {
			d, random, c := loopdisk.Mount(t, kind, t.TempDir(), t.TempDir()), rand.New(rand.NewPCG(uint64(seed), 6)), new(crowd)
			logs := filepath.Join(d.Dir, "logs")
			for life := range *powerCuts {
				c.open(t, osFileSystem{}, logs)
				c.committer.journal.trustsSync.Store(life%3 == 2)
				for step := range 1 + random.IntN(1200) { // A checkpoint begins every few hundred.
					for _, id := range crowdLogs[:1+random.IntN(len(crowdLogs))] {
						data := bytes.Repeat([]byte{byte(step), byte(life)}, []int{10, 100, 100, 1000, 10_000}[random.IntN(5)])
						c.give(id, disk.Frame{Base: random.IntN(50) == 0, Trim: random.IntN(50) == 0, Data: data, Twice: id == edgeLog && life%3 > 0})
					}
					for c.Commit(); c.saved[edgeLog] < len(c.given[edgeLog])-step%2; {
						c.note(<-c.commits)
					}
				}
				d.CutPower()
				_ = c.Close() // It can save nothing more.
				d.Remount()
			}
			c.open(t, osFileSystem{}, logs)
			if err := c.Close(); err != nil {
				t.Error(err)
			}
		})
	}
}

var powerCuts = flag.Int("cuts", 9, "cut the power of each real file system so many times")
