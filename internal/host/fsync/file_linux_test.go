package fsync

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestFileFailsAsSyncDoes(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(File(f), f.Close()); err != nil {
		t.Errorf("a plain file: %v", err)
	}
	if File(f) == nil {
		t.Error("a closed file passes for synced")
	}
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	defer out.Close()
	if err := File(out); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("a pipe: %v", err)
	}
}
