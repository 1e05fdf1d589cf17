package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/nodedir"
)

func newListCommand() *cobra.Command {
	var to target
	var owner string
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List an edge's live reservations",
		Long: `List an edge's live reservations, soonest to expire first.

One marked "unconfirmed" was read from a disk or backup that may be out of date.
One marked "stranded" lies on a link that is down, or has not been moved to its path's current links.
With --json, eventCursor is where 'headroom events --after' goes on from this listing.`,
		Example: "  headroom list --edge edge-001 --owner home-17",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			edge, err := to.oneEdge()
			if err != nil {
				return err
			}
			defer edge.Close()
			// A long listing may take any time, so long as it keeps moving.
			ctx, cancel := context.WithCancelCause(cmd.Context())
			defer cancel(nil)
			stalled := time.AfterFunc(callTimeout, func() { cancel(errors.New("the edge did not answer in time")) })
			defer stalled.Stop()

			cursor, err := eventCursor(ctx, edge, "")
			if err != nil {
				return cmp.Or(context.Cause(ctx), plainError(err))
			}
			var all listing
			incomplete := false
			for r, err := range edge.ListOwner(ctx, owner) {
				switch {
				case errors.Is(err, client.ErrIncomplete):
					incomplete = true
					cmd.PrintErrf("Note: %v.\n", err)
				case err != nil:
					return cmp.Or(context.Cause(ctx), plainError(err))
				default:
					all.add(r)
					stalled.Reset(callTimeout)
				}
			}
			all.sort()
			if to.json {
				return all.printJSON(cmd.OutOrStdout(), incomplete, cursor)
			}
			return all.print(cmd.OutOrStdout())
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge")
	cmd.Flags().StringVar(&owner, "owner", "", "list only this owner's reservations")
	return cmd
}

// eventCursor returns a cursor whose later events cover all that a listing begun now may miss, and all that follow another cursor if one is given.
func eventCursor(ctx context.Context, edge *connection, after string) (cursor string, _ error) {
	err := persist(ctx, probeTimeout, func() error {
		page, err := edge.Admission.List(ctx, &v1.ListRequest{PageSize: 1, After: after})
		cursor = page.GetEventCursor()
		return err
	}, codes.Unavailable, codes.ResourceExhausted)
	return cursor, err
}
