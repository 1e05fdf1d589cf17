package rx

import (
	"github.com/zeebo/xxh3"

	"headroom/internal/core/call"
)

// graves are the sessions that have ended and left the table. An edge that loses its disk may bring one back until its expiry,
// since its backups can lag by any time. The table's lock guards them.
type graves struct {
	oldestFirst []grave
	names       map[uint64]struct{}
}

type grave struct {
	Name  uint64
	Until uptime
}

// graveName differs for a later session with the same Session-Id. The revision is zero for one that was terminated unseen.
func graveName(k key, revision uint64) uint64 {
	return xxh3.HashStringSeed(string(k), call.Revision(revision).Life())
}

func (g *graves) cover(k key, revision uint64) bool {
	return g.has(graveName(k, revision)) || g.has(graveName(k, 0))
}

func (g *graves) has(name uint64) bool {
	_, found := g.names[name]
	return found
}

func (g *graves) add(newest grave, limit int, now uptime) {
	if !g.has(newest.Name) {
		g.oldestFirst, g.names[newest.Name] = append(g.oldestFirst, newest), struct{}{}
	}
	for over := now - uptime(debtTime); len(g.oldestFirst) > limit || len(g.oldestFirst) > 0 && g.oldestFirst[0].Until < over; {
		delete(g.names, g.oldestFirst[0].Name)
		g.oldestFirst = g.oldestFirst[1:]
	}
}
