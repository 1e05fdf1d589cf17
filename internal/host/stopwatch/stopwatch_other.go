//go:build !linux && !darwin

package stopwatch

import "time"

var started = time.Now()

// SinceBoot has only Go's clock to go by on these systems, which run no node.
func SinceBoot() time.Duration { return goClock() }

func goClock() time.Duration { return time.Since(started) }
