package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/nodedir"
)

func newFenceCommand() *cobra.Command {
	var (
		to  target
		yes bool
	)
	end := &cobra.Command{
		Use:   "end EDGE",
		Short: "Return an edge's fenced quota early, and drop its restored reservations",
		Long: `An edge that loses its disk cannot know how its quota was last spent, so that quota is fenced
until all that it could have admitted has expired. This ends the fence now.

Headroom cannot check that this is safe, so it asks you to attest it. The edge must be running.
What 'headroom refound' froze is no edge's fence, and cannot be ended early.`,
		Example: "  headroom fence end edge-003",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.endFences(args[0], yes) })
		},
	}
	end.ValidArgsFunction = complete(&to.dir, edgeNames)
	to.register(end, nodedir.AdminFile, anyEdgeUsage)
	end.Flags().BoolVar(&yes, "yes", false, "attest without being asked")
	cmd := &cobra.Command{
		Use:   "fence",
		Short: "End the fence on a lost disk's quota",
		Args:  cobra.ArbitraryArgs,
		RunE:  func(*cobra.Command, []string) error { return usagef("say 'headroom fence end EDGE'") },
	}
	cmd.AddCommand(end)
	return cmd
}

func (a *admin) endFences(name string, yes bool) error {
	ctx, cancel := context.WithTimeout(a.cmd.Context(), callTimeout)
	defer cancel()
	edge, err := a.Status.GetEdge(ctx, &v1.GetEdgeRequest{Id: name})
	if err != nil {
		return err
	}
	if edge.Restored == 0 && !slices.ContainsFunc(edge.Shares, (*v1.Share).GetFenced) {
		if !edge.Ready {
			return fmt.Errorf("%s cannot tell yet whether it has a fence: it is waiting for %s", name, edge.Waiting)
		}
		a.say("%s has no fence.\n", name)
		return nil
	}
	err = a.attest(yes, name, fmt.Sprintf(`This returns the fenced quota of %s to the pools, and drops its restored reservations (%d).
You attest that:
  - the process that ran from its old disk is gone, and will never run again;
  - no traffic still flows under any reservation that it admitted, listed or not.
If either is untrue, links can be overbooked.`, name, edge.Restored))
	if err != nil {
		return err
	}
	if _, err := adminCall[v1.EndFencesResponse](a, v1.AdminService_EndFences_FullMethodName, &v1.EndFencesRequest{Edge: name}); err != nil {
		return err
	}
	a.result.Applied = true
	a.say("The fences of %s have ended.\n", name)
	return nil
}
