package rx

import (
	"bytes"
	"net/netip"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

// This file allows for Kamailio 5.6. Its configuration cannot add an AVP, so examples/kamailio says four things in those that it can reach.
// Behind another proxy a phone could write such an attribute, so none of them gets a call more than is reserved for it.

// greetingSpread keeps two gateways from answering its greetings in the same instant, which can crash it.
const greetingSpread = 20 * time.Millisecond

// readAttributes takes in what the example says in the SDP that it makes up.
func (w *wish) readAttributes(body diameter.AVPs) {
	for description := range body.Each(tgpp | avp.MediaComponentDescription) {
		for sdp := range description.Members().Each(tgpp | avp.CodecData) {
			for line := range bytes.Lines(sdp.Data) {
				if attribute, ours := bytes.CutPrefix(line, []byte("a=headroom-")); ours {
					w.readAttribute(strings.TrimSpace(string(attribute)))
				}
			}
		}
	}
}

func (w *wish) readAttribute(attribute string) {
	switch name, value, _ := strings.Cut(attribute, ":"); name {
	case "covered":
		w.covered = true
	case "raises":
		w.endsIfRefused = true
	case "or": // This is the phone's own address, in case the call has come through another proxy.
		if address, err := netip.ParseAddr(value); err == nil && len(w.subscriber) == 1 {
			w.subscriber = append(w.subscriber, address.Unmap())
		}
	}
}

// privateURN returns a Service-URN that is given as a Subscription-Id. What a phone says of itself never gets the private type.
func privateURN(body diameter.AVPs) string {
	const endUserPrivate = 4
	for id := range body.Each(avp.SubscriptionID) {
		if urn := id.Members().Text(avp.SubscriptionIDData); id.Members().Says(avp.SubscriptionIDType, endUserPrivate) && strings.HasPrefix(urn, "urn:service:") {
			return urn
		}
	}
	return ""
}
