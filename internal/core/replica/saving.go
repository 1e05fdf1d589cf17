package replica

import "slices"

// WatchSaves returns a function that reports whether every frame written so far is synced.
func (h *Host) WatchSaves() func() bool {
	slots, written := slices.Clone(h.slots), make(map[*slot]frameCount, len(h.slots))
	for _, s := range slots {
		written[s] = s.written
	}
	return func() bool { return !slices.ContainsFunc(slots, func(s *slot) bool { return s.saved < written[s] }) }
}
