// Command outages measures what each kind of outage costs, in the simulator, over ten minutes or
// more with links at 90% or another fill. Each is run once with hour-long ttls, and once with 90 s ttls that are renewed.
//
//	go run ./benchmarks/recovery/outages [-only REGEXP] [-fill SHARE] [-seed N] [-out DIR]
//
// The columns count from the start of the outage:
//
//	false     false rejects, and their share of all requests
//	down      requests that met an edge that was down, which are not false rejects
//	lapsed    reservations that expired for want of a renewal, on edges that ran at the end
//	frozen    what fences and silent edges hold of the region's link beyond their live reservations,
//	          as a share of one edge's uplink: 10 s after the repair, and at the end
//	service   from the repair until the last false reject, and until any fence that is being ended is gone;
//	          "never" if that is in the last minute
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/report"
	"headroom/internal/lab/sim/replay"
	"headroom/internal/lab/workload"
)

func main() {
	log.SetFlags(0)
	only := flag.String("only", "", "run the outages whose names match this")
	seed := flag.Uint64("seed", 1, "seed of the demand and of the simulator")
	out := flag.String("out", "", "also write each workload as a folder in this one, for 'headroom sim' or 'headroom bench'")
	fill := flag.Float64("fill", 0.9, "the share of each link that the demand fills")
	jobs := flag.Int("jobs", 4, "how many to run at once")
	flag.Parse()
	wanted, err := regexp.Compile(*only)
	if err != nil || *jobs < 1 || *fill <= 0 {
		flag.Usage()
		os.Exit(2)
	}
	lines := make([]string, 2*len(outages))
	var runs errgroup.Group
	runs.SetLimit(*jobs)
	for i := range lines {
		if o := outages[i/2]; wanted.MatchString(o.name) {
			runs.Go(func() (err error) { lines[i], err = measure(o, *fill, i%2 == 1, *seed, *out); return err })
		}
	}
	err = runs.Wait()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "outage\tttl\tfalse\t\tdown\tlapsed\tfrozen\tat the end\tservice\tverdict")
	for _, line := range lines {
		fmt.Fprint(table, line)
	}
	if _ = table.Flush(); err != nil {
		log.Fatal(err)
	}
}

func measure(o outage, fill float64, renewing bool, seed uint64, out string) (string, error) {
	s, ttl := newScript(demand(o.length, fill, renewing, seed)), "1h"
	if o.script(s); renewing {
		ttl = "90s"
	}
	if s.Name = o.name + "-" + ttl; out != "" {
		if err := s.Write(context.Background(), filepath.Join(out, s.Name)); err != nil {
			return "", err
		}
	}
	rec, err := replay.Run(context.Background(), s.Workload, replay.Options{Refill: replay.DefaultRefill, Seed: seed, ReadBack: true})
	if err != nil {
		return "", fmt.Errorf("%s: %w", s.Name, err)
	}
	res := judge.Judge(rec)
	var wrong judge.Ratio
	for _, second := range res.Timeline[60:] {
		wrong.N, wrong.Of = wrong.N+second.False, wrong.Of+second.Requests
	}
	verdict := "pass"
	if !res.Pass {
		verdict, err = string(res.Violations[0].Kind), fmt.Errorf("%s: %v", s.Name, res.Violations)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%.3f%%\t%s\t%s\t%s\t%s\t%s\t%s\n", o.name, ttl, report.Count(wrong.N), 100*wrong.Share(), report.Count(res.Answers.EdgeDown),
		report.Count(lapsed(rec)), frozen(rec, s.from+10*time.Second), frozen(rec, o.length-time.Second), service(rec, res, s.from), verdict), err
}

// outOfUse lists the edges that are down, or cut off, at some time.
func outOfUse(rec *record.Record, at time.Duration) []bool {
	down, cut := make([]bool, edges), make([]bool, edges)
	for _, ev := range rec.Events {
		for _, e := range ev.Edges {
			switch {
			case ev.At > at:
			case ev.Action.EndsProcess() || ev.Action == workload.Restart:
				down[e] = ev.Action != workload.Restart
			case ev.Action == workload.Cut || ev.Action == workload.Heal:
				cut[e] = ev.Action == workload.Cut
			}
		}
	}
	for e := range down {
		down[e] = down[e] || cut[e]
	}
	return down
}

func lapsed(rec *record.Record) (n int) {
	dark := outOfUse(rec, rec.Duration-time.Second)
	for _, r := range rec.Requests {
		if r.Terms != 0 && r.Admitted != record.Never && r.Owed() < min(r.HoldEnds(), rec.Duration) && !dark[rec.Network.Paths[r.Path].Edge] {
			n++
		}
	}
	return n
}

func frozen(rec *record.Record, at time.Duration) string {
	link := metroOf(victim)
	i := slices.IndexFunc(rec.LinkSamples, func(s record.LinkSample) bool { return s.Link == link && s.At >= at-time.Second })
	if i < 0 || rec.LinkSamples[i].At > at+5*time.Second {
		return "no leader"
	}
	books, dark := rec.LinkSamples[i], outOfUse(rec, at)
	// What a fence covers was admitted before its edge's restart, and has not been renewed since.
	restarted := make([]time.Duration, edges)
	for _, ev := range rec.Events {
		if ev.Action == workload.Restart && ev.At <= at {
			restarted[ev.Edges[0]] = ev.At
		}
	}
	var silentLive, fencedLive unit.Kbps
	for _, r := range rec.Requests {
		switch e := rec.Network.Paths[r.Path].Edge; {
		case metroOf(e) != link || r.Admitted > books.At || r.LiveUntil() <= books.At:
		case dark[e]:
			silentLive += r.Rate
		case restarted[e] > 0 && r.Admitted < restarted[e] && (r.Terms == 0 || r.Expires < restarted[e]+renewedTTL):
			fencedLive += r.Rate
		}
	}
	idle := max(books.Fenced-fencedLive, 0) + max(books.Silent-silentLive, 0)
	return fmt.Sprintf("%.1f%%", 100*float64(idle)/float64(rec.Network.Links[victim].Capacity))
}

func service(rec *record.Record, res *judge.Result, from time.Duration) string {
	var last judge.Seconds
	for _, ev := range res.Events {
		if ev.FalseRejects > 0 {
			last = max(last, ev.At+ev.LastFalse)
		}
	}
	for _, ev := range rec.Events {
		if ev.Action == workload.Unfence {
			last = max(last, judge.Seconds(ev.Done.Seconds()))
		}
	}
	if last > res.Duration-60 {
		return "never"
	}
	return fmt.Sprintf("%.2f s", max(float64(last)-from.Seconds(), 0))
}
