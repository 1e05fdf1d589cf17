package events

import "headroom/internal/core/wire"

// This file keeps a damaged label from hiding events. One from before feature version 7 has no checksum.

// provenEnd returns up to where a volume has the history's events from a number on. Past its last, those must be renewals.
func (a *Archive) provenEnd(v *wire.Volume, from uint64) uint64 {
	end := a.endOf(v)
	if a.shelf.Checked(*v) {
		return end
	}
	for number := max(from, v.Rest); number < end; number++ {
		if e, _, _, _ := a.history.at(number); !e.renewal {
			return number
		}
	}
	return end
}

// bearsOutLabel reports whether the volume's last event is the one that its label says.
func (c contents) bearsOutLabel() bool {
	var rest uint64
	err := c.each(max(c.Rest, 1)-1, func(s *stored) bool {
		rest = s.Number + 1
		return rest <= c.Rest
	})
	return err == nil && rest == c.Rest
}
