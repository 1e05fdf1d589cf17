package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

func newListCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List an edge's live reservations",
		Long: `List an edge's live reservations, soonest to expire first.

One marked "unconfirmed" was read from a disk or backup that may be out of date.`,
		Example: "  headroom list --edge edge-001",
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

			var all v1.ListResponse
			for r, err := range edge.List(ctx) {
				switch {
				case errors.Is(err, client.ErrIncomplete):
					all.Incomplete = true
					cmd.PrintErrf("Note: %v.\n", err)
				case err != nil:
					return cmp.Or(context.Cause(ctx), plainError(err))
				default:
					all.Reservations = append(all.Reservations, r)
					stalled.Reset(callTimeout)
				}
			}
			slices.SortFunc(all.Reservations, func(a, b *v1.Reservation) int {
				return cmp.Or(a.ExpiresAt.AsTime().Compare(b.ExpiresAt.AsTime()), cmp.Compare(a.Id, b.Id))
			})
			if to.json {
				return printMessage(cmd.OutOrStdout(), &all)
			}
			return printReservations(cmd.OutOrStdout(), all.Reservations)
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge")
	return cmd
}

func printReservations(w io.Writer, all []*v1.Reservation) error {
	if len(all) == 0 {
		_, err := fmt.Fprintln(w, "No reservations.")
		return err
	}
	t := newTable(w, "ID", "RATE", "PATH", "LINKS", "EXPIRES")
	for _, r := range all {
		expires := moment(r.ExpiresAt)
		if r.Unconfirmed {
			expires += ", unconfirmed"
		}
		t.row(r.Id, topology.FormatCapacity(unit.Kbps(r.Kbps)), cmp.Or(r.Path, "-"), strings.Join(r.Links, ","), expires)
	}
	return t.end()
}
