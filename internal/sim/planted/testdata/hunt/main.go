// Command hunt runs chaos seeds until one fails with the wanted violation, and prints what it saw.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"

	"headroom/internal/sim/chaos"
	"headroom/internal/sim/check"
)

func main() {
	want := flag.String("want", "", "the violation to stop at")
	seeds := flag.Uint64("seeds", 0, "how many seeds to try")
	flag.Parse()

	ctx, stop := context.WithCancel(context.Background())
	seen := map[check.Name]int{}
	summary := chaos.RunMany(ctx, 0, *seeds, func(o chaos.Outcome) {
		if v := o.Violation; v != nil {
			if seen[v.Name]++; string(v.Name) == *want && ctx.Err() == nil {
				fmt.Printf("seed %d: %v\n", o.Seed, v)
				stop()
			}
		}
	})
	fmt.Printf("in %d seeds: %v\n", summary.Seeds, seen)
	stop()
	if seen[check.Name(*want)] == 0 {
		os.Exit(1)
	}
}
