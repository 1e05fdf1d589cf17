package cli

import (
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
)

func newLinkDownCommand() *cobra.Command {
	return linkStateCommand(true, "down", "Declare links cut", `The links then admit and extend nothing. Edges move the reservations on them to their paths' protection,
the most important class first. What does not fit is marked stranded: it is never evicted, and moves
when there is room. An edge that is cut off hears of it when it is back.`)
}

func newLinkUpCommand() *cobra.Command {
	return linkStateCommand(false, "up", "Declare links mended", `The links then admit again, and edges move their paths' reservations back from protection. What does not
fit is marked stranded, as after a cut. If your routing does not revert by itself, put this off until
you switch the traffic back.`)
}

func linkStateCommand(down bool, state, short, effect string) *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:     "link-" + state + " LINK...",
		Short:   short,
		Long:    short + ". This needs only the links' own stewards, and is safe to repeat.\n\n" + effect,
		Example: "  headroom link-" + state + " core-1 core-2",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error {
				err := persist(cmd.Context(), adminPatience, func() error {
					_, err := adminCall[v1.SetLinkStateResponse](a, v1.AdminService_SetLinkState_FullMethodName, &v1.SetLinkStateRequest{Links: args, Down: down})
					return err
				}, codes.Unavailable, codes.DeadlineExceeded)
				if err != nil {
					return err
				}
				a.result.Applied = true
				for _, link := range args {
					a.result.Changes = append(a.result.Changes, placement.Step{Verb: placement.Alter, Kind: "link", Name: link, Detail: state})
					a.say("%s is %s. 'headroom link %s' shows what lies on it.\n", link, state, topology.ShellWord(link))
				}
				return nil
			})
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, linkNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}
