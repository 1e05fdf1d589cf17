package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

func newCheckCommand() *cobra.Command {
	var largestText string
	var asJSON bool
	var memoryMiB, rate uint32
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Validate a topology or a workload folder, and list its thin links",
		Long: `Validate a topology file, or a whole workload folder. It exits with 1 if that has a mistake, or if a node
would need more than --memory. It also says how many steward machines the network should have, if any,
and for how long a dead edge's quota would stay frozen.

It lists the thin links: those that are small for the number of edges that share them. Headroom promises
to reject a request only if a link on its path is at least 95% reserved. On a thin link, the last 5% is
too little for every edge to keep two of the largest requests in hand. So the promise holds only up to
the fill that is shown. Above that, a first try may be rejected, with a time at which to try again.
A thin link is never overbooked.

The links that have room for fewer than ten of the largest requests for each edge matter most, and are
listed apart.`,
		Example: "  headroom check topology.yaml --largest 50Mbps --rate 50000",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var largest unit.Kbps
			if cmd.Flags().Changed("largest") {
				var err error
				if largest, err = topology.ParseCapacity(largestText); err != nil {
					return usagef("--largest: %w", err)
				}
			}
			result, err := checkInput(args[0], largest, int64(memoryMiB)<<20, topology.ReserveRate(rate))
			if asJSON {
				return errors.Join(err, printJSON(cmd.OutOrStdout(), result))
			}
			if err != nil {
				return err
			}
			return result.print(cmd.OutOrStdout(), args[0])
		},
	}
	cmd.Flags().StringVar(&largestText, "largest", "",
		"the largest request that clients make (default "+topology.FormatCapacity(topology.DefaultLargestRequest)+", or the trace's largest)")
	cmd.Flags().Uint32Var(&memoryMiB, "memory", 4096, "the `MiB` of memory that each node has")
	cmd.Flags().Uint32Var(&rate, "rate", 0, "the `reserves` a second that you expect over all edges at the peak (default 250 for each edge)")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, also for a bad file")
	return cmd
}

type checkResult struct {
	Valid    bool           `json:"valid"`
	Problems []checkProblem `json:"problems,omitempty"`
	*checkSummary
}

type checkProblem struct {
	File string `json:"file"`
	topology.Problem
}

type checkSummary struct {
	Edges    int                  `json:"edges"`
	Regions  int                  `json:"regions"`
	Links    int                  `json:"links"`
	Paths    int                  `json:"paths"`
	Stewards int                  `json:"steward_machines"`
	Advised  int                  `json:"steward_machines_advised"`
	Rate     topology.ReserveRate `json:"reserves_a_second"` // The advice is for this.
	Neediest string               `json:"neediest_node"`
	Memory   int64                `json:"neediest_node_mib"` // before it holds any reservation
	Workload *checkWorkload       `json:"workload,omitempty"`
	Largest  unit.Kbps            `json:"largest_request_kbps"`
	Thin     []checkThin          `json:"thin_links"` // The thinnest comes first.
	Trial    string               `json:"trial_warning,omitempty"`

	spread string
	freeze string
	naming error
}

type checkWorkload struct {
	Standing int64   `json:"standing_rows"`
	Timed    int64   `json:"timed_rows"`
	Events   int     `json:"events"`
	Seconds  float64 `json:"duration_s"`
}

func checkInput(path string, largest unit.Kbps, memory int64, rate topology.ReserveRate) (checkResult, error) {
	t, w, err := loadForCheck(path)
	if err != nil {
		return checkResult{Problems: checkProblems(path, err)}, err
	}
	needs := placement.NeedsOf(t)
	if err := placement.CheckMemory(needs.Neediest, needs.Most, memory); err != nil {
		err = fmt.Errorf("%w. If it has more, say so with --memory", err)
		return checkResult{Problems: checkProblems(path, err)}, err
	}
	s := &checkSummary{Edges: len(t.Edges), Regions: len(t.Regions()), Links: len(t.Links)}
	s.Rate = cmp.Or(rate, topology.UsualRate*topology.ReserveRate(len(t.Edges)))
	s.Stewards, s.Advised = len(t.Stewards), topology.StewardMachinesFor(len(t.Edges), s.Rate/topology.ReserveRate(len(t.Edges)))
	s.Neediest, s.Memory, s.spread = needs.Neediest.Name, placement.MiB(needs.Most), spreadAdvice(t)+takeoverAdvice(t)+changeAdvice(needs)
	s.freeze, s.Trial = freezeAdvice(t), topology.TrialWarning(t.Trial)
	s.naming = cmp.Or(t.CheckNewNames(nil), t.CheckNewPairs(nil))
	for _, e := range t.Edges {
		s.Paths += len(e.Paths)
	}
	if w != nil {
		s.Workload = &checkWorkload{w.Size.Standing, w.Size.Timed, len(w.Events), w.Duration.Seconds()}
		largest = cmp.Or(largest, w.Largest)
	}
	s.Largest = cmp.Or(largest, topology.DefaultLargestRequest)
	s.Thin = listThin(t, s.Largest)
	return checkResult{Valid: true, checkSummary: s}, nil
}

func loadForCheck(path string) (*topology.Topology, *workload.Workload, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		t, err := routing.Load(path)
		return t, nil, err
	}
	w, err := workload.Load(path)
	if err != nil {
		return nil, nil, err
	}
	return w.Topology, w, nil
}

func checkProblems(path string, err error) (problems []checkProblem) {
	if several, ok := err.(interface{ Unwrap() []error }); ok {
		for _, err := range several.Unwrap() {
			problems = append(problems, checkProblems(path, err)...)
		}
		return problems
	}
	bad, ok := errors.AsType[*topology.FileError](err)
	if !ok {
		return []checkProblem{{path, topology.Problem{Cause: err.Error()}}}
	}
	for _, p := range bad.Problems {
		problems = append(problems, checkProblem{bad.File, p})
	}
	return problems
}

func (s *checkSummary) print(out io.Writer, path string) error {
	fmt.Fprintf(out, "%s is valid. Edges: %d, regions: %d, links: %d, paths: %d.\n", path, s.Edges, s.Regions, s.Links, s.Paths)
	if w := s.Workload; w != nil {
		fmt.Fprintf(out, "Standing rows: %d, timed rows: %d over %.1f s, events: %d.\n", w.Standing, w.Timed, w.Seconds, w.Events)
	}
	fmt.Fprint(out, s.freeze)
	if s.Trial != "" {
		fmt.Fprintln(out, s.Trial)
	}
	if s.naming != nil {
		fmt.Fprintf(out, "Warning: %v.\n", s.naming)
	}
	s.printStewards(out)
	return s.printThin(out)
}
