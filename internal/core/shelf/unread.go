package shelf

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// unreadSlot has a volume that the disk has failed to read. That may pass, and no other node need have the volume, so it is
// left alone and tried ever less often. Meanwhile no row lists it, so it is fetched like any that is missing.
type unreadSlot struct {
	slot   uint32
	pause  time.Duration
	readAt unit.Mono // It is Never while a read is under way.
}

func (s *Shelf) setAside(slot uint32, pause time.Duration) {
	s.unread = append(s.unread, &unreadSlot{slot, pause, s.now.Add(pause)})
}

// reread tries those that are due, and returns when the next will be.
func (s *Shelf) reread() unit.Mono {
	wake := unit.Never
	for _, u := range s.unread {
		if s.now >= u.readAt {
			u.readAt = unit.Never
			s.c.Env.Read(place{slot: u.slot}.log())
		}
		if u.readAt == unit.Never { // One is in memory at a time.
			break
		}
		wake = min(wake, u.readAt)
	}
	return wake
}

// reopen takes the outcome of such a read.
func (s *Shelf) reopen(slot uint32, c disk.Contents) {
	i := slices.IndexFunc(s.unread, func(u *unreadSlot) bool { return u.slot == slot })
	pause := s.unread[i].pause
	s.unread = slices.Delete(s.unread, i, i+1)
	found, data, labelled := unwrap(c)
	switch p := (place{found, slot}); {
	case c.Unread && pause < call.KeptEventsFor:
		s.setAside(slot, 2*pause)
	case labelled && sound(p.Volume, data) && s.row(p.Owner).lacks(p.Volume):
		s.file(p)
		s.tidy()
	default:
		s.vacate(p)
	}
}
