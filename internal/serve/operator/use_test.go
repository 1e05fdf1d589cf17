package operator

import (
	"testing"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/view"
)

func TestAnEdgeWithNoRunDoesNotSayThatItIsEmpty(t *testing.T) {
	atDesk(t, func(d *desk) {
		for stage, want := range map[view.Stage]codes.Code{view.Judging: codes.FailedPrecondition, view.Restoring: codes.FailedPrecondition, view.Serving: codes.OK} {
			d.edge.edge.Stage = stage
			d.expect(string(stage), want, failure(d.via.GetUse(d.ctx, &v1.GetUseRequest{Edge: d.edgeName()})))
		}
	})
}
