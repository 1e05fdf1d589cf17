package backup

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps a slot that the disk failed to read at the start. Nobody knows what it holds, so to a start
// the backup is dark until a read succeeds, or until the running edge has filled the other slot.

const rereadPeriod = time.Second

// reread tries those copies again when that is due, and returns when it next is.
func (k *Keeper) reread(now unit.Mono) unit.Mono {
	if now < k.rereadAt {
		return k.rereadAt
	}
	k.rereadAt = unit.Never
	for _, owner := range k.owners() {
		for _, log := range Logs(owner) {
			s := k.copies[owner].slot(log)
			if !s.unread {
				continue
			}
			k.rereadAt = now.Add(rereadPeriod)
			if !s.rereading {
				s.rereading = true
				k.env.Read(log)
			}
		}
	}
	return k.rereadAt
}

// reopened takes the outcome of such a read.
func (k *Keeper) reopened(c *stored, s *slot, found disk.Contents) {
	s.rereading = false
	if h, err := lastHeader(found); s.unread && !found.Unread && err == nil {
		s.unread = false
		if c.recall(s, h); found.Damaged {
			k.keepSoundPart(c, s, found.Salvaged)
		}
	}
}

func (s *Shipper) noteUnreadable(t *target, unreadable bool) {
	switch {
	case !unreadable:
		t.unreadable = nil
	case t.unreadable == nil:
		t.unreadable = new(s.head)
		for _, other := range s.targets { // One may have died since it last spoke.
			s.Retry(other.node)
		}
	}
}

// mayRisk reports whether a backup may be refilled even if it cannot tell which of its logs has the whole copy.
// Another backup must have all of that. If none can read its copy, the first begins afresh, and the others wait for it.
func (s *Shipper) mayRisk(t *target) bool {
	readable := func(t *target) bool { return t.unreadable == nil }
	return readable(t) || s.covered(*t.unreadable) || t == s.targets[0] && !slices.ContainsFunc(s.targets, readable)
}

// headShownBy returns where the edge's log ended when it made a shipment, or the zero mark if that does not show.
// A shipment takes all the frames that there are, unless they fill it.
func headShownBy(m *wire.Ship) (head unit.Mark) {
	size := 0
	for _, p := range m.Parts {
		size, head = size+len(p.Frame.Data), p.End
	}
	if size >= min(shipBytes, leastWindow) {
		return unit.Mark{}
	}
	return head
}

// wouldRisk reports whether a refill would go over a log that cannot be read, unknown to its edge. It may be meant for another machine of this node.
func (k *Keeper) wouldRisk(c *stored, m *wire.Ship) bool {
	return c.front.unread && c.back.unread && len(m.Parts) > 0 && !m.Overwrite
}
