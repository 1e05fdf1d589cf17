package bootmark

import (
	"github.com/zeebo/xxh3"

	"headroom/internal/core/unit"
)

// Stopwatch names the monotonic clock that this process reads. That starts afresh at each boot, and each time namespace shifts it.
func Stopwatch() (unit.StopwatchID, error) {
	id, err := bootID()
	if err != nil {
		return 0, err
	}
	offsets, err := clockOffsets()
	if err != nil {
		return 0, err
	}
	return unit.StopwatchID(xxh3.Hash(append(offsets, id...)) | 1), nil
}
