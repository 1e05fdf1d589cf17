package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/host/nodedir"
)

func newAttestCommand() *cobra.Command {
	var (
		to  target
		yes bool
	)
	cmd := &cobra.Command{
		Use:   "attest TARGET",
		Short: "Let rebooted or moved edges go on without the ones that they wait for",
		Long: `After a reboot a steward's member cannot tell whether its disk has lost anything, so it waits to hear from
more of the others than a majority. If too few come back, the steward has no leader. An edge likewise
waits for one of its two backups. Powering up a dark machine is the safe way out. This is the other: you
attest that the waiting edges' disks are intact.

It also finishes a planned move in a cluster of one or two, or of most of a steward's members at once. No majority is
then left to say that their folders are not old backups. Nothing is fenced.

TARGET is a steward, an edge, region:NAME or all. Only edges that are waiting are affected.
For a name that both a node and a steward have, write edge:NAME or steward:NAME.`,
		Example: "  headroom attest north-s1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.attestIntact(args[0], yes) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, stewardNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&yes, "yes", false, "attest without being asked")
	return cmd
}

func (a *admin) attestIntact(target string, yes bool) error {
	cluster, err := a.getCluster()
	if err != nil {
		return err
	}
	waiting, err := a.waitingEdges(cluster, target)
	if err != nil {
		return err
	}
	if len(waiting) == 0 {
		a.say("No edge of the target %s is waiting. 'headroom status' says what a steward without a leader needs.\n", target)
		return nil
	}
	orders, unheard := a.draftAttestations(waiting, v1.Disk_DISK_INTACT)
	err = a.attest(yes, target, fmt.Sprintf(`These edges have rebooted or been moved, and too few others can vouch for them: %s.
You attest that each of their disks:
  - has lost nothing that it had synced, and was not put back to a snapshot or restored from a backup;
  - is not a copy whose original may run elsewhere.
After a mere power loss, both are so. After a move, they are if the old folder is never started again. If either is untrue, links can be overbooked.
An edge on a new folder waits no longer for a copy of its clean stop. It is then fenced, and its events are lost.`, someOf(waiting)))
	if err != nil {
		return err
	}
	done, err := a.attestDisks(orders, "its disk is intact")
	if len(done) > 0 {
		a.say("%s go on. 'headroom status' shows when they are ready.\n", someOf(done))
	}
	return errors.Join(unheard, err)
}

// draftAttestations ties an order to each edge's present process. It comes before the operator's word, which says
// nothing of a later start. The error is about the edges that get no order.
func (a *admin) draftAttestations(edges []string, disk v1.Disk) (orders []*v1.AttestRequest, _ error) {
	for _, name := range edges {
		orders = append(orders, &v1.AttestRequest{Edge: name, Disk: disk})
	}
	heard, err := forEach(orders, (*v1.AttestRequest).GetEdge, func(order *v1.AttestRequest) error {
		seen, err := a.getBasis(adminTimeout, &v1.GetBasisRequest{Attest: order.Edge})
		order.Basis = seen.GetBasis()
		return err
	})
	return slices.DeleteFunc(orders, func(order *v1.AttestRequest) bool { return !slices.Contains(heard, order.Edge) }), err
}

// attestDisks returns the edges that have taken the operator's word.
func (a *admin) attestDisks(orders []*v1.AttestRequest, detail string) ([]string, error) {
	done, err := forEach(orders, (*v1.AttestRequest).GetEdge, func(order *v1.AttestRequest) error {
		_, err := adminCall[v1.AttestResponse](a, v1.AdminService_Attest_FullMethodName, order)
		return err
	})
	for _, name := range done {
		a.result.Changes = append(a.result.Changes, placement.Step{Verb: placement.Alter, Kind: "edge", Name: name, Detail: detail})
	}
	a.result.Applied = len(done) > 0
	return done, err
}
