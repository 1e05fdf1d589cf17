package recovery

import (
	"time"

	"headroom/internal/core/unit"
)

// oldMergeWindow is how long into a doubt the releases up to format 3 restored copies, and kept tombstones against them.
const oldMergeWindow = 10 * time.Minute

// LacksEndings reports whether the log is in a doubt that such a release has kept.
func (r *Record) LacksEndings() bool { return r.Format <= 3 && r.Lost }

// StoppedRestoring reports whether that release refused copies by the time that the log reaches.
func (r *Record) StoppedRestoring(reached unit.Time) bool {
	lostAt := r.migrated(false).LostAt
	return r.Settled || lostAt != 0 && reached >= lostAt.Add(oldMergeWindow)
}
