package disk

import "math"

// Window is some consecutive frames of a log, counted from the first of its Contents. A read gives at least
// one of them if there is any, and stops at the frame that fills Bytes, or earlier.
type Window struct {
	From, Bytes int
}

// Everything is the window that a whole log is read through.
var Everything = Window{Bytes: math.MaxInt}

// Of cuts the window out of a log that is in memory.
func (w Window) Of(frames []Frame) []Frame {
	frames = frames[min(w.From, len(frames)):]
	n := 0
	for size := 0; n < len(frames) && size < w.Bytes; n++ {
		size += len(frames[n].Data)
	}
	return frames[:n]
}
