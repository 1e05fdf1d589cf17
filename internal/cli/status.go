package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/names"
	"headroom/internal/host/nodedir"
)

// How much status shows without --all.
const (
	statusLinks    = 10
	statusEdges    = 20
	statusStewards = 20
	statusProblems = 10
)

var healthInWords = map[v1.Health]string{
	v1.Health_HEALTH_UNSPECIFIED:   "unknown",
	v1.Health_HEALTH_OK:            "ok",
	v1.Health_HEALTH_SILENT:        "silent",
	v1.Health_HEALTH_FENCED:        "fenced",
	v1.Health_HEALTH_DRAINING:      "draining",
	v1.Health_HEALTH_DISK_STALLED:  "disk not saving",
	v1.Health_HEALTH_CLOCK_SUSPECT: "clock suspect",
	v1.Health_HEALTH_WAITING:       "not ready",
	v1.Health_HEALTH_STOPPED:       "stopped",
	v1.Health_HEALTH_UNPAIRED:      "unpaired",
	v1.Health_HEALTH_LOG_FULL:      "log full",
	v1.Health_HEALTH_MEMORY_FULL:   "memory full",
	v1.Health_HEALTH_NO_PATH:       "without a path",
	v1.Health_HEALTH_OTHER_RELEASE: "on another release",
}

func newStatusCommand() *cobra.Command {
	var (
		to  target
		all bool
	)
	cmd := &cobra.Command{
		Use:   "status [EDGE]",
		Short: "Show the cluster's health and fullest links, or one edge's own view",
		Long: `Show what needs an operator, and what to do about it. Then show the stewards and the edges (troubled
ones first), the fullest links, and the links that have refused the most bandwidth. A steward is a Raft
group that deals out the capacity of some links to the edges, as quota.

Each link's capacity is in four parts:
  RESERVED  Live reservations hold it, as the edges last reported.
  SLACK     Edges hold it as quota, ready for their next requests.
  POOL      No edge holds it.
  FROZEN    It is held for an edge that is silent or fenced, and nobody can use it.

With EDGE, show what that edge holds of each link, and why it would reject a request there.

docs/operating/incidents/README.md leads from each problem to its steps.`,
		Example: "  headroom status\n  headroom status edge-001",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				return edgeStatus(cmd, &to, args[0])
			}
			var links uint32
			if !all && !to.json {
				links = statusLinks
			}
			return queryWith(cmd, &to,
				func(ctx context.Context, l *lines) (*v1.GetClusterResponse, error) {
					return lookAtCluster(ctx, l, links)
				},
				func(w io.Writer, cluster *v1.GetClusterResponse) error { return printCluster(w, cluster, all) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, edgeNames)
	to.register(cmd, nodedir.ClientFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&all, "all", false, "list every problem, steward, edge and link")
	return cmd
}

// lookAtCluster gets the remedies for dead machines from a cut-off view only if it finds that they are dead.
func lookAtCluster(ctx context.Context, all *lines, links uint32) (*v1.GetClusterResponse, error) {
	view, err := widestView(ctx, all, &v1.GetClusterRequest{Links: links, AllRefused: true})
	if err != nil || !view.CutOff || !areNotRunning(ctx, view.Unreached) {
		return view, err
	}
	return widestView(ctx, all, &v1.GetClusterRequest{Links: links, AllRefused: true, UnreachedAreDown: true})
}

// areNotRunning reports whether each node's machine says that nothing listens at its address. Silence would
// prove nothing, since this machine may be cut off too.
func areNotRunning(ctx context.Context, nodes []*v1.Address) bool {
	_, err := forEach(nodes, (*v1.Address).GetId, func(n *v1.Address) error {
		_, address, _ := strings.Cut(n.Url, "://")
		ctx, cancel := probeContext(ctx, address)
		defer cancel()
		conn, err := names.Dial(ctx, address)
		switch {
		case errors.Is(err, syscall.ECONNREFUSED):
			return nil
		case err == nil:
			return errors.Join(errors.New("it is running"), conn.Close())
		}
		return err
	})
	return err == nil
}
