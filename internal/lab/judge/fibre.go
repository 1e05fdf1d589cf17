package judge

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// cutNotice is how long an edge that can reach the others may take to act on a fibre cut before
// the run fails. It is generous, as a starved machine must not fail one; Cut reports the real time.
const cutNotice = 5 * time.Second

// Cut is what became of the reservations that lay on a link when it went down.
type Cut struct {
	Link     string  `json:"link"`
	At       Seconds `json:"at_s"`
	Lying    int64   `json:"lying"`
	Moved    int64   `json:"moved"`
	Stranded int64   `json:"stranded"`    // of which some moved later
	Later    int64   `json:"moved_later"` // after being stranded
	Took     Seconds `json:"took_s"`      // until clients had heard of the last that moved at once, or was stranded
}

// outage is one spell of a link's being down.
type outage struct {
	link        unit.LinkID
	maybe, sure window
}

// fibre is the cuts of a run, and the moves that clients heard of.
type fibre struct {
	events  []record.Event // in order
	outages []outage
	moves   map[uint32][]record.Move // by request
}

func newFibre(rec *record.Record, events []record.Event) fibre {
	f := fibre{moves: map[uint32][]record.Move{}}
	for _, m := range rec.Moves {
		f.moves[m.Request] = append(f.moves[m.Request], m)
	}
	for _, ev := range events {
		link, known := rec.Network.FindLink(ev.Target)
		if !known || !ev.Action.OnLink() {
			continue
		}
		f.events = append(f.events, ev)
		open := slices.IndexFunc(f.outages, func(o outage) bool { return o.link == link && o.maybe.until == record.Never })
		switch {
		case ev.Action == record.LinkDown && open < 0:
			f.outages = append(f.outages, outage{link, window{ev.At, record.Never}, window{ev.End(), record.Never}})
		case ev.Action == record.LinkUp && open >= 0:
			f.outages[open].maybe.until, f.outages[open].sure.until = ev.End(), ev.At
		}
	}
	return f
}

func (f *fibre) movesOf(request uint32) []record.Move {
	if len(f.moves) == 0 {
		return nil
	}
	return f.moves[request]
}

func (f *fibre) mayBeDown(l unit.LinkID, at, skew time.Duration) bool {
	return slices.ContainsFunc(f.outages, func(o outage) bool { return o.link == l && o.maybe.widened(skew).overlaps(window{at, at}) })
}

// usable returns the route on which a path admits, and false if each has a link that is down.
func (t *trial) usable(p record.PathID, down func(unit.LinkID) bool) (routeID, bool) {
	path := &t.net.Paths[p]
	if !slices.ContainsFunc(path.Links, down) {
		return routeOf(p, working), true
	}
	return routeOf(p, protecting), path.Protect != nil && !slices.ContainsFunc(path.Protect, down)
}

// checkCuts follows every reservation that lay on a link while it was down.
func (t *trial) checkCuts() {
	followed := t.followed()
	var stays []stay
	for _, o := range t.fibre.outages {
		cut := Cut{Link: t.net.Links[o.link].Name, At: seconds(o.maybe.from)}
		noticed := o.sure.from + cutNotice
		for i := range uint32(len(t.Requests)) {
			r := &t.Requests[i]
			stays = t.stays(stays[:0], i, asRead)
			n := slices.IndexFunc(stays, func(s stay) bool {
				return (window{o.maybe.from, o.sure.until}).overlaps(window{s.from, s.until}) && slices.Contains(t.routes.all[s.route].links, o.link)
			})
			if n < 0 || r.Admitted+2*t.skew[t.edgeOf(r)] > o.sure.until {
				continue
			}
			told, edge := cut.add(t.fibre.movesOf(i), o, r.Protected), t.edgeOf(r)
			late := min(stays[n].until, o.sure.until, t.Duration) > noticed
			switch {
			case !late || t.history.outOfReach(edge, 2, window{o.maybe.from, noticed}) || t.history.suffered(edge, killed, window{o.maybe.from, noticed}):
			case r.Sent > noticed:
				t.res.violate(DeadLink, "%s was admitted on %s, which was down", t.describe(r), cut.Link)
			case !told && followed[edge]:
				t.res.violate(DeadLink, "%s lay on %s, which was down, and was neither moved nor stranded", t.describe(r), cut.Link)
			}
		}
		t.res.Cuts = append(t.res.Cuts, cut)
		t.checkRepair(o, followed)
	}
}

// checkRepair demands that what lay on protection comes back once its path is whole again, or is stranded.
func (t *trial) checkRepair(o outage, followed []bool) {
	if o.maybe.until >= t.Duration-cutNotice {
		return
	}
	notice := window{o.sure.until, o.maybe.until + cutNotice}
	cutAgain := func(l unit.LinkID) bool {
		return slices.ContainsFunc(t.fibre.outages, func(other outage) bool { return other != o && other.link == l && other.maybe.overlaps(notice) })
	}
	var stays []stay
	for i := range uint32(len(t.Requests)) {
		r := &t.Requests[i]
		stays = t.stays(stays[:0], i, asRead)
		path, _ := t.Held(r)
		away := func(s stay) bool {
			return s.route == routeOf(path, protecting) && s.from < notice.from && s.until > notice.until
		}
		told := func(m record.Move) bool { return m.Stranded && m.Protected }
		switch edge, links := t.edgeOf(r), t.net.Paths[path].Links; {
		case !slices.ContainsFunc(stays, away), !slices.Contains(links, o.link), slices.ContainsFunc(links, cutAgain):
		case !followed[edge], t.history.outOfReach(edge, 2, notice), t.history.suffered(edge, killed, notice):
		case !slices.ContainsFunc(t.fibre.movesOf(i), told):
			t.res.violate(DeadLink, "%s stayed on its protection after %s was mended, and was not stranded", t.describe(r), t.net.Links[o.link].Name)
		}
	}
}

// add counts a reservation that lay on the link, and reports whether its client was told.
func (c *Cut) add(moves []record.Move, o outage, protected bool) (told bool) {
	c.Lying++
	stranded := false
	for _, m := range moves {
		switch {
		case m.Heard < o.maybe.from:
			protected, told = m.Protected, m.Stranded // it may have been stranded by an earlier cut
			continue
		case m.Stated > o.maybe.until:
			return told
		case !told:
			c.Took = max(c.Took, seconds(m.Heard-o.maybe.from))
		}
		if told = true; m.Protected != protected {
			if c.Moved++; stranded {
				c.Later++
			}
			return true
		}
		if m.Stranded && !stranded {
			c.Stranded, stranded = c.Stranded+1, true
		}
	}
	return told
}
