package rx

import (
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
)

const (
	baseApp    = 0
	rxApp      = 16777236
	relayApp   = 0xffffffff
	vendor3GPP = 10415
)

// avps is the body of a message or of a grouped AVP.
type avps []*diam.AVP

func (list avps) all(vendor, code uint32) iter.Seq[*diam.AVP] {
	return func(yield func(*diam.AVP) bool) {
		for _, a := range list {
			if a.Code == code && a.VendorID == vendor && !yield(a) {
				return
			}
		}
	}
}

// groups yields the bodies of the grouped AVPs that have a code.
func (list avps) groups(vendor, code uint32) iter.Seq[avps] {
	return func(yield func(avps) bool) {
		for a := range list.all(vendor, code) {
			if g, ok := a.Data.(*diam.GroupedAVP); ok && !yield(g.AVP) {
				return
			}
		}
	}
}

func (list avps) first(vendor, code uint32) *diam.AVP {
	for a := range list.all(vendor, code) {
		return a
	}
	return nil
}

func (list avps) text(vendor, code uint32) string {
	if a := list.first(vendor, code); a != nil {
		return string(a.Data.Serialize())
	}
	return ""
}

func (list avps) number(vendor, code uint32) (n uint32, given bool) {
	if a := list.first(vendor, code); a != nil {
		switch v := a.Data.(type) {
		case datatype.Unsigned32:
			return uint32(v), true
		case datatype.Enumerated:
			return uint32(v), true
		}
	}
	return 0, false
}

// says reports whether one of 3GPP's AVPs has a value.
func (list avps) says(code, value uint32) bool {
	n, given := list.number(vendor3GPP, code)
	return given && n == value
}

func mandatory(code uint32, data datatype.Type) *diam.AVP {
	return diam.NewAVP(code, avp.Mbit, 0, data)
}

func unsigned(code, n uint32) *diam.AVP { return mandatory(code, datatype.Unsigned32(n)) }

func grouped(code uint32, members ...*diam.AVP) *diam.AVP {
	return mandatory(code, &diam.GroupedAVP{AVP: members})
}

// resultCode is a Result-Code of RFC 6733, or one of these Experimental-Result-Codes of TS 29.214.
type resultCode uint32

const (
	invalidServiceInformation resultCode = 5061
	serviceNotAuthorized      resultCode = 5063
	noSuchSubscriber          resultCode = 5065 // IP-CAN_SESSION_NOT_AVAILABLE
)

func (c resultCode) isProtocolError() bool { return c/1000 == 3 }

func (c resultCode) avp() *diam.AVP {
	if c >= invalidServiceInformation {
		return grouped(avp.ExperimentalResult, unsigned(avp.VendorID, vendor3GPP), unsigned(avp.ExperimentalResultCode, uint32(c)))
	}
	return unsigned(avp.ResultCode, uint32(c))
}

// result is what an answer says.
type result struct {
	code     resultCode
	why      string
	failed   *diam.AVP
	lifetime time.Duration // This is set on a session that is authorized.
}

var success = &result{code: diam.Success}

func refusal(code resultCode, format string, args ...any) *result {
	const longest = 300
	why := fmt.Sprintf(format, args...)
	return &result{code: code, why: strings.Clone(strings.ToValidUTF8(why[:min(len(why), longest)], ""))}
}

func missing(name string, example *diam.AVP) *result {
	return &result{code: diam.MissingAVP, why: "the request has no " + name, failed: example}
}

func invalid(a *diam.AVP, why string) *result {
	return &result{code: diam.InvalidAVPValue, why: why, failed: a}
}

func (r *result) appendTo(body avps) avps {
	body = append(body, r.code.avp())
	if r.why != "" {
		body = append(body, diam.NewAVP(avp.ErrorMessage, 0, 0, datatype.UTF8String(r.why)))
	}
	if r.failed != nil {
		body = append(body, grouped(avp.FailedAVP, r.failed))
	}
	if r.lifetime > 0 {
		const authorizeOnly = datatype.Enumerated(0)
		seconds := uint32(r.lifetime / time.Second)
		body = append(body, unsigned(avp.AuthorizationLifetime, seconds), mandatory(avp.ReAuthRequestType, authorizeOnly), unsigned(avp.SessionTimeout, seconds))
	}
	return body
}

// envelope is what an answer needs of its request.
type envelope struct {
	header    diam.Header
	sessionID *diam.AVP
	proxies   avps
}

func envelopeOf(m *diam.Message) envelope {
	e := envelope{header: *m.Header, sessionID: avps(m.AVP).first(0, avp.SessionID)}
	for a := range avps(m.AVP).all(0, avp.ProxyInfo) {
		if _, whole := a.Data.(*diam.GroupedAVP); whole { // A damaged one would damage the answer.
			e.proxies = append(e.proxies, a)
		}
	}
	return e
}

func (e *envelope) answer(origin avps, r *result, more ...*diam.AVP) *diam.Message {
	header := e.header
	header.CommandFlags &= diam.ProxiableFlag
	if r.code.isProtocolError() {
		header.CommandFlags |= diam.ErrorFlag
	}
	body := make(avps, 0, 8)
	if e.sessionID != nil {
		body = append(body, e.sessionID)
	}
	if header.CommandCode == diam.AA {
		body = append(body, unsigned(avp.AuthApplicationID, rxApp))
	}
	body = r.appendTo(append(body, origin...))
	return message(header, append(append(body, more...), e.proxies...))
}

// message keeps the header's identifiers, where diam.NewMessage would replace one that is zero.
func message(header diam.Header, body avps) *diam.Message {
	m := &diam.Message{Header: &header, AVP: body}
	header.Version, header.MessageLength = 1, uint32(m.Len())
	return m
}
