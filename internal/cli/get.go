package cli

import (
	"context"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/nodedir"
)

func newGetCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:     "get ID",
		Short:   "Show one live reservation",
		Long:    "Show one live reservation. It exits with 1 if the ID is not live, or if the edge cannot tell.",
		Example: "  headroom get r1 --edge edge-001",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			edge, err := to.oneEdge()
			if err != nil {
				return err
			}
			defer edge.Close()
			ctx, cancel := context.WithTimeout(cmd.Context(), callTimeout)
			defer cancel()
			r, err := edge.Get(ctx, args[0])
			switch {
			case err != nil:
				return plainError(err)
			case to.json:
				return printMessage(cmd.OutOrStdout(), &v1.GetResponse{Reservation: r})
			}
			return printReservation(cmd.OutOrStdout(), r)
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge that holds it")
	to.registerTenant(cmd, namesTenant)
	return cmd
}
