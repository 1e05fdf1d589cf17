// Command takeovers kills, pauses, cuts off and stops the leader of a paired edge, on real processes and under load.
//
//	go build -o bin/headroom ./cmd/headroom
//	go run ./verify/doors/pair/takeovers -binary $PWD/bin/headroom
//
// The paired edge and an unpaired one each get the same load, through the Go client's stream. Each trial has a cluster of
// its own, begins with a calm in which their answers are timed, and is judged from the clients' record of calls and events.
// The judge is told of no fault, so it excuses nothing. Every second trial has trusted disks.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"slices"
	"text/tabwriter"
	"time"
)

type options struct {
	binary, dir string
	takeovers   int
	rate        int // Each of the two edges gets so many reserves a second.
	calm        time.Duration
	seed        uint64
	trusted     bool // The next trial's disks are.
}

func main() {
	log.SetFlags(0)
	var o options
	flag.StringVar(&o.binary, "binary", "", "the headroom program")
	flag.StringVar(&o.dir, "dir", ".", "keep the nodes' data under this folder, which should be on a real disk")
	flag.IntVar(&o.takeovers, "takeovers", 200, "how many, of all kinds; with 0, only the answers of one calm are timed")
	flag.Uint64Var(&o.seed, "seed", 1, "it draws the requests, and the order and the lengths of the faults")
	flag.BoolVar(&o.trusted, "trust-disk", false, "begin with trusted disks")
	flag.IntVar(&o.rate, "rate", 6000, "reserves a second at each of the two edges")
	flag.DurationVar(&o.calm, "calm", 5*time.Second, "how long each trial runs before its first fault")
	flag.Parse()
	if o.binary == "" || o.takeovers < 0 || o.rate < 100 || o.calm <= warmUp {
		flag.Usage()
		os.Exit(2)
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	r, err := run(ctx, o)
	cancel()
	if err = errors.Join(err, r.print(os.Stdout)); err != nil {
		log.Fatal(err)
	}
}

// results are those of all trials that have passed.
type results struct {
	takeovers                     []takeover
	paired, unpaired              []time.Duration // These are the times of the answers in the calms.
	admitted, liveReads, followed int64
	fullest                       float64
}

// takeover is what one fault cost the paired edge's callers, until the two halves were paired again.
type takeover struct {
	kind    string
	gap     time.Duration // This is the longest time without an admit.
	refused int           // So many reserves got no decision, or were rejected for a start.
}

func run(ctx context.Context, o options) (*results, error) {
	r := new(results)
	for ; ; o.trusted = !o.trusted {
		done := len(r.takeovers)
		switch err := runTrial(ctx, o, r); {
		case err != nil, len(r.takeovers) == o.takeovers:
			return r, err
		case len(r.takeovers) == done:
			return r, errors.New("a trial's load ended before its first takeover did")
		}
		log.Printf("%d takeovers have passed", len(r.takeovers))
	}
}

func quantile(times []time.Duration, q float64) time.Duration {
	slices.Sort(times)
	return times[int(q*float64(len(times)-1)+0.5)].Round(10 * time.Microsecond)
}

func (r *results) print(w io.Writer) error {
	if len(r.paired) == 0 {
		return nil
	}
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(r.takeovers) > 0 {
		fmt.Fprintln(t, "FAULT\tTAKEOVERS\tMEDIAN TIME TO SERVICE\tLONGEST\tRESERVES REFUSED")
	}
	for _, f := range faults {
		var gaps []time.Duration
		refused := 0
		for _, one := range r.takeovers {
			if one.kind == f.kind {
				gaps, refused = append(gaps, one.gap), refused+one.refused
			}
		}
		if len(gaps) > 0 {
			fmt.Fprintf(t, "%s\t%d\t%v\t%v\t%d\n", f.kind, len(gaps), quantile(gaps, 0.5), quantile(gaps, 1), refused)
		}
	}
	paired, unpaired := quantile(r.paired, 0.99), quantile(r.unpaired, 0.99)
	fmt.Fprintf(t, "Answers: paired p50 %v, p99 %v; unpaired p50 %v, p99 %v; p99 ratio %.2f\n",
		quantile(r.paired, 0.5), paired, quantile(r.unpaired, 0.5), unpaired, float64(paired)/float64(unpaired))
	fmt.Fprintf(t, "In %d takeovers, nothing was lost or revived of %d admits (%d reads of live ones, and the events of %d requests). The fullest link reached %.2f%%.\n",
		len(r.takeovers), r.admitted, r.liveReads, r.followed, 100*r.fullest)
	return t.Flush()
}
