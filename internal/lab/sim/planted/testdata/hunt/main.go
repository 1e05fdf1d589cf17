// Command hunt runs chaos seeds. With -want it succeeds at the first seed that fails in that way,
// and without, only if none fails.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"

	"headroom/internal/lab/sim/chaos"
	"headroom/internal/lab/sim/check"
)

func main() {
	want := flag.String("want", "", "the violations to stop at, with bars between")
	seeds := flag.Uint64("seeds", 0, "how many seeds to try")
	tails := flag.Bool("tails", false, "skip the seeds that do not set out to lose tails")
	pairs := flag.Bool("pairs", false, "skip the seeds that give no edge a standby")
	flag.Parse()
	debug.SetGCPercent(chaos.GCPercent)

	tried, seen := 0, map[check.Name]int{}
	wanted := func(seed uint64) bool {
		return (!*tails || chaos.LosesTails(seed)) && (!*pairs || chaos.HasPairs(seed))
	}
	finish := func(passed bool) {
		if fmt.Printf("in %d seeds: %v\n", tried, seen); !passed {
			os.Exit(1)
		}
		os.Exit(0)
	}
	chaos.RunSome(context.Background(), 0, *seeds, wanted, func(o chaos.Outcome) {
		tried++
		v := o.Violation
		if v == nil {
			return
		}
		if seen[v.Name]++; seen[v.Name] == 1 {
			fmt.Printf("seed %d: %v\n", o.Seed, v)
		}
		if slices.Contains(strings.Split(*want, "|"), string(v.Name)) {
			finish(true) // The seeds that are under way may take seconds yet.
		}
	})
	finish(*want == "" && len(seen) == 0)
}
