package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
)

// statusMethod is a method expression of v1.StatusServiceClient.
type statusMethod[Q, A any] = func(v1.StatusServiceClient, context.Context, Q, ...grpc.CallOption) (A, error)

// query puts one request to whichever edge the command line allows, and prints the answer as
// JSON or with show.
func query[Q any, A proto.Message](cmd *cobra.Command, to *target, method statusMethod[Q, A], request Q, show func(io.Writer, A) error) error {
	return queryWith(cmd, to, func(ctx context.Context, all *lines) (A, error) {
		return throughAny(ctx, all, callTimeout, func(ctx context.Context, l *line) (A, error) { return method(l.Status, ctx, request) })
	}, show)
}

func queryWith[A proto.Message](cmd *cobra.Command, to *target, ask func(context.Context, *lines) (A, error), show func(io.Writer, A) error) error {
	edge, err := to.anyEdge(cmd.Context())
	if err != nil {
		return err
	}
	all := newLines(to, edge)
	defer all.close()
	answer, err := ask(cmd.Context(), all)
	switch {
	case err != nil:
		return plainError(err)
	case to.json:
		return printMessage(cmd.OutOrStdout(), answer)
	}
	return show(cmd.OutOrStdout(), answer)
}
