package nodedir

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/pki"
)

// No node answers, and the operator has said that the folder is current.
func TestKnownIssueAFolderFromBeforeARevocationSignsRevokedCertificates(t *testing.T) {
	restored := found(t)
	current := *restored.Plan
	current.Version, current.Keys.Revocations = 2, []plan.Revocation{{Node: 0, Count: 1}}
	renew := func() error {
		path := must(restored.Renew([]unit.NodeID{0}, time.Hour))[0]
		authority := must(os.ReadFile(filepath.Join(restored.NodeDir(0), caCertFile)))
		identity := must(pki.LoadIdentity(0, path, authority, slog.New(slog.DiscardHandler)))
		identity.SetKeys(current.Cluster, current.Keys)
		return identity.Check()
	}
	err := renew()
	if err == nil {
		t.Fatal("this is no longer a known issue")
	}
	t.Log("expected to fail:", err)
	if !strings.Contains(err.Error(), "revoked") || !strings.Contains(err.Error(), "headroom apply") {
		t.Errorf("the node does not name the way out: %v", err)
	}
	must(restored.Adopt(&current))
	check(renew())
}

func TestKnownIssueAFolderFromBeforeAChangeOfCASignsWithTheDroppedOne(t *testing.T) {
	restored := found(t)
	dropped, newest := must(restored.Authority()).Certificate(), must(found(t).Authority()).Certificate()
	path := must(restored.Renew([]unit.NodeID{0}, time.Hour))[0]
	authority := must(os.ReadFile(filepath.Join(restored.NodeDir(0), caCertFile)))
	identity := must(pki.LoadIdentity(0, path, authority, slog.New(slog.DiscardHandler)))
	keys := restored.Plan.Keys
	keys.Authorities, keys.Retired = [][]byte{newest.Raw}, append(keys.Retired, plan.Fingerprint(dropped.Raw))
	identity.SetKeys(restored.Plan.Cluster, keys)
	err := identity.Check()
	if err == nil {
		t.Fatal("this is no longer a known issue")
	}
	t.Log("expected to fail:", err)
	if !strings.Contains(err.Error(), "headroom rescue") {
		t.Errorf("the node does not name the way out: %v", err)
	}
}

func TestACredentialKeepsItsOwnerAndItsLinksWhenItIsUpdated(t *testing.T) {
	c := found(t)
	path, link := filepath.Join(c.Dir, ClientFile), filepath.Join(t.TempDir(), "link.json")
	user, group := os.Geteuid(), os.Getegid()
	if user == 0 {
		user, group = 64990, 64991
	}
	check(os.Chown(path, user, group))
	check(os.Symlink(path, link))
	for _, name := range []string{path, link} {
		authorities := must(found(t).TrustedPEM())
		check(c.UpdateCredential(name, authorities))
		var now syscall.Stat_t
		check(syscall.Stat(path, &now))
		if updated := must(pki.LoadCredential(path)).CA == string(authorities); !updated || int(now.Uid) != user || int(now.Gid) != group {
			t.Errorf("through %s it was updated (%t), and belongs to %d:%d", name, updated, now.Uid, now.Gid)
		}
	}
}
