package record

import (
	"strings"
	"testing"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
)

// A Writer's frames are "(", "-" and ")", or "o" if it has only one. The others are digits.
func TestOnlyAWriterThatFinishedCountsWhereverTheLogLeavesTheDisk(t *testing.T) {
	for log, want := range map[string]string{
		"": "", "12": "12", "(-)12": "(-)12", "o1": "o1", "(-": "", "1(-": "1", "1(-2": "12", "(-)1(-": "(-)1", "o(": "o",
		"1(-)2": "(-)2", "1((-)2(": "(-)2", "(1)2": "()2", "(1)(": "()", "o1o2": "o2",
	} {
		var frames []disk.Frame
		for _, c := range log {
			f := disk.Frame{Base: c == '(' || c == 'o', Trim: c == ')' || c == 'o'}
			if strings.ContainsRune("(-)o", c) {
				f.Data = book.AppendNote(nil, NoteWhole, nil)
			}
			f.Data = append(f.Data, byte(c))
			frames = append(frames, f)
		}
		for n := range len(log) + 1 {
			kept, littered, err := Finished(disk.Contents{Earlier: disk.Contents{Frames: frames[:n]}.Each, Frames: frames[n:]})
			var got []byte
			if err == nil {
				err = kept.Each(func(f disk.Frame) error { got = append(got, f.Data[len(f.Data)-1]); return nil })
			}
			if err != nil || string(got) != want || littered != (want != log) {
				t.Errorf("%q, with %d on the disk, gives %q, littered %v, %v; want %q", log, n, got, littered, err, want)
			}
		}
	}
}
