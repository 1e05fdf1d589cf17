package fsync_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/export"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectSynced leaves a file in the page cache alone, as a copy or a restore does, and has it used.
func expectSynced(t *testing.T, path string, content []byte, use func() error) {
	t.Helper()
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	check(t, err)
	defer f.Close()
	dirty := func() bool {
		var pages unix.Cachestat_t
		return unix.Cachestat(uint(f.Fd()), new(unix.CachestatRange), &pages, 0) == nil && pages.Dirty > 0
	}
	_, err = f.WriteAt(content, 0)
	check(t, err)
	check(t, f.Sync())
	staysDirty := dirty()
	_, err = f.WriteAt(content, 0)
	if check(t, err); staysDirty || !dirty() {
		t.Skip("this kernel or file system does not say what is unsynced")
	}
	if check(t, use()); dirty() {
		t.Errorf("%s is in use, and not on the disk", filepath.Base(path))
	}
}

func TestARestoredClusterFolderIsSynced(t *testing.T) {
	dir := t.TempDir()
	p := placement.Found(topology.Builtin(), nodedir.NewClusterID())
	for i := range p.Nodes {
		p.Nodes[i].APIAddr, p.Nodes[i].PeerAddr = "127.0.0.1:1", "127.0.0.1:2"
	}
	_, err := nodedir.Found(dir, p, pki.DefaultValidity)
	check(t, err)
	files, err := filepath.Glob(filepath.Join(dir, "*.*"))
	if check(t, err); len(files) == 0 {
		t.Fatal("the folder has no files")
	}
	for _, path := range files {
		content, err := os.ReadFile(path)
		check(t, err)
		expectSynced(t, path, content, func() error { _, err := nodedir.OpenCluster(dir); return err })
	}
}

func TestAGatewaysCertificateIsSynced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "gateway.pem")
	expectSynced(t, path, []byte("key"), func() error {
		_, err := pki.Watch(slog.Default(), func() ([]byte, error) { return os.ReadFile(path) }, path)
		return err
	})
}

func TestAnExportsRestoredStateIsSynced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.json")
	expectSynced(t, path, []byte(`{"headroomExport": 1, "cluster": "c", "edges": {}}`), func() error {
		s, err := export.OpenState(path)
		check(t, err)
		return s.Close()
	})
}
