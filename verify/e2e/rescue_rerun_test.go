package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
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

func TestARescueNamesEveryTokenOfTheLostFolder(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	m.run("token", "add", nodedir.AllTenantsToken, "--role", "read", "--out", filepath.Join(m.operator, nodedir.AllTenantsFile))
	reads := func(dir, credential string) error {
		_, err := headroom("status", "e0", "--dir", m.operator, "--credential", filepath.Join(dir, credential))
		return err
	}
	for range 2 {
		lost := m.operator
		m.operator = filepath.Join(t.TempDir(), "new")
		m.run("rescue", "begin", m.leak("e0"))
		for _, edge := range m.names {
			m.copy(m.operator, m.folderOf(edge), nodedir.RescueFile)
		}
		for _, advice := range regexp.MustCompile(`token revoke (\S+)`).FindAllStringSubmatch(m.run("rescue", "finish"), -1) {
			m.run("token", "revoke", advice[1])
		}
		folder, err := nodedir.OpenCluster(m.operator)
		check(t, err)
		if tokens := folder.Plan.Keyring("", ""); len(tokens) != 3 {
			t.Errorf("after the loss of %s, the tokens are %v", lost, tokens)
		}
		for _, credential := range []string{nodedir.AdminFile, nodedir.ClientFile, nodedir.AllTenantsFile} {
			check(t, reads(m.operator, credential))
		}
	}
}
