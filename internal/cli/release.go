package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/nodedir"
)

func newReleaseCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:     "release ID...",
		Short:   "End reservations",
		Long:    "End reservations at an edge. An ID that is unknown there, or has already ended, is no error.",
		Example: "  headroom release r1 --edge edge-001",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, ids []string) error {
			edge, err := to.oneEdge()
			if err != nil {
				return err
			}
			defer edge.Close()
			for _, id := range ids {
				ctx, cancel := context.WithTimeout(cmd.Context(), callTimeout)
				err := edge.Release(ctx, id)
				cancel()
				if err != nil {
					return fmt.Errorf("releasing %.128q: %w", id, plainError(err))
				}
				if !to.json {
					fmt.Fprintf(cmd.OutOrStdout(), "%s is released.\n", printable(id))
				}
			}
			if to.json {
				return printMessage(cmd.OutOrStdout(), &v1.ReleaseResponse{})
			}
			return nil
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge that holds them")
	to.registerTenant(cmd, namesTenant)
	return cmd
}
