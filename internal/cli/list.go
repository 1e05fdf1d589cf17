package cli

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/internal/host/nodedir"
)

func newListCommand() *cobra.Command {
	var to target
	var wanted listFilter
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List an edge's live reservations, or an owner's or the stranded ones on all edges",
		Long: `List an edge's live reservations, soonest to expire first. With --owner or --stranded and no edge,
search every edge, and name those that did not answer. More than 100,000 are printed as they arrive,
in parts of that size, and each part is sorted by itself.

One marked "unconfirmed" was read from a disk or backup that may be out of date.
One marked "stranded" lies on a link that is down, or has not been moved to its path's current links.
With --json, eventCursor is where 'headroom events --after' goes on from this listing.`,
		Example: "  headroom list --edge edge-001\n  headroom list --owner home-17\n  headroom list --stranded",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if wanted.searches() && to.leavesEdgeOpen() {
				return searchFleet(cmd, &to, wanted)
			}
			return listEdge(cmd, &to, wanted)
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge")
	to.registerTenant(cmd, listsTenants)
	cmd.Flags().StringVar(&wanted.owner, "owner", "", "list only this owner's reservations")
	cmd.Flags().BoolVar(&wanted.stranded, "stranded", false, "list only stranded reservations")
	return cmd
}

// listFilter says which reservations a listing is for.
type listFilter struct {
	owner    string
	stranded bool
}

// searches reports whether it is narrow enough for a search of the fleet.
func (f listFilter) searches() bool { return f != listFilter{} }

// lister is an edge, a gateway or a fleet.
type lister interface {
	ListOwner(ctx context.Context, owner string) iter.Seq2[*v1.Reservation, error]
	ListStranded(ctx context.Context, owner string) iter.Seq2[*v1.Reservation, error]
}

func (f listFilter) read(ctx context.Context, from lister) iter.Seq2[*v1.Reservation, error] {
	if f.stranded {
		return from.ListStranded(ctx, f.owner)
	}
	return from.ListOwner(ctx, f.owner)
}

// leavesEdgeOpen reports whether the command line names no edge, in a cluster that has several.
func (t *target) leavesEdgeOpen() bool {
	if t.namesEdge() || t.subscriber.IsValid() {
		return false
	}
	folder, err := t.folder()
	return err == nil && len(edgeNames(folder.Plan)) > 1
}

func searchFleet(cmd *cobra.Command, to *target, wanted listFilter) error {
	fleet, err := to.openFleet(cmd.Context(), client.FleetOptions{})
	if err != nil {
		return err
	}
	defer fleet.Close()
	return printListing(cmd.Context(), cmd, to, wanted.read(cmd.Context(), fleet), "")
}

func listEdge(cmd *cobra.Command, to *target, wanted listFilter) error {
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
	switch {
	case reason.Of(err) == reason.NoEdgeNamed && wanted.searches(): // A gateway bounds its own wait for each edge, and a search has no cursor.
		return printListing(cmd.Context(), cmd, to, wanted.read(cmd.Context(), edge), "")
	case err != nil:
		return cmp.Or(context.Cause(ctx), plainError(err))
	}
	return printListing(ctx, cmd, to, func(yield func(*v1.Reservation, error) bool) {
		for r, err := range wanted.read(ctx, edge) {
			stalled.Stop() // A slow reader of the output is no fault of the edge's.
			if !yield(r, err) {
				return
			}
			stalled.Reset(callTimeout)
		}
	}, cursor)
}

func printListing(ctx context.Context, cmd *cobra.Command, to *target, reservations iter.Seq2[*v1.Reservation, error], cursor string) error {
	all, rest := newListing(cmd.OutOrStdout(), to.json), &v1.ListResponse{EventCursor: cursor}
	count := 0
	for r, err := range reservations {
		unanswered, someAway := errors.AsType[*client.UnansweredError](err)
		switch {
		case someAway:
			rest.Incomplete, rest.UnansweredEdges = true, unanswered.Edges
			cmd.PrintErrf("Note: these edges did not answer, so some reservations may be missing: %s.\n", someOf(unanswered.Edges))
		case errors.Is(err, client.ErrIncomplete):
			rest.Incomplete = true
			cmd.PrintErrf("Note: %v.\n", err)
		case err != nil:
			return cmp.Or(context.Cause(ctx), plainError(err))
		default:
			if count++; count == listingPart {
				cmd.PrintErrln("Note: so long a listing is printed in parts, each sorted by itself, so its first rows may not be the soonest to expire.")
			}
			if err := all.add(r); err != nil {
				return err
			}
		}
	}
	return all.end(rest)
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
