package wal

import (
	"path/filepath"
	"testing"
)

func TestADroppedSyncOfANewSegmentDamagesNoLog(t *testing.T) {
	for dropped := range 2 {
		r := newMirroredRig(t, 1)
		r.saveSmall(3)
		var spare *inode
		syncs := 0
		r.fs.onPut = func(n *inode, _ span) { spare = n }
		r.fs.fault = func(_ int, name string) error {
			if name == "sync" {
				if syncs++; syncs == dropped+1 {
					clear(spare.dirty)
					spare.disk = append(spare.disk, make([]byte, len(spare.cache)-len(spare.disk))...)
				}
			}
			return nil
		}
		_, err := createSegment(r.fs, filepath.Join(testLog, segmentName(99)), minSegment, func() {})
		r.must(err)
		r.fs.onPut, r.fs.fault = nil, nil
		r.fs.root.losePower()
		r.mustOpen()
	}
}
