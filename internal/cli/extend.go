package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/nodedir"
)

func newExtendCommand() *cobra.Command {
	var (
		to         target
		ttl, until string
	)
	cmd := &cobra.Command{
		Use:     "extend ID",
		Short:   "Move a reservation's expiry later",
		Long:    "Move a reservation's expiry later. An expiry earlier than its present one changes nothing.",
		Example: "  headroom extend r1 --edge edge-001 --ttl 2h",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r := &v1.ExtendRequest{Id: args[0]}
			if cmd.Flags().Changed("until") {
				at, err := time.Parse(time.RFC3339, until)
				if err != nil {
					return usagef("--until: %.40q is not a time such as 2030-05-01T12:00:00Z", until)
				}
				r.Until = &v1.ExtendRequest_ExpiresAt{ExpiresAt: timestamppb.New(at)}
			} else {
				lifetime, err := durationFlag("--ttl", ttl)
				if err != nil {
					return err
				}
				r.Until = &v1.ExtendRequest_Ttl{Ttl: lifetime}
			}
			return decide(cmd, &to, r.Id, nil, func(ctx context.Context, c *client.Client) (*v1.Reservation, error) { return c.Extend(ctx, r) })
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge that holds it")
	to.registerTenant(cmd, namesTenant)
	cmd.Flags().StringVar(&ttl, "ttl", "", "for how long from now, a `DURATION` such as 90s or 1h")
	cmd.Flags().StringVar(&until, "until", "", "until this `TIME`, such as 2030-05-01T12:00:00Z")
	cmd.MarkFlagsOneRequired("ttl", "until")
	cmd.MarkFlagsMutuallyExclusive("ttl", "until")
	return cmd
}
