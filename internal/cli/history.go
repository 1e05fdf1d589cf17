package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// pastChange is what --json prints for one version of the topology.
type pastChange struct {
	Version plan.Version `json:"planVersion"`
	At      time.Time    `json:"at"`
	Author  string       `json:"author"`
	Summary string       `json:"summary"`
}

func newHistoryCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "history",
		Short: "List the latest changes to the topology, the outages and the tokens, and who made them",
		Long: fmt.Sprintf(`List the latest %d changes, the oldest first. A long one is cut short, and is whole in the log of the
node that led the steward core-s1. Versions that the cluster makes only to free frozen room are left out.
Without an inventory, 'link-down' and 'link-up' are only in the logs of their links' stewards.`, plan.MostDeeds),
		Example: "  headroom history",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := runningPlan(cmd, &to)
			if err != nil {
				return err
			}
			if err := p.Require(plan.GrowthFeatures, "a history"); err != nil {
				return err
			}
			changes := []pastChange{}
			for _, d := range p.History {
				changes = append(changes, pastChange{d.Version, d.At.Std(), d.Author, d.Summary})
			}
			if to.json {
				return printJSON(cmd.OutOrStdout(), map[string]any{"changes": changes})
			}
			t := newTable(cmd.OutOrStdout(), "VERSION", "AT", "BY", "CHANGE")
			for _, c := range changes {
				t.row(fmt.Sprint(c.Version), c.At.Format(time.RFC3339), c.Author, c.Summary)
			}
			return t.end()
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}
