package rx

import (
	"fmt"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

const (
	baseApp  = 0
	rxApp    = 16777236
	relayApp = 0xffffffff
)

// Experimental-Result-Codes of TS 29.214.
const (
	invalidServiceInformation diameter.Result = 5061
	serviceNotAuthorized      diameter.Result = 5063
	noSuchSubscriber          diameter.Result = 5065 // IP-CAN_SESSION_NOT_AVAILABLE
)

// result is what an answer says.
type result struct {
	code     diameter.Result
	why      string
	failed   diameter.AVPs // This is the Failed-AVP, if there is one.
	lifetime time.Duration // This is set on a session that is authorized.
}

var success = &result{code: diameter.Success}

func refusal(code diameter.Result, format string, args ...any) *result {
	const longest = 300
	why := fmt.Sprintf(format, args...)
	return &result{code: code, why: strings.Clone(strings.ToValidUTF8(why[:min(len(why), longest)], ""))}
}

func faulty(f *diameter.Fault) *result {
	return &result{code: f.Result, why: f.Why, failed: diameter.AVPs{}.With(diameter.Group(avp.FailedAVP, f.Failed))}
}

func missing(code diameter.Code) *result { return faulty(dictionary.Missing(code)) }

func invalid(body diameter.AVPs, code diameter.Code, why string) *result {
	a, _ := body.First(code)
	return faulty(&diameter.Fault{Result: diameter.InvalidAVPValue, Why: why, Failed: a})
}

// malformed says what is wrong with a request whatever it asks for, or is nil.
func malformed(m diameter.Message) *result {
	if m.Flags.Has(diameter.ProtocolError) {
		return refusal(diameter.InvalidHeaderBits, "a request has the E bit")
	}
	if f := dictionary.Check(m.Body); f != nil {
		return faulty(f)
	}
	return nil
}

func (r *result) appendTo(body diameter.AVPs) diameter.AVPs {
	if r.code >= invalidServiceInformation {
		body = body.With(diameter.Group(avp.ExperimentalResult, diameter.Number(avp.VendorID, vendor3GPP), diameter.Number(avp.ExperimentalResultCode, uint32(r.code))))
	} else {
		body = body.With(diameter.Number(avp.ResultCode, uint32(r.code)))
	}
	if r.why != "" {
		body = body.With(diameter.AVP{Code: avp.ErrorMessage, Data: []byte(r.why)})
	}
	if r.lifetime > 0 {
		// Unless it is told to try again, a peer must end a call whose gateway it cannot reach.
		const authorizeOnly, tryAgain = 0, 1
		seconds := uint32(r.lifetime / time.Second)
		body = body.With(
			diameter.Number(avp.AuthorizationLifetime, seconds), diameter.Number(avp.ReAuthRequestType, authorizeOnly),
			diameter.Number(avp.SessionTimeout, seconds), diameter.Number(avp.SessionServerFailover, tryAgain),
		)
	}
	return append(body, r.failed...)
}

// envelope is what an answer needs of its request.
type envelope struct {
	header             diameter.Header
	sessionID, proxies diameter.AVPs
}

func envelopeOf(m diameter.Message) *envelope {
	e := &envelope{header: m.Header}
	if id, given := m.Body.First(avp.SessionID); given {
		e.sessionID = e.sessionID.With(id)
	}
	for a := range m.Body.Each(avp.ProxyInfo) {
		_, hasState := a.Members().First(avp.ProxyState)
		f := dictionary.Check(a.Members())
		if damaged := !hasState || f != nil && f.Result == diameter.InvalidAVPLength; !damaged { // That would damage the answer.
			e.proxies = e.proxies.With(a)
		}
	}
	return e
}

func (e *envelope) answer(origin diameter.AVPs, r *result, more ...diameter.AVP) diameter.Message {
	header := e.header
	header.Flags &= diameter.Proxiable
	if r.code.IsProtocolError() {
		header.Flags |= diameter.ProtocolError
	}
	body := append(make(diameter.AVPs, 0, 256), e.sessionID...)
	if header.Command == diameter.AA {
		body = body.With(diameter.Number(avp.AuthApplicationID, rxApp))
	}
	body = r.appendTo(append(body, origin...)).With(more...)
	return diameter.Message{Header: header, Body: append(body, e.proxies...)}
}
