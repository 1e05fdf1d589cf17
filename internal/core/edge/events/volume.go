package events

import (
	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/shelf"
	"headroom/internal/core/wire"
)

// A volume is a list of items, each of which is a varint and then some bytes with their length. If the varint is zero, those are a
// record.VolumeRoute, which takes the next number. Otherwise they are a restated event, whose place in the volume that is, from 1.

// volumeBytes is the size at which a volume is full.
const volumeBytes = shelf.MaxBytes / 2

// draft is a volume that is being filled.
type draft struct {
	wire.Volume
	data   []byte
	routes map[*record.Names]book.Route
	noted  book.Route // So many routes have numbers.
	item   []byte
}

func (d *draft) append(place uint64, item []byte) {
	d.data = protowire.AppendBytes(protowire.AppendVarint(d.data, place), item)
}

// take lets the volume stand for the next event too.
func (d *draft) take(h *History) {
	v, names, text, entry := h.at(d.Next)
	d.At = max(d.At, v.at)
	if !v.renewal {
		entry.Route = d.number(names)
		d.item = book.AppendEvent(d.item[:0], text, &entry, book.Event{Kind: v.kind, At: v.at, Number: d.Next})
		d.append(d.Next-d.First+1, d.item)
		d.Rest = d.Next + 1
	}
	d.Next++
}

func (d *draft) number(r *record.Names) book.Route {
	n, noted := d.routes[r]
	if !noted {
		n, d.noted = d.noted, d.noted+1
		d.routes[r] = n
		d.append(0, codec.Marshal(&record.VolumeRoute{
			Route: record.RouteNote{Path: r.Path, Links: r.Links, Class: r.Class, ShownClass: r.ShownClass}, LinkNames: r.LinkNames,
		}))
	}
	return n
}

// readVolume adds a volume's events to a page, from one number up to another, until it has so many. It returns the number to go on from.
func (h *History) readVolume(page *call.Page, first uint64, data []byte, from, end uint64, limit int) (next uint64, err error) {
	var routes volumeRoutes
	var texts PageTexts
	for len(data) > 0 {
		place, n := protowire.ConsumeVarint(data)
		item, m := protowire.ConsumeBytes(data[max(n, 0):])
		if n < 0 || m < 0 {
			return 0, book.ErrMalformed
		}
		data = data[n+m:]
		switch number := first + place - 1; {
		case place == 0:
			routes = append(routes, volumeRoute{item: item})
		case number >= end:
			return end, nil
		case number < from:
		case len(page.Events) == limit:
			return number, nil
		default:
			page.Events = append(page.Events, call.Event{Sequence: h.sequence(number)})
			if err := routes.present(&page.Events[len(page.Events)-1], item, &texts, limit); err != nil {
				return 0, err
			}
		}
	}
	return end, nil
}

// volumeRoutes are those that a volume has numbered so far. Each is decoded when an event of the page needs it.
type volumeRoutes []volumeRoute

type volumeRoute struct {
	item  []byte
	names *record.Names
}

func (routes volumeRoutes) present(to *call.Event, item []byte, texts *PageTexts, expected int) error {
	text, entry, v, err := book.ParsePastEvent(item)
	if err != nil || int(entry.Route) >= len(routes) {
		return book.ErrMalformed
	}
	r := &routes[entry.Route]
	if r.names == nil {
		var n record.VolumeRoute
		if err := codec.Unmarshal(r.item, &n); err != nil {
			return err
		}
		r.names = &record.Names{Path: n.Route.Path, Class: n.Route.Class, Links: n.Route.Links, LinkNames: n.LinkNames, ShownClass: n.Route.ShownClass}
	}
	Present(r.names, &to.Reservation, texts.Keep(text, expected), &entry)
	to.Kind, to.At, to.Reservation.Stranded = v.Kind, v.At, entry.Stranded
	return nil
}
