// Command hottest simulates only the hottest links of a scenario that is too large to simulate whole, with every request that
// crosses one of them. A path's other links are taken to have room, and their stewards' work is left out.
//
//	go run ./benchmarks/hottest --edges 10000 --rate 2500000 --duration 20s --balance 4s evening
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"slices"

	"github.com/spf13/pflag"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/report"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/sim/replay"
	"headroom/internal/lab/workload"
)

func main() {
	var sizes scenario.Options
	sizes.AddFlags(pflag.CommandLine)
	keep := pflag.Int("keep", 8, "how many links to simulate")
	balance := pflag.Duration("balance", 0, "as for 'headroom sim'")
	runs := pflag.Int("runs", 1, "how often to play it; each run begins with the plan that the last one ended with")
	pflag.Parse()
	if err := run(pflag.Arg(0), sizes, *keep, *runs, replay.Options{Refill: replay.DefaultRefill, Seed: sizes.Seed, Balance: *balance}); err != nil {
		log.Fatal(err)
	}
}

func run(name string, sizes scenario.Options, keep, runs int, options replay.Options) error {
	w, err := scenario.New(name, sizes)
	if err != nil {
		return err
	}
	links, err := survey(w)
	if err != nil {
		return err
	}
	slices.SortStableFunc(links, func(a, b link) int { return cmp.Compare(b.heat, a.heat) })
	links = links[:min(keep, len(links))]
	for _, l := range links[:min(len(links), 12)] {
		planned := &w.Topology.Links[l.id]
		fmt.Printf("%-12s %5d sharers, %6.0f requests a second, offered %.1f%%\n", planned.ID, l.sharers, float64(l.size.Timed)/w.Duration.Seconds(), 100*l.offered/float64(planned.Capacity))
	}
	w = cut(w, links)
	options.Balanced = func(p *plan.Plan) { options.Plan = p }
	for ; runs > 0 && err == nil; runs-- {
		if runs == 1 && options.Plan != nil {
			options.Balance = 0 // The last shows what the others have made.
		}
		err = play(w, options)
		options.Seed++
	}
	return err
}

func play(w *workload.Workload, options replay.Options) error {
	if p := options.Plan; p != nil {
		moved, split := 0, 0
		for i := range p.Links {
			if dealers := placement.Dealers(&p.Links[i]); len(dealers) > 1 {
				split++
			} else if dealers[0] != p.Links[i].Steward {
				moved++
			}
		}
		fmt.Printf("\nThis run begins with %d links moved and %d split.\n", moved, split)
	}
	rec, err := replay.Run(context.Background(), w, options)
	if err != nil {
		return err
	}
	res := judge.Judge(rec)
	if machines := res.Counters.StewardMachines; machines != nil {
		fmt.Printf("The most that a machine sent in each second: %.0f\n", machines.MostSent)
	}
	return report.Text(os.Stdout, res)
}

// link is what a workload asks of one link.
type link struct {
	id      unit.LinkID
	sharers int
	size    workload.Size
	offered float64 // kbps, on average
	heat    float64 // about how many of its requests find too little slack
}

func survey(w *workload.Workload) ([]link, error) {
	t := w.Topology
	links := make([]link, len(t.Links))
	for _, e := range t.Edges {
		var crossed []unit.LinkID
		for _, p := range e.Paths {
			crossed = append(crossed, p.Links...)
		}
		slices.Sort(crossed)
		for _, id := range slices.Compact(crossed) {
			links[id].sharers++
		}
	}
	rows, err := w.Open()
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for row, more := rows.Next(); more; row, more = rows.Next() {
		lasts := min(row.Hold, row.TTL, w.Duration-max(row.At, 0))
		for _, id := range t.Edges[row.Edge].Paths[row.Path].Links {
			l := &links[id]
			if l.offered += float64(row.Rate) * lasts.Seconds() / w.Duration.Seconds(); row.Standing() {
				l.size.Standing++
			} else {
				l.size.Timed++
			}
		}
	}
	for id := range links {
		l := &links[id]
		ample, free := float64(w.Largest)*float64(max(l.sharers, 1)), max(float64(t.Links[id].Capacity)-l.offered, l.offered/50)
		l.id, l.heat = unit.LinkID(id), float64(l.size.Timed)*ample/(ample+free)
	}
	return links, rows.Err()
}

// cut returns a workload with only some links, and the paths, edges and rows that have to do with those.
func cut(whole *workload.Workload, links []link) *workload.Workload {
	w, t := *whole, *whole.Topology
	w.Topology, w.Size, w.Focus, w.Flows, w.Events = &t, workload.Size{}, &workload.Focus{}, nil, nil
	t.Links, t.Edges = nil, nil
	for _, l := range links {
		t.Links = append(t.Links, whole.Topology.Links[l.id])
		w.Size.Standing, w.Size.Timed = w.Size.Standing+l.size.Standing, w.Size.Timed+l.size.Timed
	}
	kept := map[route]route{}
	for i, e := range whole.Topology.Edges {
		paths := e.Paths
		e.Paths = nil
		for j, p := range paths {
			left := topology.Path{Name: p.Name}
			for k, l := range links {
				if slices.Contains(p.Links, l.id) {
					left.Links = append(left.Links, unit.LinkID(k))
				}
			}
			if left.Links != nil {
				kept[route{unit.NodeID(i), uint16(j)}], e.Paths = route{unit.NodeID(len(t.Edges)), uint16(len(e.Paths))}, append(e.Paths, left)
			}
		}
		if e.Paths != nil {
			t.Edges = append(t.Edges, e)
		}
	}
	w.Source = func([]bool) (workload.Source, error) {
		all, err := whole.Source(slices.Repeat([]bool{true}, len(whole.Topology.Edges)))
		return sieve{all, kept}, err
	}
	return &w
}

type route struct {
	edge unit.NodeID
	path uint16
}

// sieve passes on the rows of some routes, under their new numbers.
type sieve struct {
	workload.Source
	kept map[route]route
}

func (s sieve) Read(rows []workload.Row) (passed int, err error) {
	for passed == 0 && err == nil {
		var n int
		n, err = s.Source.Read(rows)
		for _, row := range rows[:n] {
			if to, kept := s.kept[route{row.Edge, row.Path}]; kept {
				row.Edge, row.Path = to.edge, to.path
				rows[passed] = row
				passed++
			}
		}
	}
	return passed, err
}
