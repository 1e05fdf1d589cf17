package cli

import (
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/host/nodedir"
)

func newLinkDownCommand() *cobra.Command {
	return linkStateCommand(true, "down", "Declare a link cut", `The link then admits and extends nothing. Edges move the reservations on it to their paths' protection,
the most important class first. What does not fit is marked stranded: it is never evicted, and moves
when there is room. An edge that is cut off hears of it when it is back.`)
}

func newLinkUpCommand() *cobra.Command {
	return linkStateCommand(false, "up", "Declare a link mended", `The link then admits again, and the reservations that were stranded on it are ordinary. Those that have
moved stay where they are, until they end or their owners modify them.`)
}

func linkStateCommand(down bool, state, short, effect string) *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:     "link-" + state + " LINK",
		Short:   short,
		Long:    short + ". This needs only the link's own steward, and is safe to repeat.\n\n" + effect,
		Example: "  headroom link-" + state + " core-1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error {
				err := persist(cmd.Context(), adminPatience, func() error {
					_, err := adminCall[v1.SetLinkStateResponse](a, v1.AdminService_SetLinkState_FullMethodName, &v1.SetLinkStateRequest{Link: args[0], Down: down})
					return err
				}, codes.Unavailable, codes.DeadlineExceeded)
				if err != nil {
					return err
				}
				a.result.Changes, a.result.Applied = placement.Diff{{Verb: placement.Alter, Kind: "link", Name: args[0], Detail: state}}, true
				a.say("%s is %s. 'headroom link %[1]s' shows what lies on it.\n", args[0], state)
				return nil
			})
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, linkNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}
