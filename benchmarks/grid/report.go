package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"headroom/internal/lab/judge"
)

// figures is what the grid keeps of a run. Counts are of requests.
type figures struct {
	Requests, False, NotThin, FalseAtLast, Rejected, Retried float64
	Carried                                                  float64 // of the ideal broker's bandwidth
	Past                                                     float64 // the share of the second half in which the link that refused most was past 95%
	Messages                                                 float64 // to move quota, for each request
}

func figuresOf(r *judge.Result) figures {
	f := figures{
		Requests: float64(r.Answers.Requests), False: float64(r.FalseRejects.Whole.All.N), FalseAtLast: float64(r.FalseRejects.AfterRetry.All.N),
		NotThin: float64(r.FalseRejects.Whole.NotThin.N), Rejected: float64(r.Answers.Rejected), Retried: float64(r.Retries.All.Of), Carried: r.Ideal.Carried,
	}
	late := r.Focus.Fill[len(r.Focus.Fill)/2:]
	for _, point := range late {
		if point.Live >= 0.95 {
			f.Past += 1 / float64(len(late))
		}
	}
	if r.Counters != nil {
		f.Messages = r.Counters.PerRequest["rebalance"] + r.Counters.PerRequest["raft"]
	}
	return f
}

// few is added to both counts in a ratio, so that a cell with a handful of false rejects does not decide a mean.
const few = 30

func report(caller string, cells []cell, columns []column) {
	if !*brief {
		fmt.Printf("\nCallers: %s. Each column has false rejects a million; then first tries rejected, retried, carried and time past 95%%, in percent.\n%-62s", caller, cellHeading)
		for _, col := range columns {
			fmt.Printf(" | %-24s", col.name)
		}
		for n := range cells {
			fmt.Printf("\n%s", &cells[n])
			for _, col := range columns {
				f := col.results[n]
				fmt.Printf(" | %6.0f %3.0f %3.0f %5.1f %3.0f", 1e6*f.False/f.Requests, 100*f.Rejected/f.Requests, 100*f.Retried/f.Requests, 100*f.Carried, 100*f.Past)
			}
		}
		fmt.Println()
	}
	fmt.Printf("\n%-14s %8s %7s %7s %6s %7s %6s %8s %7s %7s %7s %5s %8s\n", caller, "false", "ratio", "worst", "worse", "notthin", "atlast", "rejected", "retried", "carried", "under95", "past", "messages")
	for _, col := range columns {
		col.total(bestOf(columns))
	}
}

// bestOf returns each cell's fewest false rejects in the columns that -against names, or else in the first.
func bestOf(columns []column) []float64 {
	rivals := slices.DeleteFunc(slices.Clone(columns), func(c column) bool { return !slices.Contains(strings.Split(*against, ","), c.name) })
	if len(rivals) == 0 {
		rivals = columns[:1]
	}
	best := make([]float64, len(rivals[0].results))
	for n := range best {
		best[n] = math.Inf(1)
		for _, col := range rivals {
			best[n] = min(best[n], col.results[n].False)
		}
	}
	return best
}

// total prints means over the cells. The ratio to the best is a geometric mean, and "worse" counts
// the cells that are over a tenth above it. "under95" counts those that carry under 95% of the ideal.
func (col *column) total(best []float64) {
	var mean figures
	var logRatio, worst float64
	var worse, under int
	n := float64(len(col.results))
	for i, f := range col.results {
		ratio := (f.False + few) / (best[i] + few)
		logRatio, worst = logRatio+math.Log(ratio)/n, max(worst, ratio)
		if ratio > 1.1 {
			worse++
		}
		if f.Carried < 0.95 {
			under++
		}
		mean.False += f.False / f.Requests / n
		mean.NotThin += f.NotThin / f.Requests / n
		mean.FalseAtLast += f.FalseAtLast / f.Requests / n
		mean.Rejected += f.Rejected / f.Requests / n
		mean.Retried += f.Retried / f.Requests / n
		mean.Carried += f.Carried / n
		mean.Past += f.Past / n
		mean.Messages += f.Messages / n
	}
	fmt.Printf("%-14s %8.0f %7.3f %7.2f %6d %7.0f %6.0f %7.1f%% %6.1f%% %6.2f%% %7d %4.0f%% %8.2f\n", col.name, 1e6*mean.False, math.Exp(logRatio), worst, worse,
		1e6*mean.NotThin, 1e6*mean.FalseAtLast, 100*mean.Rejected, 100*mean.Retried, 100*mean.Carried, under, 100*mean.Past, mean.Messages)
}
