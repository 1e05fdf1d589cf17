package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/workload"
)

func TestAnEdgesKeyChangesNoPlanWithoutStewardMachines(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	transport, p := steal(m.cluster, "e0")
	for _, id := range p.Unretired()[1:] {
		for kind := range rig.Forgeries {
			for _, offer := range rig.Forge(p, kind) {
				transport.Send(id, offer)
			}
		}
		eventually(t, func() error { return logHas(m.logOf(p.Nodes[id].Name), "refused a plan") })
		_, err := transport.Call(t.Context(), id, nil)
		check(t, err)
	}
	transport.Close()
	m.run("cert", "revoke", "e0")
	for _, edge := range m.names[1:] {
		eventually(t, func() error { return logHas(m.logOf(edge), "version=2 by=admin") })
		if logHas(m.logOf(edge), "by=thief") == nil {
			t.Errorf("%s has adopted a forged plan", edge)
		}
	}
}

// withOnly runs a command as an admin who has a credential file, and no cluster folder.
func (m *managed) withOnly(credential string, args ...string) []string {
	return append(args, "--credential", credential, "--api", "http://"+siteOn(m.cluster).plan.Nodes[1].APIAddr)
}

func TestEachAdminSignsWithAKeyOfItsOwn(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	files := t.TempDir()
	alice, bob, reader := filepath.Join(files, "alice.json"), filepath.Join(files, "bob.json"), filepath.Join(files, "reader.json")
	m.run("token", "add", "alice", "--role", "admin", "--out", alice)
	m.do(workload.Kill, "e4")
	eventually(t, func() error {
		return errorOf(headroom(m.withOnly(alice, "token", "add", "bob", "--role", "admin", "--out", bob)...))
	})
	succeeds(t, m.withOnly(bob, "token", "revoke", "alice")...)
	succeeds(t, m.withOnly(bob, "token", "revoke", "admin")...)
	succeeds(t, m.withOnly(bob, "token", "add", "reader", "--role", "read", "--out", reader)...)
	if text, err := os.ReadFile(reader); err != nil || strings.Contains(string(text), "sign") {
		t.Errorf("a reader's file has more than its token: %v", err)
	}

	m.do(workload.Restart, "e4") // It knows no key but the first admin's.
	eventually(t, func() error { return errorOf(headroom("status", "e4", "--credential", reader, "--dir", m.operator)) })
	eventually(t, func() error { return logHas(m.logOf("e4"), "version=6 by=bob") })

	// A node sees an admin's token. That is no use without the key, or with a revoked one.
	seen, err := pki.LoadCredential(bob)
	check(t, err)
	check(t, nodedir.EditCredential(reader, func(c *pki.Credential) { c.Token = seen.Token }))
	fails(t, "has no signing key", m.withOnly(reader, "token", "add", "thief", "--role", "read")...)
	check(t, nodedir.EditCredential(alice, func(c *pki.Credential) { c.Token, c.Signers = seen.Token, seen.Signers }))
	fails(t, "has been revoked", m.withOnly(alice, "token", "add", "thief", "--role", "read")...)
}

func TestAnotherAdminSignsOnAfterARescue(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	alice, lost := filepath.Join(t.TempDir(), "alice.json"), filepath.Join(m.operator, nodedir.AdminFile)
	m.run("token", "add", "alice", "--role", "admin", "--out", alice)
	m.operator = filepath.Join(t.TempDir(), "new")
	m.run("rescue", "begin", m.leak("e0"))
	for _, edge := range m.names {
		m.copy(m.operator, m.folderOf(edge), nodedir.RescueFile)
	}
	rescue := t.TempDir()
	m.copy(m.operator, rescue, nodedir.RescueCredential)
	if out := m.run("rescue", "finish"); strings.Contains(out, "Warning") {
		t.Errorf("the rescue says: %s", out)
	}

	add := []string{"token", "add", "later", "--role", "read"}
	fails(t, "headroom cert trust", m.withOnly(alice, add...)...)
	m.run("cert", "trust", alice)
	valid, err := pki.LoadCredential(alice)
	check(t, err)
	for _, spent := range []string{lost, filepath.Join(rescue, nodedir.RescueCredential)} {
		check(t, nodedir.EditCredential(spent, func(c *pki.Credential) { c.Token, c.Signers = valid.Token, valid.Signers }))
		fails(t, "has been revoked", m.withOnly(spent, add...)...)
	}
	succeeds(t, m.withOnly(alice, add...)...)
	m.run("token", "revoke", "alice")
}

func TestANodeThatWasAwayGetsTheRescuesFileAfterwards(t *testing.T) {
	t.Parallel()
	m := startManaged(t)
	m.operator = filepath.Join(t.TempDir(), "new")
	m.run("rescue", "begin", m.leak("e0"))
	m.do(workload.Stop, "e4")
	for _, edge := range m.names[:4] {
		m.copy(m.operator, m.folderOf(edge), nodedir.RescueFile)
	}
	m.run("rescue", "finish")
	m.do(workload.Restart, "e4")
	eventually(t, func() error { return logHas(m.logOf("e4"), "refused a plan") })
	m.copy(m.operator, m.folderOf("e4"), nodedir.RescueFile)
	eventually(t, func() error { return logHas(m.logOf("e4"), "version=3 by=rescue") })
}
