// Steps measures what the core of one edge does at each wake-up, at 250 reserves a second in a simulated cluster.
// By default it times each step with cold caches. With -count it follows each one instruction by instruction.
// Both leave out what the node asks of its Env.
//
//	go run ./benchmarks/steps -hosting
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
)

// figures has what was measured of each step, by the kind of step.
type figures map[string][][]float64

func main() {
	hosting := flag.Bool("hosting", false, "the edges host the stewards, where by default steward machines do")
	count := flag.Bool("count", false, "count instructions, cache lines and files, on Linux on amd64")
	warm := flag.Bool("warm", false, "leave the caches as they are")
	rounds := flag.Int("rounds", 300, "how many times to reserve, extend and release")
	flag.Parse()
	if !*count {
		timer := newTimer(!*warm)
		play(*hosting, *rounds, timer)
		timer.figures.print("µs")
		return
	}
	counted, err := countSteps(func(m meter) { play(*hosting, *rounds, m) })
	if err != nil {
		log.Fatal(err)
	}
	counted.print("instructions\tlines of code, 64 B\tpages of code\tfiles")
}

// print gives the median of each figure.
func (f figures) print(heading string) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "step\tsteps\t%s\t\n", heading)
	for _, kind := range slices.Sorted(maps.Keys(f)) {
		steps := f[kind]
		fmt.Fprintf(table, "%s\t%d\t", kind, len(steps))
		for column := range steps[0] {
			values := make([]float64, len(steps))
			for i, step := range steps {
				values[i] = step[column]
			}
			slices.Sort(values)
			fmt.Fprintf(table, "%.6g\t", values[len(values)/2])
		}
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		log.Fatal(err)
	}
}
