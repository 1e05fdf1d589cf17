package rx

import (
	"strings"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/fiorix/go-diameter/v4/diam/dict"

	"headroom/internal/lab/rxpeer"
	"headroom/internal/serve/diameter"
)

func TestAllThatGoDiameterAllowsInARequestIsKnown(t *testing.T) {
	formats := map[datatype.TypeID]diameter.Format{datatype.Unsigned32Type: diameter.Numeric, datatype.EnumeratedType: diameter.Numeric, datatype.GroupedType: diameter.Grouped}
	compared := 0
	var compare func([]*dict.Rule)
	compare = func(rules []*dict.Rule) {
		for _, rule := range rules {
			theirs, err := dict.Default.FindAVP(rxApp, strings.TrimSpace(rule.AVP))
			if err != nil { // Its grammars name more than it defines.
				continue
			}
			compared++
			ours, known := dictionary(diameter.Code(theirs.VendorID)*diameter.Vendor + diameter.Code(theirs.Code))
			if isRead := ours.Name != ""; !known || isRead && (!strings.EqualFold(ours.Name, theirs.Name) || ours.Format != formats[theirs.Data.Type]) {
				t.Errorf("%s (%d of vendor %d) is %+v here, and known: %v", theirs.Name, theirs.Code, theirs.VendorID, ours, known)
			}
			if ours.Format == diameter.Grouped {
				compare(theirs.Data.Rule)
			}
		}
	}
	for application, commands := range served {
		for _, code := range commands {
			command, err := dict.Default.FindCommand(application, uint32(code))
			if err != nil {
				t.Fatal(err)
			}
			compare(command.Request.Rule)
		}
	}
	if compared < 90 {
		t.Errorf("only %d were compared", compared)
	}
}

// Whatever two requests say, the answer is whole, and a group gives back the rate that it was written for.
func FuzzRequests(f *testing.F) {
	body := func(list ...*diam.AVP) []byte { return encoded(proxy.AAR(theCall, list...))[diam.HeaderLength:] }
	number, flow := rxpeer.Number, rxpeer.Flow
	f.Add(
		body(home, media(1, 80, 80, number(avp.RSBandwidth, 800), flow(1), flow(2, number(avp.FlowUsage, rtcpFlow))), media(2, 500, 900)),
		body(rxpeer.Subscriber("2001:db8::1"), number(avp.SIPForkingIndication, severalDialogues), grouped(avp.ProxyInfo, base(avp.ProxyState, datatype.OctetString("x"))),
			rxpeer.Component(1, flow(1, number(avp.FlowStatus, flowRemoved)), flow(3, number(avp.ExtendedMaxRequestedBWUL, 7)))),
	)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var held terms
		for _, body := range []diameter.AVPs{first, second, first} {
			m := diameter.Message{Body: body}
			if r := malformed(m); r != nil {
				answer := envelopeOf(m).answer(nil, r).Body.With(diameter.Number(avp.OriginStateID, 7))
				if !answer.Says(avp.ResultCode, uint32(r.code)) || !answer.Says(avp.OriginStateID, 7) {
					t.Fatalf("the answer cannot be read to its end: %x", answer)
				}
			}
			w, refused := readWish(body)
			if refused != nil {
				continue
			}
			next, refused := held.after(w)
			if refused != nil {
				continue
			}
			for _, idle := range []*wish{{}, w} {
				if again, _ := next.after(idle); again != next || !next.covers(again) {
					t.Fatalf("%+v changed %v to %v", idle, next, again)
				}
			}
			held = next
		}
	})
}
