package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

func TestStatusOffersNoSlackPastAShortHorizon(t *testing.T) {
	for left, offers := range map[time.Duration]bool{time.Minute: true, -time.Minute: false} {
		share := &v1.Share{CheckedIn: true, CutOff: true, ShortHorizon: timestamppb.New(time.Now().Add(left)), Horizon: timestamppb.New(time.Now().Add(time.Hour))}
		if state := shareState(share); strings.Contains(state, "from slack") != offers || !strings.Contains(state, "long allowance") {
			t.Errorf("with %v to the short horizon: %s", left, state)
		}
	}
}
