package wal

import (
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
)

func TestAllTheSpareSpaceOfAFullDiskCanBeWritten(t *testing.T) {
	for _, size := range []int{100, 5000, 33 << 10, 100 << 10} {
		synctest.Test(t, func(t *testing.T) {
			const reserve = 1 << 20
			fs := newMemFS(1)
			fs.space = reserve * 3 / 2
			u := openAs(t, fs, "data")
			defer u.Close()
			u.Write(edgeLog, disk.Frame{Base: true, Reserve: reserve})
			time.Sleep(time.Minute)
			if space := u.Space(edgeLog); space.Full || space.Spare < reserve*7/8 {
				t.Fatalf("a log that asks for %d bytes has %+v", reserve, space)
			}
			u.Write(edgeLog, disk.Frame{Reserve: 2 * reserve})
			time.Sleep(time.Minute)
			u.await(2)
			space := u.Space(edgeLog)
			if !space.Full {
				t.Fatalf("a log that asks for more than the disk has %+v", space)
			}
			frames := space.Spare / (size + piecesFor(size)*pieceOverhead)
			for range frames {
				u.Write(edgeLog, disk.Frame{Data: make([]byte, size)})
			}
			time.Sleep(time.Minute)
			for len(u.saves) > 0 {
				frames -= <-u.saves
			}
			if frames > 0 {
				t.Fatalf("%d frames of %d bytes do not fit into %+v", frames, size, space)
			}
		})
	}
}
