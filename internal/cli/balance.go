package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/host/nodedir"
)

// machinesShown is how many of the busiest machines the table has.
const machinesShown = 10

// machineLoad is one steward machine's messages a second.
type machineLoad struct {
	Machine     string   `json:"machine"`
	Leads       []string `json:"leads"`
	Sends       float64  `json:"messagesPerSecond"`
	Expected    float64  `json:"expectedMessagesPerSecond"`
	BusiestLink string   `json:"busiestLink,omitempty"`
	LinkSends   float64  `json:"busiestLinkMessagesPerSecond"`
}

func newBalanceCommand() *cobra.Command {
	var (
		to     target
		over   time.Duration
		above  uint
		dryRun bool
	)
	cmd := &cobra.Command{
		Use:   "balance",
		Short: "Measure what the steward machines send, and even it out",
		Long: `Measures the messages that each steward sends for each link, and shows the busiest machines. If one sends
more than --above and well over the mean, it moves leaders, moves links to other stewards, and splits
any link that is too much for one machine. Reservations and quota stay as they are.

Run it at the busiest time of day. It changes nothing while the load is even, so a timer may run it.`,
		Example: "  headroom balance --dry-run\n  headroom balance --over 1m",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if over < time.Second || over > time.Hour {
				return fmt.Errorf("--over is %v, but must be from 1s to 1h", over)
			}
			return withAdmin(cmd, &to, func(a *admin) error { return a.balance(over, above, dryRun) })
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().DurationVar(&over, "over", 10*time.Second, "how long to measure")
	cmd.Flags().UintVar(&above, "above", placement.EasyLoad, "relieve only machines that send more than this `number` of messages a second")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show the load and the difference, and change nothing")
	return cmd
}

func (a *admin) balance(over time.Duration, above uint, dryRun bool) error {
	old, _, err := a.getPlan(false)
	if err != nil {
		return err
	}
	if err := placement.CheckBalancing(old); err != nil {
		return err
	}
	loads, err := a.measureLoads(old, over)
	if err != nil {
		return err
	}
	var expected []placement.StewardLoad
	next, err := a.placeOnRunning(old, placement.Survey{Silent: placement.AbsentLeaders(old, loads)}, func(s placement.Survey) (next *plan.Plan, err error) {
		s.Easy = max(above, 1)
		next, expected, err = s.Balance(old, loads, unit.TimeOf(time.Now()))
		return next, err
	})
	if err != nil {
		return err
	}
	a.result.Machines = describeLoads(old, loads, placement.MachineLoads(next, expected))
	if err := a.printLoads(); err != nil {
		return err
	}
	switch {
	case next == old:
		a.say("No change would relieve a busy machine.\n")
		return nil
	case dryRun:
		a.result.Changes = placement.Compare(old, next)
		a.say("%sNothing was changed.\n", a.result.Changes)
		return nil
	}
	_, err = a.change(false, func(now *plan.Plan, _ []string) (*plan.Plan, error) {
		switch {
		case now.Rank() == old.Rank():
			return next, nil
		case now.Rank() == next.Rank() && len(placement.Compare(now, next)) == 0:
			return now, nil
		}
		return nil, errChangedMeanwhile
	})
	return err
}

var errChangedMeanwhile = errors.New("the cluster was changed while its load was measured; run the command again")

// measureLoads reads every steward's counts twice.
func (a *admin) measureLoads(p *plan.Plan, over time.Duration) ([]placement.StewardLoad, error) {
	first, err := a.readLoads(p)
	if err != nil {
		return nil, err
	}
	a.say("Measuring for %v.\n", over)
	select {
	case <-time.After(over):
	case <-a.cmd.Context().Done():
		return nil, a.cmd.Context().Err()
	}
	second, err := a.readLoads(p)
	if err != nil {
		return nil, err
	}
	return placement.LoadsBetween(first, second), nil
}

func (a *admin) readLoads(p *plan.Plan) ([]view.Load, error) {
	var answer *v1.GetLoadsResponse
	err := persist(a.cmd.Context(), a.patience, func() (err error) {
		answer, err = adminCall[v1.GetLoadsResponse](a, v1.AdminService_GetLoads_FullMethodName, &v1.GetLoadsRequest{})
		return err
	}, codes.Unavailable)
	if err != nil {
		return nil, err
	}
	loads := make([]view.Load, len(answer.Loads))
	for i := range loads {
		if err := codec.Skim(answer.Loads[i], &loads[i]); err != nil {
			return nil, fmt.Errorf("a steward's load cannot be read: %w", err)
		}
	}
	unplanned := func(l view.Load) bool {
		return int(l.Leader) >= len(p.Nodes) || slices.ContainsFunc(l.Links, func(k view.LinkLoad) bool { return int(k.Link) >= len(p.Links) })
	}
	if len(loads) != len(p.Stewards) || slices.ContainsFunc(loads, unplanned) {
		return nil, errChangedMeanwhile
	}
	return loads, nil
}

// describeLoads lists the steward machines, the busiest first.
func describeLoads(p *plan.Plan, loads []placement.StewardLoad, expected map[unit.NodeID]float64) (machines []machineLoad) {
	sent := placement.MachineLoads(p, loads)
	for _, id := range p.Hosts() {
		m := machineLoad{Machine: p.Nodes[id].Name, Leads: []string{}, Sends: sent[id], Expected: expected[id]}
		for i, load := range loads {
			if load.Leader != id {
				continue
			}
			m.Leads = append(m.Leads, p.Stewards[i].Name)
			for _, link := range slices.Sorted(maps.Keys(load.Links)) {
				if load.Links[link] > m.LinkSends {
					m.BusiestLink, m.LinkSends = p.Links[link].Name, load.Links[link]
				}
			}
		}
		machines = append(machines, m)
	}
	slices.SortStableFunc(machines, func(x, y machineLoad) int { return cmp.Compare(y.Sends, x.Sends) })
	return machines
}

func (a *admin) printLoads() error {
	machines := a.result.Machines
	t := newTable(a.talk, "MACHINE", "MESSAGES/S", "AFTERWARDS", "BUSIEST LINK", "ITS MESSAGES/S", "LEADS")
	for _, m := range machines[:min(len(machines), machinesShown)] {
		t.row(m.Machine, wholeNumber(m.Sends), wholeNumber(m.Expected), cmp.Or(m.BusiestLink, "-"), wholeNumber(m.LinkSends), cmp.Or(someOf(m.Leads), "-"))
	}
	err := t.end()
	if more := len(machines) - machinesShown; more > 0 {
		a.say("The other %d send less; --json lists them all.\n", more)
	}
	return err
}
