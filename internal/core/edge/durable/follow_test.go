package durable

import (
	"testing"

	"headroom/internal/core/backup"
	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/store"
)

func TestAStandbyKeepsOnlyATailAndAnUnfinishedCompaction(t *testing.T) {
	l := NewReplayed(store.Memory{}, nil)
	plain := disk.Frame{Data: book.AppendNote(nil, record.NoteTime, make([]byte, record.WordBytes))}
	tail := backup.TailBytes/memoryOf(plain) + 1
	follow := func(first disk.Frame, more, kept int) {
		t.Helper()
		for f := first; more >= 0; f, more = plain, more-1 {
			if err := l.Follow(f); err != nil {
				t.Fatal(err)
			}
		}
		if len(l.frames) != kept || len(l.frames)-l.stale != tail {
			t.Fatalf("it keeps %d frames, %d of them for streams; want %d and %d", len(l.frames), len(l.frames)-l.stale, kept, tail)
		}
	}
	follow(plain, 3*tail, tail)
	follow(disk.Frame{Base: true, Data: plain.Data}, 2*tail, 2*tail+1)
	if !l.frames[0].Base {
		t.Fatal("the compaction's base is gone")
	}
	follow(disk.Frame{Trim: true, Data: plain.Data}, 1, tail)
}
