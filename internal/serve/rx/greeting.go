package rx

import (
	"fmt"
	"net/netip"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

// exchangeCapabilities takes a connection's first message.
func (c *conn) exchangeCapabilities(m diameter.Message) error {
	if m.Command != diameter.CapabilitiesExchange || m.Application != baseApp || !m.Flags.Has(diameter.Request) {
		return errNoGreeting
	}
	r := c.greet(m)
	c.answer(envelopeOf(m), r)
	if r != success {
		return fmt.Errorf("%s (%d)", r.why, r.code)
	}
	c.server.peers.add(c)
	c.server.config.Log.Info("an Rx peer has connected", "peer", c.peer, "from", c.from)
	return nil
}

func (c *conn) greet(m diameter.Message) *result {
	if refused := malformed(m); refused != nil {
		return refused
	}
	peer, realm, refused := readOrigin(m.Body)
	const noInbandSecurity = 0
	_, namesSecurity := m.Body.First(avp.InbandSecurityID)
	relay := offers(m.Body, relayApp)
	switch {
	case refused != nil:
		return refused
	case !c.server.peers.listed.has(peer, c.from):
		return unlisted(diameter.UnknownPeer, peer, c.from)
	case !c.isCertifiedAs(peer):
		return uncertified(diameter.UnknownPeer, peer)
	case !offers(m.Body, rxApp) && !relay:
		return refusal(diameter.NoCommonApplication, "only Rx is served here, which is application %d", rxApp)
	case namesSecurity && c.certificate == nil && !m.Body.Says(avp.InbandSecurityID, noInbandSecurity):
		return refusal(diameter.NoCommonSecurity, "this port has no TLS")
	}
	c.peer, c.realm, c.origin = peer, realm, c.server.origin(realm)
	if !c.takesName() {
		c.peer = ""
		return refusal(diameter.UnableToComply, "%s is connected already, and answers there", peer)
	}
	c.agent.Store(relay)
	return success
}

func unlisted(code diameter.Result, peer identity, from netip.Addr) *result {
	return refusal(code, "the gateway has no --rx-peer %s=%s", peer, from)
}

func uncertified(code diameter.Result, peer identity) *result {
	return refusal(code, "the connection's certificate does not name %s", peer)
}

func offers(body diameter.AVPs, application uint32) bool {
	for group := range body.Each(avp.VendorSpecificApplicationID) {
		if offers(group.Members(), application) {
			return true
		}
	}
	return body.Says(avp.AuthApplicationID, application) || body.Says(avp.AcctApplicationID, application)
}

// Rx is listed both ways. Kamailio routes most requests by the vendor's, but the termination after an abort by the plain one.
func (c *conn) capabilities() []diameter.AVP {
	application := diameter.Number(avp.AuthApplicationID, rxApp)
	return []diameter.AVP{
		diameter.Address(avp.HostIPAddress, addressOf(c.socket.LocalAddr())),
		diameter.Number(avp.VendorID, 0),
		{Code: avp.ProductName, Data: []byte("Headroom")},
		diameter.Number(avp.SupportedVendorID, vendor3GPP),
		application,
		diameter.Group(avp.VendorSpecificApplicationID, diameter.Number(avp.VendorID, vendor3GPP), application),
	}
}

// sender returns the host that a request comes from, if this connection may speak for it.
// A proxy agent offers Rx like any peer, and shows what it is only by the Route-Record that it must add.
func (c *conn) sender(body diameter.AVPs) (identity, *result) {
	host, realm, refused := readOrigin(body)
	_, passedOn := body.First(avp.RouteRecord)
	switch {
	case refused != nil, host == c.peer:
		return host, refused
	case !c.agent.Load() && !passedOn:
		return "", refusal(diameter.AuthorizationRejected, "%s is no relay and has added no Route-Record, so it cannot speak for %s", c.peer, host)
	case !c.server.peers.listed.has(host, c.from):
		return "", unlisted(diameter.AuthorizationRejected, host, c.from)
	case !c.isCertifiedAs(host):
		return "", uncertified(diameter.AuthorizationRejected, host)
	}
	c.agent.Store(true)
	c.server.peers.noteRealm(host, realm)
	return host, nil
}
