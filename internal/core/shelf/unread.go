package shelf

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// unreadSlot has a volume that the disk has failed to read. That may pass, and no other node need have the volume, so it is
// left alone and tried ever less often. Meanwhile no row lists it, so it is fetched like any that is missing.
type unreadSlot struct {
	slot   uint32
	label  *label // It is nil unless that was read before.
	since  unit.Mono
	readAt unit.Mono // It is Never while a read is under way.
}

const (
	// The pause between two tries is this part of the time for which they have failed.
	pausePart = 4
	// A reader waits so long for such a volume. Any longer, and it might lose the later events too.
	awaitUnread = call.KeptEventsFor / 2
)

func (s *Shelf) setAside(slot uint32, l *label) {
	s.unread = append(s.unread, &unreadSlot{slot, l, s.now, s.now.Add(firstPatience)})
}

// MayRegain reports whether the edge may yet get back one of its events from a number up to another.
func (s *Shelf) MayRegain(first, next uint64) bool {
	return s.Restoring() || slices.ContainsFunc(s.unread, func(u *unreadSlot) bool {
		l := u.label
		return s.now.Sub(u.since) < awaitUnread && s.unreplaced(u) && (l == nil || l.Volume.First < next && first < l.Volume.Next)
	})
}

// unreplaced reports whether a slot may have a volume of the edge's that has not been fetched again.
func (s *Shelf) unreplaced(u *unreadSlot) bool {
	return u.label == nil || s.rows[0].misses(u)
}

// misses reports whether a slot is known to have a volume of the row's that has not been fetched again.
func (r *row) misses(u *unreadSlot) bool {
	return u.label != nil && u.label.Owner == r.owner && r.lacks(u.label.Volume)
}

// unlabelled reports whether a slot may have any volume of any edge. It is needed unless each of them is complete.
func (s *Shelf) unlabelled() bool {
	return slices.ContainsFunc(s.unread, func(u *unreadSlot) bool { return u.label == nil })
}

// doubts reports whether another edge is to be asked that.
func (s *Shelf) doubts(r *row) bool {
	return s.parting.begun && r.owner != s.c.Self && s.unlabelled()
}

// SetKeptFrom gives the function that says from which event on the edge has them all.
func (s *Shelf) SetKeptFrom(first func() uint64) { s.keptFrom = first }

// complete reports whether the edge has every event that it has room for.
func (s *Shelf) complete() bool {
	if s.keptFrom == nil {
		return false
	}
	own, first := s.rows[0], s.keptFrom()
	return first <= 1 || len(own.volumes) > 0 && first <= own.volumes[0].First && own.bytes+MaxBytes > s.roomOf(own)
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
	u := s.unread[i]
	s.unread = slices.Delete(s.unread, i, i+1)
	found, data, labelled := unwrap(c)
	switch p := (place{found, slot}); {
	case c.Unread:
		u.readAt = s.now.Add(max(firstPatience, s.now.Sub(u.since)/pausePart))
		s.unread = append(s.unread, u)
	case labelled && sound(p.Volume, data) && s.row(p.Owner).lacks(p.Volume):
		s.file(p)
		s.tidy()
	default:
		s.vacate(p)
	}
}
