package record

import (
	"cmp"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Options counts a request's options, of which its own path and rate are the first.
func (h *Header) Options(r *Request) int {
	if h.Adapts(r) {
		return 2
	}
	return 1 + len(h.Terms.At(r.Terms).Fallbacks)
}

// Option returns the path and rate of one of a request's options.
func (h *Header) Option(r *Request, n int) (PathID, unit.Kbps) {
	if n == 0 {
		return r.Path, r.Rate
	}
	if h.Adapts(r) {
		return r.Path, h.Lowest
	}
	path, f := r.Path, h.Terms.At(r.Terms).Fallbacks[n-1]
	if f.Path != "" {
		if other, ok := h.Network.FindPath(h.Network.Paths[path].Edge, f.Path); ok {
			path = other
		}
	}
	return path, cmp.Or(f.Rate, r.Rate)
}

// Held returns the path and rate at which a request was admitted.
func (h *Header) Held(r *Request) (PathID, unit.Kbps) { return h.Option(r, int(r.Option)) }

// place finds the option and route that a reservation shows, and reports false if the request
// asked for no such thing.
func (h *Header) place(r *Request, shown *call.Reservation) (Placement, bool) {
	n := &h.Network
	if h.Options(r) == 1 && n.Paths[r.Path].Protect == nil {
		return Placement{}, true // there is nothing to choose from, and a read checks the rate
	}
	named := func(l unit.LinkID, name string) bool { return n.Links[l].Name == name }
	for i := range h.Options(r) {
		p, asked := h.Option(r, i)
		switch route := &n.Paths[p]; {
		case asked != shown.Rate || route.Name != shown.Path:
		case route.Protect == nil || slices.EqualFunc(route.Links, shown.Links, named):
			return Placement{Option: uint8(i)}, true
		case slices.EqualFunc(route.Protect, shown.Links, named):
			return Placement{Option: uint8(i), Protected: true}, true
		}
	}
	return Placement{}, false
}

// linkNamed finds, among the links that a request could have used, the one that its rejection
// names. It gives NoLink if there is none.
func (h *Header) linkNamed(r *Request, name string) unit.LinkID {
	for i := range h.Options(r) {
		p, _ := h.Option(r, i)
		for _, route := range [...][]unit.LinkID{h.Network.Paths[p].Links, h.Network.Paths[p].Protect} {
			for _, l := range route {
				if h.Network.Links[l].Name == name {
					return l
				}
			}
		}
	}
	return NoLink
}
