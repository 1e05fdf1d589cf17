package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

func newRejectionsCommand() *cobra.Command {
	var to target
	var request v1.ListRejectionsRequest
	cmd := &cobra.Command{
		Use:   "rejections",
		Short: "Show why an owner's recent requests were turned down",
		Long: `Show why recent requests were turned down, newest first. With --owner and no edge, search every edge.

An edge remembers each owner's last eight different answers, until it restarts or needs the room.`,
		Example: "  headroom rejections --owner home-17\n  headroom rejections --edge edge-001 --tenant isp-b",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			found, err := findRejections(cmd.Context(), &to, &request)
			if err != nil {
				return plainError(err)
			}
			if len(found.UnansweredEdges) > 0 {
				cmd.PrintErrf("Note: these edges did not answer, so some rejections may be missing: %s.\n", someOf(found.UnansweredEdges))
			}
			if to.json {
				return printMessage(cmd.OutOrStdout(), found)
			}
			return printRejections(cmd.OutOrStdout(), found.Rejections)
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge")
	to.registerTenant(cmd, listsTenants)
	cmd.Flags().StringVar(&request.Owner, "owner", "", "show only this owner's requests")
	return cmd
}

func findRejections(ctx context.Context, to *target, request *v1.ListRejectionsRequest) (found *v1.ListRejectionsResponse, _ error) {
	if request.Owner != "" && to.leavesEdgeOpen() {
		fleet, err := to.openFleet(ctx, client.FleetOptions{})
		if err != nil {
			return nil, err
		}
		defer fleet.Close()
		return fleet.ListRejections(ctx, request)
	}
	edge, err := to.oneEdge()
	if err != nil {
		return nil, err
	}
	defer edge.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err = persist(ctx, probeTimeout, func() (err error) {
		found, err = edge.Admission.ListRejections(ctx, request)
		return err
	}, codes.Unavailable)
	return found, err
}

func printRejections(w io.Writer, rejections []*v1.RecentRejection) error {
	var text strings.Builder
	for _, r := range rejections {
		fmt.Fprintf(&text, "%s  %s %s", pastMoment(r.At), printable(r.Call), printable(r.Id))
		if r.Kbps > 0 {
			fmt.Fprint(&text, "  ", topology.FormatCapacity(unit.Kbps(r.Kbps)))
		}
		printFields(&text, "path", r.Path, "edge", r.GetEdge(), "tenant", r.Tenant, "class", r.Class, "owner", r.Owner)
		why := "Failed: " + printable(r.GetError().GetMessage())
		if rejected := r.GetRejected(); rejected.GetLink() != "" {
			why = fmt.Sprintf("Rejected at link %s: %s", printable(rejected.Link), whyRejected(rejected))
		} else if rejected != nil {
			why = "Rejected: " + whyRejected(rejected)
		}
		if r.Count > 1 {
			why += fmt.Sprintf(" (%d times)", r.Count)
		}
		fmt.Fprintf(&text, "\n  %s.\n", why)
	}
	_, err := io.WriteString(w, cmp.Or(text.String(), "No recent rejections.\n"))
	return err
}
