package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
)

var reasonsInWords = map[v1.Reason]string{
	v1.Reason_REASON_LINK_FULL:        "it is full, as far as the edge knows",
	v1.Reason_REASON_QUOTA_ON_ITS_WAY: "the edge holds too little of it, and has asked for more",
	v1.Reason_REASON_CUT_OFF:          "the edge is cut off from its steward, and lacks the quota or may not promise so late an expiry",
	v1.Reason_REASON_CATCHING_UP:      "the edge has not yet checked in with its steward",
	v1.Reason_REASON_CLOCK_SUSPECT:    "the edge's clock disagrees with its peers'",
}

func newReserveCommand() *cobra.Command {
	var (
		to        target
		request   v1.ReserveRequest
		rate, ttl string
	)
	cmd := &cobra.Command{
		Use:   "reserve [ID]",
		Short: "Reserve bandwidth at an edge",
		Long: `Reserve a rate on every link of a path, or on none. Without an ID, one is made up.
Repeating the command with the same ID takes nothing more.

If quota is on its way, this waits for it. It exits with 1 if the request is rejected.`,
		Example: "  headroom reserve r1 --edge edge-001 --path iptv --rate 8Mbps --ttl 1h",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			request.Id = strings.ToLower(rand.Text()[:12])
			if len(args) > 0 {
				request.Id = args[0]
			}
			kbps, err := topology.ParseCapacity(rate)
			if err != nil {
				return usagef("--rate: %w", err)
			} else if kbps > math.MaxUint32 {
				return usagef("--rate: one reservation can be at most %s", topology.FormatCapacity(math.MaxUint32))
			}
			lifetime, err := topology.ParseDuration(ttl)
			if err != nil {
				return usagef("--ttl: %w", err)
			}
			request.Kbps, request.Ttl = uint32(kbps), durationpb.New(lifetime)
			for i, link := range request.Links {
				request.Links[i] = strings.TrimSpace(link)
			}
			return reserve(cmd, &to, &request)
		},
	}
	to.register(cmd, nodedir.ClientFile, "the `ID` of the edge to reserve at")
	cmd.Flags().StringVar(&request.Path, "path", "", "the `NAME` of one of the edge's paths")
	cmd.Flags().StringSliceVar(&request.Links, "links", nil, "a route given as `LINK,LINK,...` instead")
	cmd.Flags().StringVar(&rate, "rate", "", "the `RATE`, such as 8Mbps")
	cmd.Flags().StringVar(&ttl, "ttl", "", "for how long, a `DURATION` such as 90s or 1h")
	cmd.MarkFlagsOneRequired("path", "links")
	cmd.MarkFlagsMutuallyExclusive("path", "links")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("rate"), cmd.MarkFlagRequired("ttl")))
	return cmd
}

func reserve(cmd *cobra.Command, to *target, request *v1.ReserveRequest) error {
	edge, err := to.oneEdge()
	if err != nil {
		return err
	}
	defer edge.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), callTimeout)
	defer cancel()
	out := cmd.OutOrStdout()

	reservation, err := edge.Reserve(ctx, request)
	if rejected, ok := errors.AsType[*client.RejectedError](err); ok {
		err = fmt.Errorf("rejected at link %s: %s. Try again after %s; 'headroom link %[1]s' shows who holds it",
			printable(rejected.Link), reasonsInWords[rejected.Reason], rejected.RetryAfter.Round(time.Millisecond))
		if to.json {
			rejection := &v1.Rejection{Reason: rejected.Reason, Link: rejected.Link, RetryAfter: durationpb.New(rejected.RetryAfter)}
			err = errors.Join(err, printMessage(out, &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: rejection}}))
		}
		return err
	}
	switch code := status.Code(err); {
	case code == codes.Canceled:
		return fmt.Errorf("interrupted; to be sure of the outcome, repeat the command with the ID %s", printable(request.Id))
	case code == codes.Unavailable || code == codes.DeadlineExceeded:
		return fmt.Errorf("%w; to be sure of the outcome, repeat the command with the ID %s", plainError(err), printable(request.Id))
	case err != nil:
		return plainError(err)
	case to.json:
		return printMessage(out, &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: reservation}})
	}
	return printReservations(out, []*v1.Reservation{reservation})
}
