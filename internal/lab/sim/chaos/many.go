package chaos

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// EnoughSeeds is how many seeds must between them make everything that is counted happen.
const EnoughSeeds = 200

// GCPercent suits a process that runs many seeds: each has a tiny heap and makes much garbage.
const GCPercent = 1600

// Summary is what came of a range of seeds.
type Summary struct {
	Seeds    uint64    `json:"seeds"`
	Failures []Outcome `json:"failures"` // by seed
	Counts   Counts    `json:"counts"`
	Meetings Meetings  `json:"-"`
}

// RunMany plays seeds on every core, and calls each with their outcomes, one at a time.
// If ctx ends first, the summary covers the seeds that were finished.
func RunMany(ctx context.Context, first, seeds uint64, each func(Outcome)) Summary {
	return RunSome(ctx, first, seeds, func(uint64) bool { return true }, each)
}

// RunSome is RunMany for those of a range that are wanted.
func RunSome(ctx context.Context, first, seeds uint64, wanted func(seed uint64) bool, each func(Outcome)) Summary {
	s := Summary{Failures: []Outcome{}}
	var mu sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := uint64(0); i < seeds && ctx.Err() == nil; i++ {
		if !wanted(first + i) {
			continue
		}
		workers.Go(func() error {
			o := Run(first+i, nil)
			mu.Lock()
			defer mu.Unlock()
			s.Add(o)
			each(o)
			return nil
		})
	}
	_ = workers.Wait() // no worker returns an error
	slices.SortFunc(s.Failures, func(a, b Outcome) int { return cmp.Compare(a.Seed, b.Seed) })
	return s
}

// Add counts one more seed.
func (s *Summary) Add(o Outcome) {
	if s.Seeds++; s.Counts == nil {
		s.Counts = Counts{}
	}
	for name, n := range o.Counts {
		s.Counts[name] += n
	}
	if o.Meetings != nil {
		s.Meetings.add(o.Meetings)
	}
	if o.Violation != nil {
		s.Failures = append(s.Failures, o)
	}
}

// Missing lists what never happened although enough seeds ran. A pass without it shows too little.
func (s *Summary) Missing() []string {
	if s.Seeds < EnoughSeeds {
		return nil
	}
	return slices.DeleteFunc(s.Counts.Names(), func(name string) bool { return s.Counts[name] > 0 })
}
