package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"headroom/internal/config/placement"
	"headroom/internal/config/rehearsal"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

// ranking is what 'outage rank --json' prints.
type ranking struct {
	Failures []rankedFailure `json:"failures"`
	Unheard  []string        `json:"edgesNotCounted,omitempty"`
}

type rankedFailure struct {
	Name         string               `json:"name"`
	Kind         string               `json:"kind"`
	Kbps         unit.Kbps            `json:"strandedKbps"`
	Reservations int                  `json:"reservations"`
	Classes      []rehearsal.Stranded `json:"classes,omitempty"`
	Isolated     []string             `json:"isolatedEdges,omitempty"`
}

func newOutageRankCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "rank",
		Short: "List every single failure, by the bandwidth that it would strand now",
		Long: `Rehearse an outage of each circuit, duct and node in turn, on top of those that are in force, and list the
worst first. Each figure is the one that 'outage add NAME --dry-run' gives, so it counts what is stranded
already. Nothing is changed.`,
		Example: "  headroom outage rank | head",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := connectAdmin(cmd, &to)
			if err != nil {
				return err
			}
			defer a.close()
			ranked, err := a.rankFailures()
			switch {
			case err != nil:
				return plainError(err)
			case to.json:
				return printJSON(cmd.OutOrStdout(), ranked)
			case len(ranked.Unheard) > 0:
				cmd.PrintErrf("This leaves out the reservations of %s, which did not answer.\n", someOf(ranked.Unheard))
			}
			return ranked.print(cmd.OutOrStdout())
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}

func (a *admin) rankFailures() (ranked ranking, _ error) {
	p, err := a.surveyBooks()
	if err != nil {
		return ranked, err
	}
	if !p.old.HasInventory() {
		return ranked, placement.ErrNoInventory
	}
	frozen, err := a.frozenIn(p.old)
	if err != nil {
		return ranked, err
	}
	edges, uses := a.askForUses(p.old)
	for _, id := range edges {
		if _, heard := uses[id]; !heard {
			ranked.Unheard = append(ranked.Unheard, p.old.Nodes[id].Name)
		}
	}
	now := rehearsal.NewPresent(p.old, uses, frozen, func(l unit.LinkID) bool { return slices.Contains(p.down, l) })
	var mutex sync.Mutex
	err = placement.EachFailure(p.old, func(failure plan.Outage, next *plan.Plan) {
		f := rankedFailure{Classes: now.Strands(next), Isolated: placement.Isolated(next)}
		f.Kind, f.Name = failure.Subject()
		for _, class := range f.Classes {
			f.Kbps, f.Reservations = f.Kbps+class.Kbps, f.Reservations+class.Reservations
		}
		mutex.Lock()
		defer mutex.Unlock()
		ranked.Failures = append(ranked.Failures, f)
	})
	slices.SortFunc(ranked.Failures, func(a, b rankedFailure) int {
		return cmp.Or(cmp.Compare(b.Kbps, a.Kbps), cmp.Compare(len(b.Isolated), len(a.Isolated)), strings.Compare(a.Kind, b.Kind), strings.Compare(a.Name, b.Name))
	})
	return ranked, cmp.Or(err, a.cmd.Context().Err())
}

func (r ranking) print(w io.Writer) error {
	t := newTable(w, "FAILURE", "KIND", "STRANDED", "RESERVATIONS", "ISOLATED EDGES")
	for _, f := range r.Failures {
		t.row(f.Name, f.Kind, roundedRate(float64(f.Kbps)), strconv.Itoa(f.Reservations), fmt.Sprint(len(f.Isolated)))
	}
	return t.end()
}
