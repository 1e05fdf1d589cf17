package stewards

import (
	"slices"

	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/unit"
)

// Stalled reports whether the disk has stopped saving the replicas' logs.
func (r *Role) Stalled() bool { return r.saves.stalled }

// saves is an Env that watches how long the replicas' frames wait for the disk. The edge and the plan's log watch their own.
type saves struct {
	env.Env
	waits   []wait
	stalled bool
}

// wait is the frames of one log that are not yet synced.
type wait struct {
	log    disk.LogID
	frames int
	lookAt unit.Mono
	looks  int // So many have found no frame saved since the last. A pause of the process counts as only one.
}

const looksToStall = 4

// Write implements env.Env.
func (s *saves) Write(log disk.LogID, f disk.Frame) {
	if i := s.find(log); i >= 0 {
		s.waits[i].frames++
	} else if log.Kind == disk.Replica {
		s.waits = append(s.waits, wait{log: log, frames: 1})
	}
	s.Env.Write(log, f)
}

func (s *saves) find(log disk.LogID) int {
	return slices.IndexFunc(s.waits, func(w wait) bool { return w.log == log })
}

func (s *saves) saved(log disk.LogID, frames int) {
	switch i := s.find(log); {
	case i < 0:
	case s.waits[i].frames == frames:
		s.waits = slices.Delete(s.waits, i, i+1)
	default:
		s.waits[i] = wait{log: log, frames: s.waits[i].frames - frames}
	}
}

// watch returns when to call it again.
func (s *saves) watch(now unit.Mono) unit.Mono {
	wake := unit.Never
	s.stalled = false
	for i := range s.waits {
		w := &s.waits[i]
		if now >= w.lookAt {
			w.looks, w.lookAt = w.looks+1, now.Add(commitlog.StallAfter/looksToStall)
		}
		if w.looks > looksToStall {
			s.stalled = true
		} else {
			wake = min(wake, w.lookAt)
		}
	}
	return wake
}
