package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"headroom/internal/host/nodedir"
)

func TestARescueThatIsInterruptedAfterItsCommitCanBeFinished(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	m.operator = filepath.Join(t.TempDir(), "new")
	m.run("rescue", "begin", m.leak("e0"))
	for _, edge := range m.names {
		m.copy(m.operator, m.folderOf(edge), nodedir.RescueFile)
	}
	kept := t.TempDir()
	m.copy(m.operator, kept, nodedir.RescueCredential)
	m.run("rescue", "finish")
	authorities, err := os.ReadFile(filepath.Join(m.operator, "ca.crt"))
	check(t, err)

	m.copy(kept, m.operator, nodedir.RescueCredential) // Removing it is the command's last step.
	m.run("rescue", "finish")
	if _, err := os.Stat(filepath.Join(m.operator, nodedir.RescueCredential)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the rescue is still under way: %v", err)
	}
	if now, err := os.ReadFile(filepath.Join(m.operator, "ca.crt")); err != nil || string(now) != string(authorities) {
		t.Errorf("the second run has replaced the CA again: %v", err)
	}
}
