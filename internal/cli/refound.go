package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/config/placement"
	"headroom/internal/core/clock"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

// newDiskWait outlasts the clocks' errors. A disk founds a steward only if it is surely the older of
// the two, and the founders' may have been replaced a moment ago.
const newDiskWait = 2 * (clock.MaxLead + clock.Accuracy)

func newRefoundCommand() *cobra.Command {
	var (
		to  target
		yes bool
	)
	cmd := &cobra.Command{
		Use:   "refound STEWARD",
		Short: "Start a steward afresh after it has lost most of its members for good",
		Long: `A steward without a majority grants nothing. If its members cannot be brought back, this founds
it again on edges that answer. It rebuilds its books from their reports. A link grants nothing
more while any of its edges is silent or in doubt, until all that edge could have admitted has expired
or 'headroom fence end' ends its fence. The other edges keep what they hold meanwhile.

It is refused while the steward has a leader. The first steward in 'headroom status' orders all
changes, so if that one is lost too, refound it first.`,
		Example: "  headroom refound north-s1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.refound(args[0], yes) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, stewardNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&yes, "yes", false, "attest without being asked")
	return cmd
}

func (a *admin) refound(name string, yes bool) error {
	seen, unreachable, err := a.getPlan(true)
	if err != nil {
		return err
	}
	names := stewardNames(seen)
	id := slices.Index(names, name)
	if id < 0 {
		return fmt.Errorf("the cluster has no steward %q; it has %s", name, someOf(names))
	}
	// The cluster checks this too. Doing it here spares the operator a needless attestation.
	// The Arbiter may have been refounded a moment ago, so it gets the time for an election.
	err = persist(a.cmd.Context(), adminPatience, func() error { return a.checkRefoundable(name, names[plan.Arbiter]) }, codes.Aborted)
	if err != nil {
		return err
	}
	err = a.attest(yes, name, fmt.Sprintf(`This discards the books of steward %s and rebuilds them from its edges' reports.
Edges that do not answer: %s.
A link that one of them shares, or that an edge in doubt does, grants nothing more until
that edge has reported or its fence has ended, or for max_ttl plus the lease.
You attest that:
  - most of the steward's members are gone for good, and not merely cut off from here;
  - every machine that another has replaced has been powered off or rebooted since, and so have both
    machines of an edge that ran on two at once;
  - nobody is refounding it from the other side of a partition;
  - no edge that does not answer, and no lost or replaced disk, had a newer topology than version %d.
If the old steward is still granting somewhere, links can be overbooked.`, name, cmp.Or(someOf(unreachable), "none"), seen.Version))
	if err != nil {
		return err
	}

	select {
	case <-time.After(newDiskWait):
	case <-a.cmd.Context().Done():
		return a.cmd.Context().Err()
	}
	_, err = a.change(true, func(old *plan.Plan, unreachable []string) (*plan.Plan, error) {
		if id >= len(old.Stewards) {
			return nil, fmt.Errorf("the edges that know of steward %s no longer answer", name)
		}
		if old.Stewards[id].Generation > seen.Stewards[id].Generation {
			return old, nil
		}
		var dead []unit.NodeID
		for _, name := range unreachable {
			if node, ok := placement.NodeNamed(old, name); ok {
				dead = append(dead, node)
			}
		}
		return placement.Refound(old, unit.StewardID(id), dead, unit.TimeOf(time.Now()))
	})
	if err == nil {
		a.say("Steward %s is refounded. 'headroom status' shows when it has a leader.\n", name)
	}
	return err
}

// checkRefoundable fails with codes.Aborted if all that is missing is the Arbiter's leader.
func (a *admin) checkRefoundable(name, arbiter string) error {
	cluster, err := a.getCluster()
	if err != nil {
		return err
	}
	leaders := map[string]string{}
	for _, s := range cluster.Stewards {
		leaders[s.Id] = s.Leader
	}
	switch {
	case leaders[name] != "":
		return fmt.Errorf("steward %s has a leader, %s, so it needs no refounding", name, leaders[name])
	case name != arbiter && leaders[arbiter] == "":
		return status.Errorf(codes.Aborted, "steward %s orders all changes and has no leader either; bring it back or refound it first", arbiter)
	}
	return nil
}
