package server

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestACallThatAStopCutsShortIsUnavailable(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if err := wait(ctx, nil); status.Code(err) != codes.Unavailable {
		t.Errorf("the caller is told: %v", err)
	}
}
