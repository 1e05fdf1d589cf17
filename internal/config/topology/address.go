package topology

import (
	"errors"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"headroom/api"
)

const maxHostBytes = 253

var (
	hostPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}(\.[a-z0-9_-]{1,63})*$`)
	// No top-level domain is a number, and some resolvers read 10.0.7 or 010.0.0.7 as an address that was not meant.
	endsInNumber = regexp.MustCompile(`(^|\.)[0-9]+$`)
)

// endpoint is a host and a port, in a form that is the same for all their spellings.
type endpoint struct {
	name string // It is empty if the host is an ip.
	ip   netip.Addr
	port uint16
}

func parseEndpoint(address string) (endpoint, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return endpoint{}, errors.New("must be host:port, such as 10.0.0.7:7100 or [2001:db8::7]:7100")
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return endpoint{}, errors.New("needs a port from 1 to 65535")
	}
	ip, err := netip.ParseAddr(host)
	switch name := strings.ToLower(strings.TrimSuffix(host, ".")); {
	case ip.IsMulticast():
		return endpoint{}, errors.New("is a multicast address, which TCP cannot reach")
	case err == nil:
		return endpoint{ip: ip.Unmap(), port: uint16(port)}, nil
	case name == "localhost": // A node listens there for that name.
		return endpoint{ip: netip.AddrFrom4([4]byte{127, 0, 0, 1}), port: uint16(port)}, nil
	case endsInNumber.MatchString(name):
		return endpoint{}, errors.New("looks like an IP address, but is not four numbers from 0 to 255 without leading zeros")
	case len(name) > maxHostBytes || !hostPattern.MatchString(name):
		return endpoint{}, errors.New("needs a host name or an IP address before the port; each part of a name has 1 to 63 letters, digits or dashes")
	default:
		return endpoint{name: name, port: uint16(port)}, nil
	}
}

// mayBeRemote reports whether dialling the endpoint can lead off the machine that dials.
func (e endpoint) mayBeRemote() bool {
	return !e.ip.IsUnspecified() && !e.ip.IsLoopback() && !api.IsLoopback(e.name)
}

// mayBeAnyAddress reports whether a listener at the endpoint can take its port at any of its machine's addresses. A name may lead to each.
func (e endpoint) mayBeAnyAddress() bool { return e.name != "" || e.ip.IsUnspecified() }

func checkAddress(address string) error {
	_, err := parseEndpoint(address)
	return err
}

// addressEntry is where a file gives an address.
type addressEntry struct {
	endpoint
	entry *node
}

// addresses reads a node's two addresses.
func (p *parser) addresses(peerNode, apiNode *node) (peer, api string) {
	peer, _ = p.checked(peerNode, "peer address", checkAddress)
	api, _ = p.checked(apiNode, "api address", checkAddress)
	own, err := parseEndpoint(peer)
	if err == nil {
		p.peers = append(p.peers, addressEntry{own, peerNode})
	}
	if e, err := parseEndpoint(api); err == nil {
		if e.port == own.port && (e.mayBeAnyAddress() || own.mayBeAnyAddress()) {
			e = own
		}
		p.apis = append(p.apis, addressEntry{e, apiNode})
	}
	return peer, api
}

// checkPeers wants each peer address to name one node, since the others dial it. An API may be at 0.0.0.0:7101 on every machine.
func (p *parser) checkPeers() {
	severalMachines := slices.ContainsFunc(p.peers, addressEntry.mayBeRemote)
	lines := map[endpoint]int{}
	for _, peer := range p.peers {
		switch line, repeated := lines[peer.endpoint]; {
		case peer.ip.IsUnspecified() && (severalMachines || repeated):
			p.fail(peer.entry, "peer address %q would lead each node to its own machine; give the address at which the others reach this one", peer.entry.text)
		case repeated:
			p.fail(peer.entry, "peer address %q is repeated; it is first on line %d", peer.entry.text, line)
		default:
			lines[peer.endpoint] = peer.entry.Line()
		}
	}
	for _, api := range p.apis {
		if line, taken := lines[api.endpoint]; taken {
			p.fail(api.entry, "api address %q takes the port of the peer address on line %d; give each a port of its own", api.entry.text, line)
		}
	}
}
