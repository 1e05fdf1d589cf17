package nodedir

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// unsynced lists the files that are partly in the page cache alone.
func unsynced(dir string) (paths []string) {
	check(filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		f := must(os.Open(path))
		defer f.Close()
		var pages unix.Cachestat_t
		if !e.IsDir() && unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &pages, 0) == nil && pages.Dirty > 0 {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestAStartSyncsAFolderThatWasCopied(t *testing.T) {
	s := newSite(t)
	for _, name := range []string{"log/edge-0/000001.seg", "log/backup-1/000007.seg", "log/events/0.volume", "exports.json"} {
		check(os.MkdirAll(filepath.Dir(s.path(name)), 0o700))
		check(os.WriteFile(s.path(name), []byte("copied"), private))
	}
	probe := t.TempDir()
	check(save(probe, file{"synced", private, []byte("synced")}))
	if len(unsynced(s.dir)) == 0 || len(unsynced(probe)) > 0 {
		t.Skip("this kernel or file system does not tell what is synced")
	}
	defer must(must(OpenNode(s.dir)).OpenData()).Close()
	if left := unsynced(s.dir); len(left) > 0 {
		t.Errorf("a loss of power would empty %v", left)
	}
}
