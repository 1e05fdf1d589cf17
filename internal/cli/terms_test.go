package cli

import (
	"testing"
	"time"
)

func TestSeveralOptionsWaitForTheBestUnlessToldOtherwise(t *testing.T) {
	for flag, want := range map[string]time.Duration{"": optionWait, "5s": 5 * time.Second} {
		given := terms{path: "tv", options: []string{"50Mbps", "8Mbps"}, wait: flag}
		if r, err := given.request(); err != nil || r.Wait.AsDuration() != want {
			t.Errorf("--wait %q gives %v, %v", flag, r, err)
		}
	}
}
