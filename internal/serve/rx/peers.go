package rx

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
)

// identity is a Diameter host's name, in lower case.
type identity string

var errIdentity = errors.New("a name has 1 to 255 letters, digits, dots, hyphens and underscores")

func parseIdentity(name string) (identity, error) {
	foreign := func(r rune) bool {
		allowed := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '.' || r == '-' || r == '_'
		return !allowed
	}
	if name == "" || len(name) > 255 || strings.ContainsFunc(name, foreign) {
		return "", errIdentity
	}
	return identity(strings.ToLower(name)), nil
}

// Peer is a host that may use Rx, and where it may connect from.
type Peer struct {
	name identity
	from netip.Prefix
}

// ParsePeer reads NAME=ADDRESS, where the address is an IP address or a prefix.
func ParsePeer(text string) (p Peer, err error) {
	name, from, found := strings.Cut(text, "=")
	if !found {
		return p, errors.New("give its Origin-Host and its address, as in pcscf.example.net=10.0.0.5")
	}
	if p.name, err = parseIdentity(strings.TrimSpace(name)); err != nil {
		return p, err
	}
	from = strings.TrimSpace(from)
	if address, err := netip.ParseAddr(from); err == nil {
		p.from = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
	} else if p.from, err = netip.ParsePrefix(from); err != nil {
		return p, fmt.Errorf("%q is neither an IP address nor a prefix", from)
	}
	return p, nil
}

// peerList says who is served. An empty one serves any name, but only from this machine.
type peerList []Peer

func (l peerList) hasAddress(from netip.Addr) bool {
	return len(l) == 0 && from.IsLoopback() || slices.ContainsFunc(l, func(p Peer) bool { return p.from.Contains(from) })
}

func (l peerList) hasName(name identity) bool {
	return len(l) == 0 || slices.ContainsFunc(l, func(p Peer) bool { return p.name == name })
}

func (l peerList) has(name identity, from netip.Addr) bool {
	return len(l) == 0 && from.IsLoopback() || slices.ContainsFunc(l, func(p Peer) bool { return p.name == name && p.from.Contains(from) })
}

// switchboard is the connections that have exchanged capabilities, oldest first.
type switchboard struct {
	listed peerList

	mu     sync.Mutex
	open   []*conn
	sole   map[Peer]*conn      // A host that is listed with a single address has one connection.
	realms map[identity]string // These are of listed hosts that have spoken through an agent.
}

func (b *switchboard) add(c *conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open = append(b.open, c)
}

func (b *switchboard) remove(c *conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open = slices.DeleteFunc(b.open, func(other *conn) bool { return other == c })
	if p := c.asListed(); b.sole[p] == c {
		delete(b.sole, p)
	}
}

func (b *switchboard) find(l life) *conn {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.open, func(c *conn) bool { return c.life == l }); i >= 0 {
		return b.open[i]
	}
	return nil
}

func (b *switchboard) count() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.open)
}

func (b *switchboard) noteRealm(name identity, realm string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.listed) > 0 { // Without a list, there would be no bound on names.
		b.realms[name] = realm
	}
}

// route returns a way to a host, or nil. The host's own connections come before those of agents at its address, and the newest first.
// Each turn begins one further along.
func (b *switchboard) route(to identity, turn int, tried []life) (via *conn, realm string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var own, agents []*conn
	for _, c := range slices.Backward(b.open) {
		switch {
		case slices.Contains(tried, c.life):
		case c.peer == to:
			own = append(own, c)
		case c.agent.Load() && b.listed.has(to, c.from) && c.isCertifiedAs(to):
			agents = append(agents, c)
		}
	}
	ways := slices.Concat(own, agents)
	if len(ways) == 0 {
		return nil, ""
	}
	if via = ways[turn%len(ways)]; via.peer == to {
		return via, via.realm
	}
	return via, cmp.Or(b.realms[to], via.realm)
}
