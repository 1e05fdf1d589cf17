package export_test

import (
	"path/filepath"
	"strings"
	"testing"

	"headroom/verify/doors/rig"
)

func (s *story) credential(name, role string) string {
	path := filepath.Join(s.t.TempDir(), name+".json")
	s.Headroom("token", "add", name, "--role", role, "--out", path)
	return "--credential=" + path
}

func TestAReadTokenHoldsUpNoRetirementAndItsExportSaysSo(t *testing.T) {
	s := newStory(t, network("e1", "e2", "e3", "e4"))
	dashboard := s.credential("dashboard", "read")
	s.sessions("e4")
	out, told, err := s.once("-", dashboard)
	rig.Check(t, err)
	rig.Check(t, rig.Unless(len(out) > 0 && strings.Count(told, "--role export") == 1, "the export gives %d bytes, and says %q", len(out), told))
	s.sessions("e4")
	s.Headroom("retire", "e4")
	_, told, err = s.once("-", dashboard)
	rig.Check(t, rig.Unless(err != nil && strings.Contains(told, "events are lost"), "the export says %q", told))
}

func TestRetireWaitsForTheRoleExportAndForTheFoldersOwnToken(t *testing.T) {
	for name, role := range map[string]string{"billing": "export", "all-tenants": "read"} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, network("e1", "e2", "e3", "e4"))
			credential := s.credential(name, role)
			_, _, err := s.once("-", credential)
			rig.Check(t, err)
			s.sessions("e4")
			retire := rig.Start(t, rig.Binary, "retire", "e4", "--dir", s.Dir)
			retire.AwaitOutput(s.state)
			_, _, err = s.once("-", credential)
			rig.Check(t, err)
			rig.Check(t, retire.Wait())
		})
	}
}
