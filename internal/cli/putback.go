package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
)

const afterPutBack = `Next, run 'headroom status', and 'headroom refound' each steward that it names. That brings back the changes
that the cluster's folder knows of. Repeat any others that were made after the snapshot, and every
link-down and link-up since, which the folder does not keep.
See docs/operating/incidents/restored-from-a-snapshot.md.`

func newPutBackCommand() *cobra.Command {
	var (
		to      target
		nodeDir string
		yes     bool
	)
	cmd := &cobra.Command{
		Use:   "put-back TARGET | --node-dir DIR",
		Short: "Declare that nodes' disks were restored from a snapshot",
		Long: `Tell nodes that their disks were restored ("put back") from a snapshot or a backup. If only a few were,
the other nodes usually notice. If all were restored together, nobody can, and links would be overbooked.

A node that you declare has its quota fenced, and discards its replicas of the stewards' records. That
cannot be undone. Declare every restored node before you run 'headroom refound'.

Use --node-dir on each machine before its node starts, so that nothing is admitted from the old state.
For nodes that are running already, give a TARGET: an edge, region:NAME or all.

The steps are in docs/operating/incidents/restored-from-a-snapshot.md.`,
		Example: "  headroom put-back --node-dir /var/lib/headroom\n  headroom put-back all",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if (nodeDir == "") == (len(args) == 0) {
				return usagef("give either a TARGET or --node-dir")
			}
			if nodeDir == "" {
				return withAdmin(cmd, &to, func(a *admin) error { return a.putBack(args[0], yes) })
			}
			node, err := nodedir.OpenNode(nodeDir)
			if err != nil {
				return err
			}
			if err := node.DeclarePutBack(); errors.Is(err, nodedir.ErrLocked) {
				return fmt.Errorf("nothing was declared, since %w; stop the edge first, or run 'headroom put-back %s'", err, topology.TargetOf(node.Name()))
			} else if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "At its next start, %s will not believe its disk, and will treat it as restored from a snapshot.\n%s\n", node.Name(), afterPutBack)
			return nil
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, edgeNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().StringVar(&nodeDir, "node-dir", "", "mark this stopped edge's `FOLDER` instead")
	cmd.Flags().BoolVar(&yes, "yes", false, "go on without being asked")
	return cmd
}

func (a *admin) putBack(target string, yes bool) error {
	_, edges, err := a.edgesOf(target)
	if err != nil {
		return err
	}
	var names []string
	var orders []*v1.AttestRequest
	for _, e := range edges {
		names, orders = append(names, e.Id), append(orders, &v1.AttestRequest{Edge: e.Id, Disk: v1.Disk_DISK_PUT_BACK})
	}
	orders, unheard := a.addBases(orders)
	err = a.attest(yes, target, fmt.Sprintf(`This cannot overbook a link, but it stops service, and cannot be undone. On %s:
  - all quota is fenced, until you end the fences or max_ttl plus the lease has passed;
  - every replica is discarded, and a steward that loses most of its members must be refounded.`, someOf(names)))
	if err != nil {
		return err
	}
	done, err := a.attestDisks(orders)
	if len(done) > 0 {
		a.say("These edges no longer believe their disks: %s.\n%s\n", someOf(done), afterPutBack)
	}
	return errors.Join(unheard, err)
}
