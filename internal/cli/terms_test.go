package cli

import (
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func TestSeveralOptionsWaitForTheBestUnlessToldOtherwise(t *testing.T) {
	for flag, want := range map[string]time.Duration{"": optionWait, "5s": 5 * time.Second} {
		given := terms{path: "tv", options: []string{"50Mbps", "8Mbps"}, wait: flag}
		if r, err := given.request(); err != nil || r.Wait.AsDuration() != want {
			t.Errorf("--wait %q gives %v, %v", flag, r, err)
		}
	}
}

func TestARejectionByAnEdgeThatIsStartingNamesNoLink(t *testing.T) {
	rejected := &client.RejectedError{Reason: v1.Reason_REASON_CATCHING_UP, RetryAfter: time.Second}
	_, explained := explainRejection(rejected)
	for _, err := range []error{rejected, explained} {
		if strings.Contains(err.Error(), "link") {
			t.Error(err)
		}
	}
}
