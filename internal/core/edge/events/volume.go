package events

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/book"
	"headroom/internal/core/codec"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/shelf"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// A volume is a list of items, each of which is a varint and then some bytes with their length. If the varint is zero, those are a
// record.VolumeRoute, which takes the next number. Otherwise it is the place in the volume, from 1, of the item's first event.
// The bytes are then one restated event, or in a packed volume a block of events, which pack.go describes.

// volumeBytes is the size at which a volume is full.
const volumeBytes = shelf.MaxBytes / 2

// draft is a volume that is being filled.
type draft struct {
	wire.Volume
	data    []byte
	noted   book.Route // So many routes have numbers.
	shelved uint64     // The shelf has had it up to this event, or else this is zero.

	tools
}

// tools is the memory that a draft needs from open to close. A busy edge keeps it for the next.
type tools struct {
	buffer []byte
	routes map[*record.Names]book.Route
	item   []byte
	packer *packer
}

// open readies the draft for more events, which may bring it to about so many bytes.
func (d *draft) open(bytes int) {
	if d.packer == nil {
		d.routes, d.packer = map[*record.Names]book.Route{}, new(packer)
	}
	d.data = append(slices.Grow(d.buffer[:0], bytes), d.data...)
}

// close follows the shelving of the draft. Unless it goes on, it begins afresh.
func (d *draft) close(goesOn bool) {
	clear(d.routes)
	d.buffer, d.item, *d.packer = d.data, d.item[:0], packer{fresh: d.packer.fresh[:0]}
	if goesOn {
		*d = draft{Volume: d.Volume, data: slices.Clone(d.data), noted: d.noted, shelved: d.Next, tools: d.tools}
		return
	}
	*d = draft{Volume: d.Volume, tools: d.tools}
	d.First, d.Rest, d.At = d.Next, 0, 0
}

// size counts the block that is being filled too.
func (d *draft) size() int {
	if d.Packed {
		return len(d.data) + len(d.item)
	}
	return len(d.data)
}

func (d *draft) unshelved() uint64 { return max(d.First, d.shelved) }

func (d *draft) append(place uint64, item []byte) {
	d.data = protowire.AppendBytes(protowire.AppendVarint(d.data, place), item)
}

// take lets the volume stand for the next event too, and holds that if it is to be kept.
func (d *draft) take(v *event, names *record.Names, text []byte, entry *book.Entry, kept bool) work.Cost {
	number := d.Next
	if d.At, d.Next = max(d.At, v.at), number+1; !kept {
		return work.Glance
	}
	cost := work.Lookup
	route, noted := d.routes[names]
	if !noted {
		route, cost = d.note(names), cost+2*work.Change
	}
	entry.Route, d.Rest = route, d.Next
	if past := (book.Event{Kind: v.kind, Note: v.note, Unconfirmed: v.unconfirmed, At: v.at, Number: number}); d.Packed {
		d.pack(text, entry, past)
	} else {
		d.item = book.AppendEvent(d.item[:0], text, entry, past)
		d.append(number-d.First+1, d.item)
	}
	return cost
}

func (d *draft) note(r *record.Names) book.Route {
	d.routes[r] = d.noted
	d.noted++
	d.append(0, codec.Marshal(&record.VolumeRoute{
		Route: record.RouteNote{Path: r.Path, Links: r.Links, Class: r.Class, ShownClass: r.ShownClass}, LinkNames: r.LinkNames,
	}))
	return d.routes[r]
}

// stored is an event as a volume gives it. Its text points into the volume.
type stored struct {
	book.Event
	entry book.Entry
	text  []byte
}

// contents is a volume that is being read.
type contents struct {
	*wire.Volume
	data   []byte
	routes []volumeRoute // These have been numbered so far.
}

// volumeRoute is decoded when an event needs it.
type volumeRoute struct {
	item  []byte
	names *record.Names
}

// each visits the events from a number on, for as long as the visitor wants more.
func (c *contents) each(from uint64, visit func(*stored) (more bool)) error {
	var s stored
	for rest, more := c.data, true; len(rest) > 0 && more; {
		place, n := protowire.ConsumeVarint(rest)
		item, m := protowire.ConsumeBytes(rest[max(n, 0):])
		if n < 0 || m < 0 {
			return book.ErrMalformed
		}
		rest = rest[n+m:]
		var err error
		switch number := c.First + place - 1; {
		case place == 0:
			c.routes = append(c.routes, volumeRoute{item: item})
		case c.Packed && number+blockSpan > from:
			u := unpacker{volume: c.data, at: len(c.data) - len(rest) - len(item), end: len(c.data) - len(rest)}
			for s = (stored{Event: book.Event{Number: number}}); more && u.at < u.end && err == nil; {
				if err = u.unpack(&s); err == nil && s.Number >= from {
					more = visit(&s)
				}
			}
		case !c.Packed && number >= from:
			if s.text, s.entry, s.Event, err = book.ParsePastEvent(item); err == nil {
				more = visit(&s)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *contents) names(route book.Route) (*record.Names, error) {
	if int(route) >= len(c.routes) {
		return nil, book.ErrMalformed
	}
	r := &c.routes[route]
	if r.names == nil {
		var n record.VolumeRoute
		if err := codec.Unmarshal(r.item, &n); err != nil {
			return nil, err
		}
		r.names = &record.Names{Path: n.Route.Path, Class: n.Route.Class, Links: n.Route.Links, LinkNames: n.LinkNames, ShownClass: n.Route.ShownClass}
	}
	return r.names, nil
}
