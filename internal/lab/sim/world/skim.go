package world

import (
	"bytes"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
)

// skim leaves all but the end of the edge's log on the disk, as the daemon does at a start.
// It wipes each of those frames after its visit, so that a reader which keeps one goes wrong.
func skim(id disk.LogID, c disk.Contents) disk.Contents {
	if id.Kind != disk.Edge {
		return c
	}
	first := len(c.Frames)
	for held := 0; first > 0 && held <= backup.TailBytes; held += len(c.Frames[first].Data) {
		first--
	}
	earlier := disk.Contents{Frames: c.Frames[:first]}
	c.Frames, c.Earlier = c.Frames[first:], func(visit func(disk.Frame) error) error {
		return earlier.Each(func(f disk.Frame) error {
			f.Data = bytes.Clone(f.Data)
			defer clear(f.Data)
			return visit(f)
		})
	}
	return c
}
