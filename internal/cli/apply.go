package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/local"
)

// spreadPatience is how long apply waits for stewards to take a change up, and slack to return.
const spreadPatience = 3 * time.Second

func newApplyCommand() *cobra.Command {
	var (
		to     target
		dryRun bool
	)
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Change the running cluster's topology to that in a file",
		Long: `Compare FILE with the running cluster's topology, and make the difference in one step.
It is safe to interrupt and to repeat. If someone else's change comes first, nothing is done.

No reservation is ever evicted. A lowered or removed link drains as its reservations end. A removed
edge admits nothing more and waits for 'headroom retire'. An added edge gets a folder in
DIR/nodes to run from; 'headroom up' starts it by itself.`,
		Example: "  headroom apply network.yaml --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			wanted, err := topology.Load(args[0])
			if err != nil {
				return err
			}
			return withAdmin(cmd, &to, func(a *admin) error {
				if dryRun {
					return a.preview(wanted)
				}
				return a.apply(wanted)
			})
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show the difference and change nothing")
	return cmd
}

// planFor returns old itself if it already describes the topology.
func planFor(old *plan.Plan, wanted *topology.Topology) (*plan.Plan, error) {
	next, _, err := placement.Change(old, wanted, unit.TimeOf(time.Now()))
	if err != nil || next == old {
		return next, err
	}
	if err := local.AssignAddresses(old, next); err != nil {
		return nil, err
	}
	if len(placement.Compare(old, next)) == 0 {
		return old, nil // only addresses differed, which a local cluster ignores
	}
	return next, nil
}

func (a *admin) preview(wanted *topology.Topology) error {
	old, _, err := a.getPlan(false)
	if err != nil {
		return err
	}
	next, err := planFor(old, wanted)
	if err != nil {
		return err
	}
	a.result.Changes, a.result.Version = append(a.result.Changes, placement.Compare(old, next)...), old.Version
	if next == old {
		a.say("The cluster already has this topology (version %d).\n", old.Version)
	} else {
		a.say("%sDry run: nothing was changed.\n", a.result.Changes)
	}
	return nil
}

func (a *admin) apply(wanted *topology.Topology) error {
	p, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		next, err := planFor(old, wanted)
		if err == nil && len(next.Nodes) > len(old.Nodes) && !a.hasFolder() {
			return nil, errors.New("adding an edge needs the cluster's folder, to sign its certificate: give --dir")
		}
		return next, err
	})
	if err != nil {
		return err
	}
	if a.result.Applied {
		a.say("The topology is now version %d.\n", p.Version)
	} else {
		a.say("The cluster already has this topology (version %d).\n", p.Version)
	}
	for _, n := range p.Nodes {
		if n.State == plan.Draining {
			a.say("%s is draining; 'headroom retire %[1]s' finishes its removal.\n", n.Name)
		}
	}
	a.reportSpread(p.Version)
	return nil
}

// reportSpread says what a committed change still waits for.
func (a *admin) reportSpread(version plan.Version) {
	var cluster *v1.GetClusterResponse
	behind := func(s *v1.Steward) bool { return plan.Version(s.PlanVersion) < version }
	draining := func(l *v1.Link) bool { return l.ExcessKbps > 0 }
	err := persist(a.cmd.Context(), spreadPatience, func() error {
		ctx, cancel := context.WithTimeout(a.cmd.Context(), callTimeout)
		defer cancel()
		now, err := a.Status.GetCluster(ctx, &v1.GetClusterRequest{})
		if err != nil {
			return err
		}
		cluster = now
		if plan.Version(now.PlanVersion) < version || slices.ContainsFunc(now.Stewards, behind) || slices.ContainsFunc(now.Links, draining) {
			return status.Error(codes.Unavailable, "the edge that was asked has not heard of it yet")
		}
		return nil
	}, codes.Unavailable)
	if plan.Version(cluster.GetPlanVersion()) < version {
		a.say("Cannot tell how far the change has spread: %v.\n", plainError(err))
		return
	}
	for _, s := range cluster.Stewards {
		if behind(s) {
			a.say("Steward %s has not confirmed it yet. Until it does, its links keep their old capacities.\n", s.Id)
		}
	}
	for _, l := range cluster.Links {
		if draining(l) {
			a.result.Draining = append(a.result.Draining, l.Id)
			a.say("%s is still draining: edges hold %s more than its new capacity. 'headroom link %[1]s' follows it.\n", l.Id, roundedRate(l.ExcessKbps))
		}
	}
}
