package nodedir

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/host/pki"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one with %q", err, text)
	}
}

func named(name string) plan.Node {
	return plan.Node{Name: name, PeerAddr: "127.0.0.1:1", APIAddr: "127.0.0.1:2"}
}

func found(t *testing.T) *Cluster {
	p := &plan.Plan{Cluster: NewClusterID(), Version: 1, Nodes: []plan.Node{named("a"), named("b")}, Stewards: make([]plan.Steward, 1)}
	return must(Found(t.TempDir(), p, time.Hour))
}

func TestDataIsRefused(t *testing.T) {
	c := found(t)
	a, b := must(OpenNode(c.NodeDir(0))), must(OpenNode(c.NodeDir(1)))
	first := must(a.OpenData())
	if _, err := a.OpenData(); !errors.Is(err, ErrLocked) {
		t.Errorf("a second opening: got %v, want ErrLocked", err)
	}
	check(first.Close())

	check(errors.Join(os.RemoveAll(DataDir(b.Dir)), os.Rename(DataDir(a.Dir), DataDir(b.Dir))))
	_, err := b.OpenData()
	wantError(t, err, "another node")

	check(os.WriteFile(filepath.Join(DataDir(b.Dir), stampFile), []byte(`{"format":4,"node":"x"}`), private))
	_, err = b.OpenData()
	wantError(t, err, "has format 4")
}

func TestWrongFoldersAreExplained(t *testing.T) {
	c := found(t)
	_, err := Found(c.Dir, c.Plan, time.Hour)
	wantError(t, err, "not empty")
	_, err = OpenNode(c.Dir)
	wantError(t, err, "not a node's folder")
	_, err = OpenCluster(c.NodeDir(0))
	wantError(t, err, "not a cluster's folder")
	wantError(t, c.Issue(c.NodeDir(0), 0, time.Hour), "not empty")
	_, err = c.Adopt(found(t).Plan)
	wantError(t, err, "another cluster")
}

func TestNodesCheckTokensWithoutHoldingThem(t *testing.T) {
	c := found(t)
	admin, client := must(pki.LoadCredential(filepath.Join(c.Dir, AdminFile))), must(pki.LoadCredential(filepath.Join(c.Dir, ClientFile)))
	n := must(OpenNode(c.NodeDir(1)))
	if !n.AdminDigest.Matches(admin.Token) || !n.ClientDigest.Matches(client.Token) || n.AdminDigest.Matches(client.Token) {
		t.Error("each token must match its own digest only")
	}
	if text := string(must(os.ReadFile(filepath.Join(n.Dir, nodeFile)))); strings.Contains(text, admin.Token) || strings.Contains(text, client.Token) {
		t.Error("a node's folder holds a token")
	}
}

func TestLaterFolders(t *testing.T) {
	c := must(OpenCluster(found(t).Dir))
	racer := must(OpenCluster(c.Dir))
	next := *c.Plan
	next.Version, next.Nodes = 2, []plan.Node{named("a"), named("b"), named("c"), named("b")}
	next.Nodes[1].State = plan.Retired
	made := must(c.Adopt(&next))
	if !slices.Equal(made, []string{c.NodeDir(2), c.NodeDir(3)}) {
		t.Fatalf("made %v", made)
	}
	cert := must(os.ReadFile(filepath.Join(made[0], certFile)))
	must(racer.Adopt(&next))
	if again := must(must(OpenCluster(c.Dir)).Adopt(&next)); again != nil || !slices.Equal(cert, must(os.ReadFile(filepath.Join(made[0], certFile)))) {
		t.Errorf("adopting again changed folders: %v", again)
	}
	if id := must(OpenNode(made[1])).ID; id != 3 {
		t.Errorf("the folder of a name used again is for node %d, want 3", id)
	}
	spare := t.TempDir()
	check(c.Issue(spare, 0, time.Hour))
	for _, dir := range append(made, spare) {
		must(must(OpenNode(dir)).Identity(slog.Default()))
		// An added edge has no past, but a replacement has one that it cannot see.
		d := must(must(OpenNode(dir)).OpenData())
		if check(d.Close()); (d.Binding.Origin == disk.Founder) != (dir != spare) {
			t.Errorf("%s: got %+v", dir, d.Binding)
		}
	}
}

func TestOnlyASystemsOwnClutterLeavesAFolderEmpty(t *testing.T) {
	for name, want := range map[string]bool{"lost+found": true, ".DS_Store": true, ".git": false, "notes.txt": false} {
		dir := t.TempDir()
		check(os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		if got := must(IsEmpty(dir)); got != want {
			t.Errorf("with %s: empty is %v", name, got)
		}
	}
}
