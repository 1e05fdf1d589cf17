package backup

import (
	"maps"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps a copy that the disk failed to read at the start. Nobody knows what it holds, so to its edge the
// backup is as good as away, until a read succeeds or the edge can do without it.

const rereadPeriod = time.Second

// reread tries those copies again when that is due, and returns when it next is.
func (k *Keeper) reread(now unit.Mono) unit.Mono {
	if now < k.rereadAt {
		return k.rereadAt
	}
	k.rereadAt = unit.Never
	for _, owner := range slices.Sorted(maps.Keys(k.copies)) {
		s := k.copies[owner]
		if !s.unread {
			continue
		}
		k.rereadAt = now.Add(rereadPeriod)
		if !s.rereading {
			s.rereading = true
			k.env.Read(s.log)
		}
	}
	return k.rereadAt
}

// reopened takes the outcome of such a read.
func (k *Keeper) reopened(s *stored, c disk.Contents) {
	s.rereading = false
	if !s.unread {
		return
	}
	x, err := lastExtent(c)
	if !c.Unread && err == nil {
		s.unread, s.extent, s.synced, k.offerAt = false, x, x, 0
	} else if owner := unit.NodeID(s.log.N); int(owner) < len(k.plan.Nodes) {
		k.env.Send(owner, &wire.Unreadable{})
	}
}

func lastExtent(c disk.Contents) (x extent, err error) {
	if len(c.Frames) > 0 {
		x, _, err = unwrap(c.Frames[len(c.Frames)-1].Data)
	}
	return x, err
}
