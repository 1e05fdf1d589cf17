package judge

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// band is what one class and all after it hold of a link. A link's first band is thus all that it holds.
type band struct {
	limit, live, peak unit.Kbps
	peakAt            time.Duration
}

// member stands for the members of a group that hold the same claim.
type member struct {
	claim
	count int
}

// fills is the live bandwidth of every link, and its peak so far. In each band of each link, a
// group counts once, at the highest rate among its members that are in that band.
type fills struct {
	net     *record.Network
	routes  *routes
	classes int
	bands   []band // each link's together
	groups  map[groupKey][]member

	held, mostHeld []unit.Kbps // by share; nil unless they are wanted
}

func (t *trial) newFills() *fills {
	f := &fills{net: t.net, routes: t.routes, classes: max(len(t.net.Classes), 1), groups: map[groupKey][]member{}}
	for _, l := range t.net.Links {
		for class := range f.classes {
			b := band{limit: l.Capacity}
			if l.UpTo != nil {
				b.limit = min(b.limit, l.UpTo[class])
			}
			f.bands = append(f.bands, b)
		}
	}
	return f
}

func (f *fills) of(l unit.LinkID) []band { return f.bands[int(l)*f.classes:][:f.classes] }

// extra is how much a claim adds to one band of a link, beyond what some members of its group hold there.
func (f *fills) extra(c claim, members []member, l unit.LinkID, class int) unit.Kbps {
	extra := c.rate
	for _, m := range members {
		if m.class >= class && c.rate-m.rate < extra && slices.Contains(f.routes.all[m.route].links, l) {
			extra = max(c.rate-m.rate, 0)
		}
	}
	return extra
}

func (f *fills) members(c claim) []member {
	if c.group.name == 0 {
		return nil
	}
	return f.groups[c.group]
}

func (f *fills) add(c claim, at time.Duration) {
	members := f.members(c)
	if i := slices.IndexFunc(members, func(m member) bool { return m.claim == c }); i >= 0 {
		members[i].count++
		return
	}
	f.charge(c, members, 1, at)
	if c.group.name != 0 {
		f.groups[c.group] = append(members, member{c, 1})
	}
}

func (f *fills) remove(c claim) {
	members := f.members(c)
	if i := slices.IndexFunc(members, func(m member) bool { return m.claim == c }); i >= 0 {
		if members[i].count--; members[i].count > 0 {
			return
		}
		members = slices.Delete(members, i, i+1)
		f.groups[c.group] = members
	}
	f.charge(c, members, -1, 0)
}

func (f *fills) charge(c claim, others []member, sign unit.Kbps, at time.Duration) {
	r := &f.routes.all[c.route]
	for hop, l := range r.links {
		bands := f.of(l)
		for class := range c.class + 1 {
			b, change := &bands[class], sign*f.extra(c, others, l, class)
			if b.live += change; b.live > b.peak {
				b.peak, b.peakAt = b.live, at
			}
			if class == 0 && f.held != nil {
				n := r.shares[hop]
				f.held[n] += change
				f.mostHeld[n] = max(f.mostHeld[n], f.held[n])
			}
		}
	}
}

// fits reports whether every band that a claim adds to has room for it.
func (f *fills) fits(c claim) bool {
	return f.all(c, func(b *band, extra unit.Kbps) bool { return b.live+extra <= b.limit })
}

// open reports whether every band that a claim adds to has room for it, and is under 95% live.
func (f *fills) open(c claim) bool {
	return f.all(c, func(b *band, extra unit.Kbps) bool { return b.live+extra <= b.limit && b.live*20 < b.limit*19 })
}

func (f *fills) all(c claim, ok func(b *band, extra unit.Kbps) bool) bool {
	members := f.members(c)
	for _, l := range f.routes.all[c.route].links {
		bands := f.of(l)
		for class := range c.class + 1 {
			if extra := f.extra(c, members, l, class); extra > 0 && !ok(&bands[class], extra) {
				return false
			}
		}
	}
	return true
}

func (f *fills) fill(l unit.LinkID) float64 { return share(f.of(l)[0].live, f.net.Links[l].Capacity) }

func (f *fills) peakFill(l unit.LinkID) float64 {
	return share(f.of(l)[0].peak, f.net.Links[l].Capacity)
}

// past counts the links whose peak was above a fill.
func (f *fills) past(fill float64) (n int) {
	for l := range f.net.Links {
		if f.peakFill(unit.LinkID(l)) > fill {
			n++
		}
	}
	return n
}
