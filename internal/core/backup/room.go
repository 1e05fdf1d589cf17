package backup

import (
	"cmp"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file is about a copy that has filled its disk. It frees nothing until it has saved every frame up to its
// next trim, so it may never go on. It then stops, and asks its edge for leave to begin again.

// starvedAfter is how long a copy waits for the node's other logs to make room.
const starvedAfter = 2 * time.Second

// WatchSpace tells the keeper how to find out what a copy has of the disk. Nil means no limit.
func (k *Keeper) WatchSpace(ask func(disk.LogID) disk.Space) { k.space = ask }

// checkRoom notes whether a copy is stopped for want of room, and returns how much a new one would have.
func (k *Keeper) checkRoom(s *stored) (room int) {
	var space disk.Space
	if k.space != nil && len(s.unsaved) > 0 && s.end != (unit.Mark{}) {
		space = k.space(s.log)
	}
	if space.Starved {
		s.starvedAt = cmp.Or(s.starvedAt, k.now.Add(starvedAfter))
	} else {
		s.starvedAt = 0
	}
	return space.Held
}

func (s *stored) starved(now unit.Mono) bool { return s.starvedAt != 0 && now >= s.starvedAt }

// askForRoom tells an edge if its copy is stopped.
func (k *Keeper) askForRoom(owner unit.NodeID, s *stored) {
	if room := k.checkRoom(s); s.starved(k.now) {
		k.env.Send(owner, &wire.NoRoom{Has: s.end, Room: room})
	}
}

// mayRestart reports whether a copy is still stopped, and nobody is fetching it.
func (k *Keeper) mayRestart(s *stored) bool {
	k.checkRoom(s)
	return s.starved(k.now) && s.loan == nil
}

// Feeds reports whether a backup's copy is being written to, and was last said to end at a mark.
func (s *Shipper) Feeds(node unit.NodeID, has unit.Mark) bool {
	t := s.target(node)
	return t != nil && s.feeds(t) && t.has == has
}

// Mirrors reports whether a backup's copy is whole and has got as far as this run, so that it has nothing but the log up to its end.
func (s *Shipper) Mirrors(node unit.NodeID) bool {
	t := s.target(node)
	return t != nil && s.holds(t, 0) && t.synced.end.Run == s.run
}

// StillHolds reports whether a backup has said, after some time, that it has synced a whole copy up to a position, and has not fallen silent.
func (s *Shipper) StillHolds(node unit.NodeID, pos unit.Position, after, now unit.Mono) bool {
	t := s.target(node)
	return t != nil && s.holds(t, pos) && t.heardAt > after && !t.absent(now)
}
