// Waits says what a core did while its slowest answers were due, beside what it did during the usual ones.
//
//	TRACE=1 benchmarks/fleet/cores.sh OUT 4 evening --edges 8 --stewards 30
//	go run ./benchmarks/fleet/waits OUT
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"

	"headroom/internal/lab/record"
)

var (
	ownTime = flag.Bool("own-time", false, "rank answers by the time that the run's processes had the core, as on a machine that has other work")
	from    = flag.Duration("from", 0, "leave out the requests that were due before this")
	until   = flag.Duration("until", record.Never, "and those after this")
)

// With -own-time, an answer that lost more than this to the disk and to other programs is left out. A backlog came with it.
const mostForeign = 2 * time.Millisecond

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: waits [flags] FOLDER, which cores.sh has written with TRACE=1")
	}
	if err := run(filepath.Join(flag.Arg(0), "run")); err != nil {
		log.Fatal(err)
	}
}

// answer is the time from when a request was due until it was answered.
type answer struct {
	core     *core
	from, to time.Duration
	rank     time.Duration
}

func run(stem string) error {
	recordFile, recordErr := os.Open(stem + ".record")
	traceFile, traceErr := os.Open(stem + ".trace")
	places, placesErr := os.ReadFile(stem + ".cores")
	if err := errors.Join(recordErr, traceErr, placesErr); err != nil {
		return err
	}
	rec, recordErr := record.Decode(recordFile)
	t, traceErr := readTrace(traceFile)
	if err := errors.Join(recordErr, traceErr); err != nil {
		return err
	}
	coreOf := map[string]*core{}
	for line := range strings.Lines(string(places)) {
		place := strings.Fields(line)
		coreOf[place[1]] = t.cores[number(place[0])]
	}
	var answers []answer
	for i := range rec.Requests {
		r, start := &rec.Requests[i], time.Duration(rec.Start)
		if r.Due < *from || r.Due > *until || r.Answered == record.Never {
			continue
		}
		a := answer{coreOf[rec.Network.Edges[rec.Network.Paths[r.Path].Edge].Name], start + r.Due, start + r.Answered, r.Answered - r.Due}
		if *ownTime {
			took := t.account([]answer{a})
			a.rank = took["server"] + took["client"]
		}
		if a.to-a.from-a.rank <= mostForeign {
			answers = append(answers, a)
		}
	}
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.rank, b.rank) })
	t.show(answers)
	return nil
}

func within(all []stretch, a answer) []stretch {
	first := sort.Search(len(all), func(i int) bool { return all[i].to > a.from })
	return all[first:max(first, sort.Search(len(all), func(i int) bool { return all[i].from >= a.to }))]
}

const whole = "the whole answer"

// account returns the mean time that went on each thing.
func (t *trace) account(answers []answer) map[string]time.Duration {
	took := map[string]time.Duration{}
	for _, a := range answers {
		took[whole] += a.to - a.from
		for _, s := range within(a.core.turns, a) {
			took[t.holder(s)] += min(s.to, a.to) - max(s.from, a.from)
		}
		for _, s := range within(a.core.samples, a) {
			if role := t.roles[s.pid]; role != "" && s.to <= a.to {
				took[role+": "+s.what] += s.to - s.from
			}
		}
	}
	for what := range took {
		took[what] /= time.Duration(len(answers))
	}
	return took
}

func (t *trace) holder(turn stretch) string {
	if turn.pid == 0 {
		return "idle"
	}
	return cmp.Or(t.roles[turn.pid], "others")
}

func (t *trace) show(answers []answer) {
	const least = 10 * time.Microsecond
	n := len(answers)
	usual, slow := t.account(answers[n*40/100:n*60/100]), t.account(answers[n*98/100:n*998/1000])
	fmt.Printf("Mean µs for each of %d answers.\n%-60s %8s %9s\n", n, "", "p40-p60", "p98-p99.8")
	for _, what := range slices.Sorted(maps.Keys(slow)) {
		if max(usual[what], slow[what]) >= least {
			fmt.Printf("%-60.60s %8d %9d\n", what, usual[what].Microseconds(), slow[what].Microseconds())
		}
	}
}
