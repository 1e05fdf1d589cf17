package cli

import (
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

func newRetireCommand() *cobra.Command {
	var (
		to        target
		wait      time.Duration
		diskLost  bool
		abandoned []string
	)
	cmd := &cobra.Command{
		Use:   "retire EDGE",
		Short: "Drain an edge and remove it from the cluster for good",
		Long: `Stop an edge from admitting, wait until its quota is back, its stewards' replicas have
moved and every export has all its events, then retire it.
Its peers turn it away from then on. An edge's standby is retired with it, or alone by its own id.

Its reservations run to their end, so this can take as long as max_ttl; for a dead edge, max_ttl
plus the lease. It is safe to interrupt and to repeat. Until it finishes, applying a topology that
has the edge brings it back. Afterwards, take the edge out of your topology file.`,
		Example: "  headroom retire edge-006",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("wait") {
				wait = math.MaxInt64
			}
			to.avoid = args[0]
			return withAdmin(cmd, &to, func(a *admin) error { return a.retire(args[0], wait, diskLost, abandoned) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, edgeNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().DurationVar(&wait, "wait", 0, "give up waiting after this `DURATION`, and leave the edge draining (default no limit)")
	cmd.Flags().BoolVar(&diskLost, "disk-lost", false, "attest that the disk of an edge that does not answer is gone for good, with any last copy of another edge's log")
	cmd.Flags().StringArrayVar(&abandoned, "abandon-export", nil, "do not wait for the export with this `NAME`, which is shown while it is awaited; may be repeated")
	return cmd
}

func (a *admin) retire(name string, wait time.Duration, diskLost bool, abandoned []string) error {
	var id unit.NodeID
	draining, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		var ok bool
		if id, ok = placement.NodeNamed(old, name); !ok {
			return nil, fmt.Errorf("the cluster has no edge %q", name)
		}
		return a.placeOnRunning(old, placement.Survey{}, func(s placement.Survey) (*plan.Plan, error) { return s.Drain(old, id, unit.TimeOf(time.Now())) })
	})
	if err != nil {
		return err
	}
	if standby := draining.Nodes[id].Standby; standby != nil {
		if err := a.retire(draining.Nodes[*standby].Name, wait, diskLost, abandoned); err != nil {
			return err
		}
	}

	said, unawaited := "", abandoned
	if diskLost {
		unawaited = []string{api.FurtherExports}
	}
	err = persist(a.cmd.Context(), wait, func() error {
		retired := func(old *plan.Plan, _ []string) (*plan.Plan, error) {
			return placement.Retire(old, id, unawaited...)
		}
		_, err := (&planChange{admin: a, derive: retired, diskLost: diskLost, abandonedExports: abandoned}).commit()
		if s := status.Convert(err); s.Code() == codes.FailedPrecondition && s.Message() != said {
			said = s.Message()
			a.cmd.PrintErrf("Waiting: %s.\n", said)
			a.noteIfDark(draining.Nodes[draining.EdgeOf(id)].Name)
		}
		return err
	}, codes.FailedPrecondition, codes.Unavailable)
	if err != nil {
		return fmt.Errorf("%s is not retired yet, and the same command carries on from here: %w", name, plainError(err))
	}
	a.say("%s is retired, and its process can be stopped.\n", name)
	return nil
}

// noteIfDark names the way out for an edge that cannot return its quota itself.
func (a *admin) noteIfDark(name string) {
	if _, err := a.getEdge(name); status.Code(err) == codes.Unavailable {
		a.cmd.PrintErrf("%s does not answer. If its machine is off and none of its reservations carries traffic, 'headroom fence end %s' frees any quota that it holds.\n",
			name, topology.TargetOf(name))
	}
}
