package export_test

import (
	"strings"
	"testing"

	"headroom/verify/doors/rig"
)

func TestOneRunFailsForEachRetirementThatDidNotWaitForIt(t *testing.T) {
	s := newStory(t, network("e1", "e2", "e3", "e4", "e5"))
	failsOnceFor := func(edge string) {
		t.Helper()
		if _, told, err := s.once("-"); err == nil || !strings.Contains(told, `may lack its last ones" edge=`+edge) {
			t.Errorf("without %s, the export ends with %v, and says %s", edge, err, told)
		}
		s.catchUp(history{})
	}
	s.catchUp(history{})
	s.sessions("e4")
	s.Headroom("retire", "e4", abandoning(t, s.state))
	failsOnceFor("e4")

	s.Headroom("retire", "e5", "--disk-lost")
	failsOnceFor("e5")

	s.Headroom("apply", "--yes", rig.WriteFile(t, "network.yaml", network("e1", "e2", "e3", "unseen")))
	rig.Eventually(t, func() error { return rig.Unless(len(s.Edges()) == 4, "the new edge is not running") })
	s.sessions("unseen")
	s.Headroom("retire", "unseen", abandoning(t, s.state))
	failsOnceFor("unseen")

	s.Headroom("export", "--once", "--to", "-", "--state", rig.WriteFile(t, "new.json", ""))
}
