package client

import (
	"testing"

	v1 "headroom/api/headroomv1"
)

func TestARejectionSaysWhetherAnEarlierAttemptMayBeLive(t *testing.T) {
	for r, want := range map[*v1.Rejection]bool{
		{Reason: v1.Reason_REASON_LINK_FULL}:                              false,
		{Reason: v1.Reason_REASON_LINK_FULL, EarlierMayBeLive: new(true)}: true,
		{Reason: v1.Reason_REASON_CATCHING_UP}:                            true,
	} {
		if got := rejectedError(r); got.EarlierMayBeLive != want {
			t.Errorf("%v is read as %+v", r, got)
		}
	}
}
