package rx

import (
	"bytes"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

// This file allows for Kamailio 5.6. Its configuration cannot add an AVP, so examples/kamailio says three things in those that it can reach.

// greetingSpread keeps two gateways from answering its greetings in the same instant, which can crash it.
const greetingSpread = 20 * time.Millisecond

// isReversed reports whether a component's rates are given from the far end's side.
func isReversed(component diameter.AVPs) bool {
	return hasAttribute(component, "downlink", "headroom-reversed")
}

// isMirrored reports whether the subscriber has yet to state a rate, and is taken to send what it receives.
func isMirrored(component diameter.AVPs) bool {
	return hasAttribute(component, "uplink", "headroom-mirrored")
}

func hasAttribute(component diameter.AVPs, side, name string) bool {
	for sdp := range component.Each(tgpp | avp.CodecData) {
		if bytes.HasPrefix(sdp.Data, []byte(side)) && bytes.Contains(sdp.Data, []byte("\na="+name+"\r")) {
			return true
		}
	}
	return false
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
