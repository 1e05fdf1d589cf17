package rxpeer

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/fiorix/go-diameter/v4/diam/dict"
)

// The applications that a peer may offer.
const (
	Rx    = 16777236
	Relay = 0xffffffff
)

const (
	vendor3GPP = 10415
	realm      = datatype.DiameterIdentity("ims.test")
)

// lastRequest counts End-to-End Identifiers, as RFC 6733 suggests. go-diameter would draw them at random.
var lastRequest atomic.Uint32

// Host is an Origin-Host, and makes its requests.
type Host string

// Base makes one of the IETF's AVPs.
func Base(code uint32, data datatype.Type) *diam.AVP { return diam.NewAVP(code, avp.Mbit, 0, data) }

// TGPP makes one of 3GPP's AVPs.
func TGPP(code uint32, data datatype.Type) *diam.AVP {
	return diam.NewAVP(code, avp.Mbit|avp.Vbit, vendor3GPP, data)
}

// Number makes one of 3GPP's numbers or enumerations.
func Number(code, n uint32) *diam.AVP { return TGPP(code, datatype.Unsigned32(n)) }

// Group is the data of a grouped AVP.
func Group(members ...*diam.AVP) datatype.Type { return &diam.GroupedAVP{AVP: members} }

// Component describes a media component.
func Component(number uint32, members ...*diam.AVP) *diam.AVP {
	return TGPP(avp.MediaComponentDescription, Group(append([]*diam.AVP{Number(avp.MediaComponentNumber, number)}, members...)...))
}

// Flow describes one flow of a media component.
func Flow(number uint32, members ...*diam.AVP) *diam.AVP {
	return TGPP(avp.MediaSubComponent, Group(append([]*diam.AVP{Number(avp.FlowNumber, number)}, members...)...))
}

// Media is a Component with its rates.
func Media(number, upKbps, downKbps uint32, more ...*diam.AVP) *diam.AVP {
	rates := []*diam.AVP{Number(avp.MaxRequestedBandwidthUL, 1000*upKbps), Number(avp.MaxRequestedBandwidthDL, 1000*downKbps)}
	return Component(number, append(rates, more...)...)
}

// Subscriber names a subscriber by an address, which must be valid.
func Subscriber(address string) *diam.AVP {
	a := netip.MustParseAddr(address)
	if a.Is4() {
		return Base(avp.FramedIPAddress, datatype.OctetString(a.AsSlice()))
	}
	return Base(avp.FramedIPv6Prefix, datatype.OctetString(append([]byte{0, 128}, a.AsSlice()...)))
}

func (h Host) origin() []*diam.AVP {
	return []*diam.AVP{Base(avp.OriginHost, datatype.DiameterIdentity(h)), Base(avp.OriginRealm, realm)}
}

// Request makes a request with the host's names.
func (h Host) Request(command, application uint32, body ...*diam.AVP) *diam.Message {
	m := diam.NewRequest(command, application, dict.Default)
	m.Header.EndToEndID = lastRequest.Add(1)
	for _, a := range append(h.origin(), body...) {
		m.AddAVP(a)
	}
	return m
}

// CER offers an application.
func (h Host) CER(application uint32, more ...*diam.AVP) *diam.Message {
	return h.Request(diam.CapabilitiesExchange, 0, append([]*diam.AVP{
		Base(avp.HostIPAddress, datatype.Address{127, 0, 0, 1}), Base(avp.VendorID, datatype.Unsigned32(0)),
		diam.NewAVP(avp.ProductName, 0, 0, datatype.UTF8String("rxpeer")), Base(avp.AuthApplicationID, datatype.Unsigned32(application)),
	}, more...)...)
}

// AAR opens or changes a session.
func (h Host) AAR(session string, body ...*diam.AVP) *diam.Message {
	return h.inSession(diam.AA, session, body...)
}

// STR ends a session.
func (h Host) STR(session string) *diam.Message {
	const logout = datatype.Enumerated(1)
	return h.inSession(diam.SessionTermination, session, Base(avp.TerminationCause, logout))
}

func (h Host) inSession(command uint32, session string, body ...*diam.AVP) *diam.Message {
	m := h.Request(command, Rx, slices.Concat([]*diam.AVP{Base(avp.DestinationRealm, realm), Base(avp.AuthApplicationID, datatype.Unsigned32(Rx))}, body)...)
	m.InsertAVP(Base(avp.SessionID, datatype.UTF8String(session)))
	m.Header.CommandFlags |= diam.ProxiableFlag
	return m
}

// Answer is a gateway's answer.
type Answer struct{ *diam.Message }

// Code is the Result-Code or the Experimental-Result-Code.
func (a Answer) Code() uint32 {
	return max(number(a.AVP, avp.ResultCode), number(a.AVP, avp.ExperimentalResultCode))
}

// Lifetime is the Session-Timeout.
func (a Answer) Lifetime() time.Duration {
	return time.Duration(number(a.AVP, avp.SessionTimeout)) * time.Second
}

// Why is the Error-Message.
func (a Answer) Why() string { return Text(a.Message, avp.ErrorMessage) }

// Text is the data of a message's first AVP with a code, at any depth.
func Text(m *diam.Message, code uint32) string {
	if data := find(m.AVP, code); data != nil {
		return string(data.Serialize())
	}
	return ""
}

func number(list []*diam.AVP, code uint32) uint32 {
	n, _ := find(list, code).(datatype.Unsigned32)
	return uint32(n)
}

func find(list []*diam.AVP, code uint32) datatype.Type {
	for _, a := range list {
		if a.Code == code {
			return a.Data
		}
		if group, ok := a.Data.(*diam.GroupedAVP); ok {
			if data := find(group.AVP, code); data != nil {
				return data
			}
		}
	}
	return nil
}
