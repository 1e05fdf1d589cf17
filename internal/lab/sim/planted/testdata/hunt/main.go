// Command hunt runs chaos seeds. With -want it succeeds at the first seed that fails in that way,
// and without, only if none fails.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime/debug"

	"headroom/internal/lab/sim/chaos"
	"headroom/internal/lab/sim/check"
)

func main() {
	want := flag.String("want", "", "the violation to stop at")
	seeds := flag.Uint64("seeds", 0, "how many seeds to try")
	tails := flag.Bool("tails", false, "skip the seeds that do not set out to lose tails")
	flag.Parse()
	debug.SetGCPercent(chaos.GCPercent)

	ctx, stop := context.WithCancel(context.Background())
	seen := map[check.Name]int{}
	wanted := func(seed uint64) bool { return !*tails || chaos.LosesTails(seed) }
	summary := chaos.RunSome(ctx, 0, *seeds, wanted, func(o chaos.Outcome) {
		v := o.Violation
		if v == nil {
			return
		}
		if seen[v.Name]++; seen[v.Name] == 1 {
			fmt.Printf("seed %d: %v\n", o.Seed, v)
		}
		if string(v.Name) == *want {
			stop()
		}
	})
	stop()
	fmt.Printf("in %d seeds: %v\n", summary.Seeds, seen)
	if *want == "" && len(seen) > 0 || *want != "" && seen[check.Name(*want)] == 0 {
		os.Exit(1)
	}
}
