// Command dealing plays workloads against package policy alone, and says why each false reject
// happened and what each message was for. It has no Raft, logs or judge, so it takes seconds where
// the simulator takes minutes, and it can see what every edge holds. Published figures come from the simulator.
//
//	go run ./experiments/dealing -why evening longtail:2 some/workload
//
// An argument is a workload folder, or a scenario with an optional seed.
// The patches in variants each take one part of the policy away, or add one that lost.
// experiments/README.md names the commit that each applies to.
package main

import (
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"sync"
	"time"

	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

var (
	edges  = flag.Int("edges", 400, "edges in a scenario")
	refill = flag.Duration("refill", 10*time.Millisecond, "time from an ask to its grant")
	wait   = flag.Duration("wait", 0, "how long the edge repeats a request; without it, callers retry once and release at once")
	jitter = flag.Float64("jitter", 0, "log-normal sigma of each message's time")
	bulk   = flag.Bool("bulk", false, "place the standing rows as a run on machines does: all at once, with slow refills, and then pause")
	tight  = flag.Bool("tight", false, "leave out the links that always have ample room, and their messages")
	why    = flag.Bool("why", false, "list the causes of false rejects and messages")
)

func main() {
	flag.Parse()
	reports := make([]string, flag.NArg())
	var running sync.WaitGroup
	for i, name := range flag.Args() {
		running.Go(func() {
			w, err := open(name)
			if err != nil {
				log.Fatal(err)
			}
			r, err := newRun(w)
			if err != nil {
				log.Fatal(err)
			}
			r.play()
			reports[i] = r.report(name)
		})
	}
	running.Wait()
	fmt.Print(strings.Join(reports, ""))
}

func open(name string) (*workload.Workload, error) {
	if strings.Contains(name, "/") {
		return workload.Load(name)
	}
	name, seed, _ := strings.Cut(name+":1", ":")
	n, err := strconv.ParseUint(strings.Split(seed, ":")[0], 10, 64)
	if err != nil {
		return nil, err
	}
	return scenario.New(name, scenario.Options{Edges: *edges, Seed: n})
}
