package fsync_test

import (
	"testing"

	"headroom/internal/host/fsync"
)

// forgetful is a file on a drive that drops one of its syncs.
type forgetful struct {
	dropsAfter             int
	dirty, saved, replaced string
}

func (f *forgetful) WriteAt(data []byte, _ int64) (int, error) {
	f.dirty = string(data)
	return len(data), nil
}

func (f *forgetful) Sync() error {
	if f.dropsAfter != 0 && f.dirty != "" {
		f.saved = f.dirty
	}
	f.dropsAfter, f.dirty = f.dropsAfter-1, ""
	return nil
}

func (f *forgetful) CloseAtomicallyReplace() error {
	err := f.Sync()
	f.replaced = f.saved
	return err
}

func TestAFileOutlastsOneDroppedSync(t *testing.T) {
	for after := range 2 {
		f := &forgetful{dropsAfter: after}
		if err := fsync.Commit(f, []byte("stamp")); err != nil || f.replaced != "stamp" {
			t.Errorf("without sync %d, the disk has %q: %v", after+1, f.replaced, err)
		}
	}
}
