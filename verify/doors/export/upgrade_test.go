package export_test

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"

	"headroom/verify/doors/rig"
)

func TestAnExportGoesOnFromTheStateFileOfARelease(t *testing.T) {
	s := newStory(t, network("e1", "e2", "e3"))
	released := filepath.Join(t.TempDir(), "headroom")
	rig.Check(t, rig.Build(rig.ReleasedSource(t, "f3e7481d"), released, "./cmd/headroom"))

	got := history{}
	for _, program := range []string{released, rig.Binary, rig.Binary} {
		s.sessions("e1", "e2", "e3")
		out, err := exec.CommandContext(t.Context(), program, s.args("-", "--once")...).Output()
		rig.Check(t, err)
		for line := range bytes.Lines(out) {
			got.add(t, line)
		}
	}
	if !reflect.DeepEqual(got, s.made) {
		t.Errorf("the exports wrote\n%v\nand the callers made\n%v", got, s.made)
	}
}
