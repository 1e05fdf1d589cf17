package migrate

import (
	"slices"
	"testing"

	"headroom/internal/core/disk"
)

func TestOnlyTheWholePartOfAnOldCopyIsConverted(t *testing.T) {
	end := make([]byte, 3*8)
	first := func(base, trim bool) disk.Frame {
		return disk.Frame{Base: base, Trim: trim, Data: slices.Concat([]byte{1}, end)}
	}
	second := func(whole byte) disk.Frame { return disk.Frame{Data: slices.Concat([]byte{2}, end, []byte{whole})} }
	base, trim, plain := first(true, false), first(false, true), first(false, false)
	for name, c := range map[string]struct {
		stored []disk.Frame
		whole  int
	}{
		"format 1 with no trim":            {[]disk.Frame{base, plain}, 0},
		"format 1 with its trim":           {[]disk.Frame{base, trim, plain}, 3},
		"format 1 with a refill cut short": {[]disk.Frame{base, trim, plain, base, plain}, 3},
		"format 2 that was never whole":    {[]disk.Frame{second(0), second(0)}, 0},
		"format 2 with a refill cut short": {[]disk.Frame{second(0), second(1), second(0)}, 2},
	} {
		if part, err := wholePart(c.stored); err != nil || len(part) != c.whole {
			t.Errorf("%s: %d frames are taken, not %d (%v)", name, len(part), c.whole, err)
		}
	}
}
