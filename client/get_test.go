package client_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func TestAnAnswerToGetThatHasNoReservationIsAnError(t *testing.T) {
	t.Parallel()
	edge := startNode(t, "e", grpc.UnaryInterceptor(func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) {
		return new(v1.GetResponse), nil
	}))
	c, err := client.New(edge.url, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Get(t.Context(), "x"); status.Code(err) != codes.Internal {
		t.Errorf("it gave %v", err)
	}
}
