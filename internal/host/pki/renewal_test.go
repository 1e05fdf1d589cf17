package pki

import (
	"bytes"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/plan"
)

func folderOf(t *testing.T, a *Authority, s Subject) *Identity {
	t.Helper()
	dir := t.TempDir()
	write(t, filepath.Join(dir, AuthoritiesFile), a.CertPEM())
	write(t, filepath.Join(dir, "node.pem"), must(a.Issue(s, time.Hour)))
	return must(LoadIdentity(s.ID, filepath.Join(dir, "node.pem"), a.CertPEM(), slog.New(slog.DiscardHandler)))
}

func TestANewKeyIsSealedOnlyForTheNodesValidCertificate(t *testing.T) {
	ours, older := must(NewAuthority("c")), must(NewAuthority("c"))
	node := Subject{Cluster: "c", ID: 1, Name: "e1", Revocations: 1}
	renewed := must(ours.Issue(node, time.Hour))
	for name, c := range map[string]struct {
		shown  []byte
		sealed bool
	}{
		"its own":           {must(ours.Issue(node, time.Hour)), true},
		"another node's":    {must(ours.Issue(Subject{Cluster: "c", ID: 2, Name: "e1", Revocations: 1}, time.Hour)), false},
		"another cluster's": {must(ours.Issue(Subject{Cluster: "d", ID: 1, Name: "e1", Revocations: 1}, time.Hour)), false},
		"a revoked one":     {must(ours.Issue(Subject{Cluster: "c", ID: 1, Name: "e1"}, time.Hour)), false},
		"an expired one":    {must(ours.Issue(node, -time.Hour)), false},
		"an older CA's":     {must(older.Issue(node, time.Hour)), false},
	} {
		_, err := SealRenewal(renewed, AllCertificates(c.shown)[0].Raw, []*x509.Certificate{ours.Certificate()})
		if (err == nil) != c.sealed {
			t.Errorf("sealing for %s gives %v", name, err)
		}
	}
}

func TestANodeTakesOnlyARenewalThatItCouldStartWith(t *testing.T) {
	ours, theirs := must(NewAuthority("c")), must(NewAuthority("c"))
	subject := Subject{Cluster: "c", ID: 1, Name: "e1"}
	node, relay := folderOf(t, ours, subject), folderOf(t, ours, Subject{Cluster: "c", ID: 2, Name: "e2"})
	seal := func(text []byte) []byte {
		return must(SealRenewal(text, node.Shown(), []*x509.Certificate{ours.Certificate()}))
	}
	held, renewed := must(os.ReadFile(node.path)), must(ours.Issue(subject, time.Hour))
	overtaken, sealed := seal(must(ours.Issue(subject, time.Hour))), seal(renewed)

	if _, err := relay.unseal(sealed); err == nil {
		t.Error("another node reads the new key")
	}
	for name, bad := range map[string][]byte{"a stranger's": seal(must(theirs.Issue(subject, time.Hour))), "a cut one": sealed[:len(sealed)-1], "a plain one": renewed} {
		if node.Renew(bad) == nil || !bytes.Equal(must(os.ReadFile(node.path)), held) {
			t.Errorf("%s is taken", name)
		}
	}
	if err := node.Renew(sealed); err != nil || !bytes.Equal(node.Shown(), AllCertificates(renewed)[0].Raw) {
		t.Fatalf("the renewal is not in use: %v", err)
	}
	if node.Renew(overtaken) == nil {
		t.Error("a late renewal undoes a newer one")
	}
}

func TestARenewalWritesThroughASymbolicLink(t *testing.T) {
	ours, subject := must(NewAuthority("c")), Subject{Cluster: "c", ID: 1, Name: "e1"}
	node, managed := folderOf(t, ours, subject), filepath.Join(t.TempDir(), "managed.pem")
	if os.Rename(node.path, managed) != nil || os.Symlink(managed, node.path) != nil {
		t.Fatal("cannot make the link")
	}
	renewed := must(ours.Issue(subject, time.Hour))
	err := node.Renew(must(SealRenewal(renewed, node.Shown(), []*x509.Certificate{ours.Certificate()})))
	if err != nil || !bytes.Equal(must(os.ReadFile(managed)), renewed) {
		t.Errorf("the link's target is not renewed: %v", err)
	}
}

func (i *Identity) renewWith(text []byte, witnesses ...*Authority) error {
	var shownBy []*x509.Certificate
	for _, a := range witnesses {
		shownBy = append(shownBy, a.Certificate())
	}
	return i.Renew(must(SealRenewal(text, i.Shown(), shownBy)))
}

func (i *Identity) trustAlso(later *Authority) {
	i.SetKeys("c", plan.Keys{Authorities: [][]byte{i.inFolder[0].Raw, later.Certificate().Raw}})
}

// The operator's clock may be wrong, and every node would then lose the connections by which it could be mended.
func TestANodeTakesNoRenewalThatIsOutOfDate(t *testing.T) {
	ours, subject := must(NewAuthority("c")), Subject{Cluster: "c", ID: 1, Name: "e1"}
	node := folderOf(t, ours, subject)
	held := node.Shown()
	var early []byte
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(ours.Certificate().NotBefore.Add(3 * backdate)))
		early = must(ours.Issue(subject, DefaultValidity))
	})
	for name, text := range map[string][]byte{"has ended": must(ours.Issue(subject, -time.Hour)), "has yet to begin": early} {
		if err := node.renewWith(text, ours); err == nil || !bytes.Equal(node.Shown(), held) {
			t.Fatalf("one that %s is taken", name)
		}
	}
}

// Whoever has stolen the old CA's key could otherwise undo each step of its replacement.
func TestARenewalNeverGoesBackToAnOlderCA(t *testing.T) {
	older, newer, subject := must(NewAuthority("c")), must(NewAuthority("c")), Subject{Cluster: "c", ID: 1, Name: "e1"}
	node := folderOf(t, older, subject)
	node.trustAlso(newer)
	for step, c := range []struct {
		signer *Authority
		taken  bool
	}{{older, true}, {newer, true}, {older, false}, {newer, true}} {
		if err := node.renewWith(must(c.signer.Issue(subject, time.Hour)), older, newer); (err == nil) != c.taken {
			t.Fatalf("step %d gives %v", step, err)
		}
	}
}

func TestARenewalWritesTheListOfCAsOnlyIfThatChanges(t *testing.T) {
	older, newer, subject := must(NewAuthority("c")), must(NewAuthority("c")), Subject{Cluster: "c", ID: 1, Name: "e1"}
	node := folderOf(t, older, subject)
	list := filepath.Join(filepath.Dir(node.path), AuthoritiesFile)
	before := must(os.Stat(list))
	if err := node.renewWith(must(older.Issue(subject, time.Hour)), older); err != nil || !os.SameFile(before, must(os.Stat(list))) {
		t.Errorf("the list, which may be mounted read-only, is written for nothing, or: %v", err)
	}
	node.trustAlso(newer)
	if err := node.renewWith(must(newer.Issue(subject, time.Hour)), older); err != nil {
		t.Fatal(err)
	}
	if err := must(LoadIdentity(1, node.path, must(os.ReadFile(list)), node.log)).Check(); err != nil {
		t.Errorf("without its plan, the node would not start: %v", err)
	}
}
