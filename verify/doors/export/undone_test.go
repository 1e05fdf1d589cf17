package export_test

import (
	"testing"

	"headroom/internal/lab/workload"
)

func TestExportedEventsThatNoBackupGotAreTakenBack(t *testing.T) {
	s, b := newStory(t, network("e1", "e2", "e3")), newBroker(t)
	x := s.follow(b.url())
	s.sessions("e1")
	s.await(x, b)
	s.Do(workload.Kill, "e2")
	s.Do(workload.Kill, "e3")
	s.sessions("e1")
	s.await(x, b)
	s.Do(workload.Kill, "e1")
	s.Do(workload.Wipe, "e1")
	for _, edge := range []string{"e2", "e3", "e1"} {
		s.Do(workload.Restart, edge)
	}
	s.made["e1"] = append(s.made["e1"], "headroom.events.undone ")
	s.await(x, b)
}
