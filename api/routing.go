package api

import (
	"net/netip"
	"strings"

	"headroom/api/reason"
)

// These headers name a call's edge, by a subscriber's IP address or by its id.
const (
	SubscriberHeader = "Headroom-Subscriber"
	EdgeHeader       = "Headroom-Edge"
)

// ErrNoRoute is a gateway's refusal of a call that only one edge can serve, and that names none.
var ErrNoRoute = reason.NoEdgeNamed.New("a gateway needs the header " + SubscriberHeader + " or " + EdgeHeader + ", to know which edge is meant")

// ParseSubscriber reads a SubscriberHeader. A server on both versions of IP shows an IPv4 client
// as ::ffff:a.b.c.d, which means the same subscriber as a.b.c.d.
func ParseSubscriber(text string) (netip.Addr, error) {
	address, err := netip.ParseAddr(strings.TrimSpace(text))
	if err != nil {
		return netip.Addr{}, reason.InvalidRequest.Errorf("%s must be one IP address, such as 10.1.0.7, and not %.64q", SubscriberHeader, text)
	}
	return address.Unmap().WithZone(""), nil
}

// WrongEdge refuses a call whose headers name another edge, before it has any effect.
func WrongEdge(format string, args ...any) error {
	return reason.WrongEdge.Errorf("wrong edge: "+format, args...) // Callers of 0.8.0 go by these words.
}

// IsWrongEdge tells a WrongEdge from the other errors with its code, such as that for an id which has ended.
func IsWrongEdge(err error) bool {
	return reason.Of(err) == reason.WrongEdge
}
