package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
				outcome, err := release(cmd.Context(), edge, id)
				if err != nil {
					return fmt.Errorf("releasing %.128q: %w", id, plainError(err))
				}
				if !to.json {
					fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n", printable(id), outcome)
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

// release looks first, since the edge confirms the Release of any id, even one that only another tenant has.
func release(ctx context.Context, edge *connection, id string) (outcome string, _ error) {
	looking, stop := context.WithTimeout(ctx, probeTimeout)
	defer stop()
	outcome = "is released"
	if _, err := edge.Get(looking, id); status.Code(err) == codes.NotFound || status.Code(err) == codes.DataLoss {
		outcome = "was not live, so nothing has ended. If it is another tenant's, give --tenant"
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return outcome, edge.Release(ctx, id)
}
