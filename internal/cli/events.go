package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

func newEventsCommand() *cobra.Command {
	var (
		to           target
		after, owner string
		follow       bool
	)
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Show what has happened to an edge's reservations",
		Long: `Show each admit, change, move, stranding, release and expiry that the edge still keeps, oldest first.
At the end, the cursor to give to --after next time goes to standard error.

With --json, each line is one answer of ListEvents, with its events and its cursor.`,
		Example: "  headroom events --edge edge-001 --owner home-17 --follow",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			edge, err := to.oneEdge()
			if err != nil {
				return err
			}
			defer edge.Close()
			show := func(page *v1.ListEventsResponse) error {
				after = page.Next
				page.Events = slices.DeleteFunc(page.Events, func(e *v1.Event) bool { return owner != "" && e.Reservation.GetOwner() != owner })
				return printEvents(cmd.OutOrStdout(), page, to.json)
			}
			if follow {
				err = watchEvents(cmd.Context(), edge, after, show)
			} else {
				err = listEvents(cmd.Context(), edge, after, show)
			}
			if status.Code(err) == codes.OutOfRange {
				return explainBreak(cmd.Context(), edge, after, err)
			}
			if (err == nil || status.Code(err) == codes.Unavailable) && !to.json && after != "" {
				cmd.PrintErrf("Go on from here with --after %s\n", after)
			}
			return plainError(err)
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge")
	to.registerTenant(cmd, listsTenants)
	cmd.Flags().StringVar(&after, "after", "", "begin after this `CURSOR` (default the oldest event that is kept)")
	cmd.Flags().StringVar(&owner, "owner", "", "show only the events of this owner's reservations")
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "keep showing new events, until interrupted")
	return cmd
}

// explainBreak says why a cursor is out of range, and where its reader goes on.
func explainBreak(ctx context.Context, edge *connection, after string, refusal error) error {
	why, _, _ := strings.Cut(status.Convert(refusal).Message(), "; ") // The rest is advice for callers of the API.
	next, err := eventCursor(ctx, edge, after)
	if err != nil {
		return fmt.Errorf("%s, and the edge did not say where to go on; try again with --after %s: %w", why, after, plainError(err))
	}
	return fmt.Errorf("%s; 'headroom list --json' shows what is live, and the events go on with --after %s", why, next)
}

func listEvents(ctx context.Context, edge *connection, after string, show func(*v1.ListEventsResponse) error) error {
	for {
		limited, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := edge.ListEvents(limited, after)
		cancel()
		if err != nil {
			return err
		}
		last := page.CaughtUp || len(page.Events) == 0 && page.Next == after
		after = page.Next
		if err := show(page); err != nil || last {
			return err
		}
	}
}

func watchEvents(ctx context.Context, edge *connection, after string, show func(*v1.ListEventsResponse) error) error {
	for page, err := range edge.WatchEvents(ctx, after) {
		if ctx.Err() != nil {
			break // An interrupt is how following ends.
		}
		if err != nil {
			return err
		}
		if err := show(page); err != nil {
			return err
		}
	}
	return nil
}

func printEvents(w io.Writer, page *v1.ListEventsResponse, asJSON bool) error {
	if asJSON {
		return printMessageLine(w, page)
	}
	var lines strings.Builder
	for _, e := range page.Events {
		r, kind := e.Reservation, strings.ToLower(strings.TrimPrefix(e.Kind.String(), "KIND_"))
		fmt.Fprintf(&lines, "%s  %-8s  %s  %s  %s", e.At.AsTime().Format(millisecondTime), kind, printable(r.GetId()),
			topology.FormatCapacity(unit.Kbps(r.GetKbps())), cmp.Or(r.GetPath(), strings.Join(r.GetLinks(), ",")))
		switch e.Kind {
		case v1.Kind_KIND_MOVED:
			fmt.Fprintf(&lines, "  links=%s", strings.Join(r.GetLinks(), ","))
		case v1.Kind_KIND_CHANGED:
			fmt.Fprintf(&lines, "  expires=%s", r.GetExpiresAt().AsTime().Format(millisecondTime))
		}
		printFields(&lines, "tenant", r.GetTenant(), "class", r.GetClass(), "group", r.GetGroup(), "owner", r.GetOwner())
		if e.GetTimeUnsure() {
			lines.WriteString("  time=unsure")
		}
		lines.WriteByte('\n')
	}
	_, err := io.WriteString(w, lines.String())
	return err
}

// printFields takes names and values in turn, and leaves out those that are empty.
func printFields(line *strings.Builder, fields ...string) {
	for field := range slices.Chunk(fields, 2) {
		if field[1] != "" {
			fmt.Fprintf(line, "  %s=%s", field[0], printable(field[1]))
		}
	}
}
