package wal

import (
	"syscall"
	"testing"
)

func TestAFailedReadOfAnOpenLogSaysThatAnotherMaySucceed(t *testing.T) {
	r := threeSegments(t)
	r.mustOpen()
	r.fs.fault = func(_ int, name string) error { return map[string]error{"read": syscall.EIO}[name] }
	if c, err := r.w.read(0); err == nil || !c.Unread {
		t.Fatalf("Unread = %v, %v", c.Unread, err)
	}
	r.fs.fault = nil
	if c, err := r.w.read(0); err != nil || c.Damaged || !sameFrames(c.Frames, r.given) {
		t.Fatalf("the next read gives %d of %d frames, %v", len(c.Frames), len(r.given), err)
	}
}
