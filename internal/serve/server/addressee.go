package server

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"headroom/api"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// addressee refuses the calls whose headers name another edge.
type addressee struct {
	backend Backend

	mu     sync.Mutex
	served *subscribers
}

func (a *addressee) check(header func(name string) string) error {
	return cmp.Or(a.checkEdge(header), a.checkSubscriber(header))
}

func (a *addressee) checkEdge(header func(name string) string) error {
	edge, p := strings.TrimSpace(header(api.EdgeHeader)), a.backend.Plan()
	self := p.Nodes[a.backend.Self()].Name
	if edge != "" && edge != self && edge != p.Nodes[p.EdgeOf(a.backend.Self())].Name {
		return api.WrongEdge("the call is for %.64q, and this is %s", edge, self)
	}
	return nil
}

func (a *addressee) checkSubscriber(header func(name string) string) error {
	subscriber, p := header(api.SubscriberHeader), a.backend.Plan()
	if subscriber == "" {
		return nil
	}
	address, err := api.ParseSubscriber(subscriber)
	if err == nil && !a.subscribersUnder(p).has(address) {
		return api.WrongEdge("%s does not serve the subscriber %s", p.Nodes[a.backend.Self()].Name, address)
	}
	return err
}

func (a *addressee) subscribersUnder(p *plan.Plan) *subscribers {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.served == nil || a.served.plan != p {
		a.served = subscribersOf(p, p.EdgeOf(a.backend.Self()))
	}
	return a.served
}

// subscribers is the addresses that one edge serves: its prefixes, less the longer ones within them that other edges have.
type subscribers struct {
	plan    *plan.Plan
	isOwn   map[netip.Prefix]bool
	lengths []int // Those of the prefixes, in rising order.
}

func subscribersOf(p *plan.Plan, edge unit.NodeID) *subscribers {
	own, all := &subscribers{isOwn: map[netip.Prefix]bool{}}, &subscribers{plan: p, isOwn: map[netip.Prefix]bool{}}
	for prefix := range p.Nodes[edge].Subscribers.All() {
		own.add(prefix, true)
	}
	for id := range p.Nodes {
		for prefix := range p.Nodes[id].Subscribers.All() {
			if own.has(prefix.Addr()) {
				all.add(prefix, unit.NodeID(id) == edge)
			}
		}
	}
	return all
}

func (s *subscribers) add(prefix netip.Prefix, isOwn bool) {
	s.isOwn[prefix] = isOwn
	if at, found := slices.BinarySearch(s.lengths, prefix.Bits()); !found {
		s.lengths = slices.Insert(s.lengths, at, prefix.Bits())
	}
}

func (s *subscribers) has(address netip.Addr) bool {
	for _, length := range slices.Backward(s.lengths) {
		prefix, _ := address.Prefix(length) // A length that only IPv6 has gives no prefix of an IPv4 address.
		if isOwn, found := s.isOwn[prefix]; found {
			return isOwn
		}
	}
	return false
}
