package rx

import (
	"fmt"
	"net/netip"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
)

func (c *conn) exchangeCapabilities(e *envelope, body avps) error {
	if c.peer != "" { // A connection keeps the name that it began with.
		c.answer(e, success, c.capabilities()...)
		return nil
	}
	r := c.greet(body)
	c.answer(e, r, c.capabilities()...)
	if r != success {
		return fmt.Errorf("%s (%d)", r.why, r.code)
	}
	c.server.peers.add(c)
	c.server.config.Log.Info("an Rx peer has connected", "peer", c.peer, "from", c.from)
	return nil
}

func (c *conn) greet(body avps) *result {
	peer, realm, refused := readOrigin(body)
	if refused != nil {
		return refused
	}
	const noInbandSecurity = 0
	relay, speaksRx := offers(body, avp.AuthApplicationID, relayApp), offers(body, avp.AuthApplicationID, rxApp)
	for app := range body.groups(0, avp.VendorSpecificApplicationID) {
		speaksRx = speaksRx || offers(app, avp.AuthApplicationID, rxApp)
	}
	switch {
	case !c.server.peers.listed.has(peer, c.from):
		return unlisted(peer, c.from)
	case !speaksRx && !relay:
		return refusal(diam.NoCommonApplication, "only Rx is served here, which is application %d", rxApp)
	case body.first(0, avp.InbandSecurityID) != nil && !offers(body, avp.InbandSecurityID, noInbandSecurity):
		return refusal(diam.NoCommonSecurity, "this port has no TLS")
	}
	c.peer, c.realm, c.relay, c.origin = peer, realm, relay, c.server.origin(realm)
	return success
}

func unlisted(peer identity, from netip.Addr) *result {
	return refusal(diam.UnknownPeer, "the gateway has no --rx-peer %s=%s", peer, from)
}

func offers(body avps, code uint32, value datatype.Unsigned32) bool {
	for a := range body.all(0, code) {
		if a.Data == value {
			return true
		}
	}
	return false
}

// Rx is listed both ways. Kamailio routes most requests by the vendor's, but the termination after an abort by the plain one.
func (c *conn) capabilities() avps {
	return avps{
		mandatory(avp.HostIPAddress, datatype.Address(addressOf(c.socket.LocalAddr()).AsSlice())),
		unsigned(avp.VendorID, 0),
		diam.NewAVP(avp.ProductName, 0, 0, datatype.UTF8String("Headroom")),
		unsigned(avp.SupportedVendorID, vendor3GPP),
		unsigned(avp.AuthApplicationID, rxApp),
		grouped(avp.VendorSpecificApplicationID, unsigned(avp.VendorID, vendor3GPP), unsigned(avp.AuthApplicationID, rxApp)),
	}
}

// sender returns the host that a request comes from, if this connection may speak for it.
func (c *conn) sender(body avps) (identity, *result) {
	host, realm, refused := readOrigin(body)
	switch {
	case refused != nil, host == c.peer:
		return host, refused
	case !c.relay:
		return "", refusal(diam.UnknownPeer, "%s is no relay, so it cannot speak for %s", c.peer, host)
	case !c.server.peers.listed.has(host, c.from):
		return "", unlisted(host, c.from)
	}
	c.server.peers.noteRealm(host, realm)
	return host, nil
}
