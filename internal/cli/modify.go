package cli

import (
	"context"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/nodedir"
)

func newModifyCommand() *cobra.Command {
	var (
		to     target
		wanted terms
	)
	cmd := &cobra.Command{
		Use:   "modify ID",
		Short: "Change a reservation's rate, route or group in one step",
		Long: `Change a reservation's rate, route or group in one step. What is left out stays as it is, and so does
all of it if the change is rejected. --group "" takes it out of its group.`,
		Example: "  headroom modify r1 --edge edge-001 --group channel-9 --rate 25Mbps",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			t, err := wanted.request()
			if err != nil {
				return err
			}
			r := &v1.ModifyRequest{Id: args[0], Path: t.Path, Links: t.Links, Options: t.Options, Wait: t.Wait}
			if t.Kbps != 0 {
				r.Kbps = &t.Kbps
			}
			if cmd.Flags().Changed("group") {
				r.Group = &t.Group
			}
			return decide(cmd, &to, r.Id, r.Wait, func(ctx context.Context, c *client.Client) (*v1.Reservation, error) { return c.Modify(ctx, r) })
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge that holds it")
	to.registerTenant(cmd, namesTenant)
	wanted.register(cmd)
	cmd.MarkFlagsOneRequired("path", "links", "rate", "group", "option")
	return cmd
}
