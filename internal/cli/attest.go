package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/host/nodedir"
)

func newAttestCommand() *cobra.Command {
	var (
		to                      target
		intact, neverAgain, yes bool
	)
	cmd := &cobra.Command{
		Use:   "attest TARGET",
		Short: "Let nodes that have started go on without the ones that they wait for",
		Long: `After a reboot or a move, a node may be unable to prove that its disk is up to date. It then waits to
hear from other nodes. The safe way out is to start those, and 'headroom status' names them. If you
cannot, this command ends the wait. It affects only nodes that are waiting.

With a steward as TARGET, its waiting members go on. You attest that their disks have lost nothing, were
not restored from a snapshot, and are not clones. If that is false, links can be overbooked.

With an edge as TARGET, it stops waiting for its backups. Whatever only they have is lost, and its old
quota is fenced, so this cannot overbook a link. Add --disk-intact only if the edge's own disk has lost
nothing. It then goes on with its own log, and no fence. For a copy of a trusted disk, that is refused
until the original's lease is over, unless you give --never-again.

TARGET may also be region:NAME or all. Use all after you have moved most of a steward's members at once.
If an edge of such a target waits for a backup, name the edges or the steward, or give --disk-intact.
If a node and a steward have the same name, write edge:NAME or steward:NAME.

The steps are in docs/operating/incidents/no-leader.md and docs/operating/incidents/waiting-for-a-backup.md.`,
		Example: "  headroom attest north-s1\n  headroom attest edge-003",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.endWaits(args[0], intact, neverAgain, yes) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, stewardNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&intact, "disk-intact", false, "attest that each waiting node's disk has lost nothing, so that its edge goes on with no fence")
	cmd.Flags().BoolVar(&neverAgain, "never-again", false, "with --disk-intact, attest that the disks which these were copied from will never start again")
	cmd.Flags().BoolVar(&yes, "yes", false, "attest without being asked")
	return cmd
}

func (a *admin) endWaits(target string, intact, neverAgain, yes bool) error {
	cluster, err := a.getCluster()
	if err != nil {
		return err
	}
	orders, err := a.draftAttestations(cluster, target, intact)
	if err != nil {
		return err
	}
	if len(orders) == 0 {
		a.say("No edge of the target %s is waiting for this word, so nothing was changed. To vouch for one edge's members, name their steward or give --disk-intact.\n"+
			"'headroom status' says what a steward without a leader needs.\n", target)
		return nil
	}
	for _, order := range orders {
		order.NeverAgain = neverAgain
	}
	orders, unheard := a.addBases(orders)
	if len(orders) == 0 {
		return unheard
	}
	if err := a.attest(yes, target, attestStatement(orders)); err != nil {
		return err
	}
	done, err := a.attestDisks(orders)
	if len(done) > 0 {
		a.say("The wait is over for %s. 'headroom status' shows which nodes are ready.\n", someOf(done))
	}
	return errors.Join(unheard, err)
}

func attestStatement(orders []*v1.AttestRequest) string {
	var vouched, unfenced, restoring, parts []string
	for _, order := range orders {
		if order.Disk == v1.Disk_DISK_INTACT {
			unfenced = append(unfenced, order.Edge)
		}
		if order.Disk != v1.Disk_DISK_UNSPECIFIED {
			vouched = append(vouched, order.Edge)
		}
		if len(order.GiveUpBackups) > 0 {
			restoring = append(restoring, fmt.Sprintf("%s (on %s)", order.Edge, strings.Join(order.GiveUpBackups, " and ")))
		}
	}
	if len(restoring) > 0 {
		parts = append(parts, fmt.Sprintf(`These edges give up copies of their logs: %s.
Each goes on with the newest log that it can read. The reservations, changes and events that only those copies have are lost for good.
If one of those copies is on the other half of a pair, you attest that its machine is off.`, someOf(restoring)))
	}
	if len(vouched) > 0 {
		parts = append(parts, fmt.Sprintf(`These nodes have rebooted or been moved, and too few others can vouch for them: %s.
You attest that each of their disks:
  - has lost nothing that it had synced, and was not put back to a snapshot or restored from a backup;
  - is not a copy whose original may run elsewhere.
After a mere power loss, both are so. After a move, they are if the old folder is never started again. If either is untrue, links can be overbooked.`, someOf(vouched)))
	}
	if len(unfenced) > 0 {
		parts = append(parts, fmt.Sprintf("If you attest that, these edges go on with their own logs and no fence: %s.", someOf(unfenced)))
		if orders[0].NeverAgain {
			parts = append(parts, "You also attest that no disk that one of theirs was copied from will ever start again.")
		}
	}
	return strings.Join(parts, "\n")
}

// addBases ties each order to its edge's present process. It comes before the operator's word, which says
// nothing of a later start. The error is about the edges that get no order.
func (a *admin) addBases(orders []*v1.AttestRequest) ([]*v1.AttestRequest, error) {
	heard, err := forEach(orders, (*v1.AttestRequest).GetEdge, func(order *v1.AttestRequest) error {
		seen, err := a.getBasis(adminTimeout, &v1.GetBasisRequest{Attest: order.Edge})
		order.Basis = seen.GetBasis()
		return err
	})
	return slices.DeleteFunc(orders, func(order *v1.AttestRequest) bool { return !slices.Contains(heard, order.Edge) }), err
}

var attestedInWords = map[v1.Disk]string{
	v1.Disk_DISK_UNSPECIFIED:     "its dark backups are given up",
	v1.Disk_DISK_INTACT:          "its disk is intact",
	v1.Disk_DISK_REPLICAS_INTACT: "its replicas are intact",
	v1.Disk_DISK_PUT_BACK:        "its disk was put back",
}

// attestDisks returns the edges that have taken the operator's word.
func (a *admin) attestDisks(orders []*v1.AttestRequest) ([]string, error) {
	done, err := forEach(orders, (*v1.AttestRequest).GetEdge, func(order *v1.AttestRequest) error {
		_, err := adminCall[v1.AttestResponse](a, v1.AdminService_Attest_FullMethodName, order)
		return err
	})
	for _, order := range orders {
		if slices.Contains(done, order.Edge) {
			a.result.Changes = append(a.result.Changes, placement.Step{Verb: placement.Alter, Kind: "edge", Name: order.Edge, Detail: attestedInWords[order.Disk]})
		}
	}
	a.result.Applied = len(done) > 0
	return done, err
}
