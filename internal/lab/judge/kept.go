package judge

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// keptLinger is how long a link may stay kept after the last of the stranded has gone, while that news travels or its edge is found silent.
const keptLinger = 3 * time.Second

// debt is a time during which a link's room may have been owed to a stranded reservation of some class.
type debt struct {
	window
	class int
}

// findDebts lists them by link. A reservation that its client was told is stranded wants the links of its path's other route,
// for as long as the path is there and the reservation is not.
func (t *trial) findDebts() map[unit.LinkID][]debt {
	debts := map[unit.LinkID][]debt{}
	var stays []stay
	for i, moves := range t.fibre.moves {
		if !slices.ContainsFunc(moves, func(m record.Move) bool { return m.Stranded }) {
			continue
		}
		id, _ := t.Held(&t.Requests[i])
		path, class := &t.net.Paths[id], t.kinship[t.Requests[i].Terms].class
		owe := func(wanted, held []unit.LinkID, s stay, away window) {
			from, until := max(s.from, away.from), min(s.until, away.until)
			for _, l := range wanted {
				if from < until && !slices.Contains(held, l) {
					debts[l] = append(debts[l], debt{window{from, until + keptLinger}, class})
				}
			}
		}
		stays = t.stays(stays[:0], i, asRead)
		for _, o := range t.fibre.outages {
			for _, s := range stays {
				switch {
				case !slices.Contains(path.Links, o.link):
				case s.route == routeOf(id, working):
					owe(path.Protect, path.Links, s, o.maybe)
				case s.route == routeOf(id, protecting):
					owe(path.Links, path.Protect, s, window{o.sure.until, record.Never})
				}
			}
		}
	}
	return debts
}

// wasOwed reports whether a request's first answer says that a link is kept, and something of its class or a more important one was then stranded for that link.
func (t *trial) wasOwed(debts map[unit.LinkID][]debt, r *record.Request, at time.Duration) bool {
	return r.Reason == call.Kept && slices.ContainsFunc(debts[r.Link], func(d debt) bool {
		return d.class <= t.kinship[r.Terms].class && d.widened(t.skew[t.edgeOf(r)]).overlaps(window{at, at})
	})
}
