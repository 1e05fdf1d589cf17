package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"headroom/internal/lab/report"
	"headroom/internal/lab/sim/chaos"
	"headroom/internal/lab/sim/check"
)

// chaosFlags choose the seeds of 'sim --chaos'.
type chaosFlags struct {
	on, trace bool
	seeds     uint64
}

func (f *chaosFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.on, "chaos", false, "run small clusters through random faults, checking the promises after every step")
	flags.Uint64Var(&f.seeds, "seeds", 1, "with --chaos: how many seeds to run, counting up from --seed")
	flags.BoolVar(&f.trace, "trace", false, "with --chaos: print every fault, request, message and write of one seed")
}

func (f *chaosFlags) run(cmd *cobra.Command, first uint64, asJSON bool) error {
	switch {
	case f.seeds == 0:
		return usagef("--seeds must be at least 1")
	case f.trace && (f.seeds > 1 || asJSON):
		return usagef("--trace shows one seed, as text")
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	var summary chaos.Summary
	if f.trace {
		summary.Add(chaos.Run(first, out))
	} else {
		defer debug.SetGCPercent(debug.SetGCPercent(chaos.GCPercent))
		due, done, failed := everyFewSeconds(), 0, 0
		summary = chaos.RunMany(cmd.Context(), first, f.seeds, func(o chaos.Outcome) {
			if done++; o.Violation != nil {
				failed++
				cmd.PrintErrf("Seed %d failed: %s\n", o.Seed, o.Violation.Name)
			}
			if due() {
				cmd.PrintErrf("Ran %s of %s seeds; %d failed\n", report.Count(done), report.Count(int64(f.seeds)), failed)
			}
		})
	}
	verdict := chaosVerdict(&summary, f.seeds)
	if asJSON {
		whole := struct {
			chaos.Summary
			Unmet chaos.Unmet `json:"neverTogether"`
		}{summary, summary.Meetings.Unmet()}
		return errors.Join(json.NewEncoder(out).Encode(whole), out.Flush(), verdict)
	}
	printChaos(out, &summary)
	if verdict == nil {
		fmt.Fprintln(out, "\nPASS: every promise was kept, and all capacity came back")
	}
	return errors.Join(out.Flush(), verdict)
}

func chaosVerdict(s *chaos.Summary, wanted uint64) error {
	switch missing := s.Missing(); {
	case len(s.Failures) > 0:
		return fmt.Errorf("%d of %d seeds failed; see one with 'headroom sim --chaos --trace --seed %d'", len(s.Failures), s.Seeds, s.Failures[0].Seed)
	case s.Seeds < wanted:
		return fmt.Errorf("interrupted after %d of %d seeds", s.Seeds, wanted)
	case len(missing) > 0:
		return fmt.Errorf("%s: these never happened: %s", check.EmptyPass, strings.Join(missing, "; "))
	}
	return nil
}

func printChaos(w io.Writer, s *chaos.Summary) {
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%s\t seeds\n", report.Count(int64(s.Seeds)))
	for _, name := range s.Counts.Names() {
		if n := s.Counts[name]; n > 0 {
			fmt.Fprintf(table, "%s\t %s\n", report.Count(int64(n)), name)
		}
	}
	_ = table.Flush() // The writer keeps the error.
	if s.Seeds >= chaos.EnoughSeeds {
		printUnmet(w, s.Meetings.Unmet())
	}
	for _, o := range s.Failures {
		fmt.Fprintf(w, "FAIL seed %d: %v\n", o.Seed, o.Violation)
	}
}

func printUnmet(w io.Writer, u chaos.Unmet) {
	const most = 20
	fmt.Fprintf(w, "\nOf plan changes, commands and faults, %d of %d pairs and %s of %s triples never occurred together.\n",
		len(u.Pairs), u.OfPairs, report.Count(len(u.Triples)), report.Count(u.OfTriples))
	all := slices.Concat(u.Pairs, u.Triples)
	for _, combination := range all[:min(len(all), most)] {
		fmt.Fprintf(w, "  %s\n", combination)
	}
	if len(all) > most {
		fmt.Fprintln(w, "  --json lists the rest.")
	}
}
