package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The page cache reads many blocks as one, and fails them all for one that is bad.
func TestABlockIsReadPastThePageCache(t *testing.T) {
	content := bytes.Repeat([]byte("headroom!"), 1000)
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err = f.Write(content); errors.Join(err, f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)) != nil {
		t.Fatal("cannot write the file")
	}
	isCached := func() bool {
		var pages unix.Cachestat_t
		return unix.Cachestat(uint(f.Fd()), new(unix.CachestatRange), &pages, 0) != nil || pages.Cache > 0
	}
	if isCached() {
		t.Skip("this kernel or file system does not show that a file has left the cache")
	}
	for at := 0; at < len(content)+blockSize; at += blockSize {
		want := content[min(at, len(content)):min(at+blockSize, len(content))]
		if got, err := (osFileSystem{}).ReadBlock(f.Name(), at); err != nil || !bytes.Equal(got, want) {
			t.Errorf("at %d it reads %d bytes of %d: %v", at, len(got), len(want), err)
		}
	}
	if isCached() {
		t.Error("the reads went through the cache")
	}
}
