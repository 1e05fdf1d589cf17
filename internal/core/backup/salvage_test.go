package backup

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
)

func TestTheSoundPartOfACorruptCopyIsRestored(t *testing.T) {
	for name, find := range map[string]func(*host, *file){
		"at a start": func(h *host, _ *file) { h.start() },
		"at a fetch": func(*host, *file) {},
		"once it reads": func(h *host, f *file) {
			f.unreadable = true
			h.start()
			f.unreadable = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := backedUp(t, first)
			w.restate(3)
			w.append(disk.Frame{})
			w.run(2 * time.Second)
			h, want := w.hosts[first], w.end
			f := h.file(h.keeper.open(owner).front.log)
			sound := len(f.frames)
			w.append(disk.Frame{})
			w.run(2 * time.Second)
			f.sound = sound
			w.takeNumber()
			find(h, f)
			w.expectRestored(want)
			if Whole(f.frames[0]) {
				t.Error("a power loss after the first frame would leave a part that passes for whole")
			}
			h.start()
			w.takeNumber()
			w.expectRestored(want)
		})
	}
}
