package rx

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

// This file allows for Kamailio 5.6. Its configuration cannot add an AVP, so examples/kamailio says four things in those that it can reach.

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
	_, found := afterAttribute(component, side, name+"\r")
	return found
}

// afterAttribute returns what follows the first attribute of a side's SDP that begins so.
func afterAttribute(component diameter.AVPs, side, start string) (_ []byte, found bool) {
	for sdp := range component.Each(tgpp | avp.CodecData) {
		if _, after, found := bytes.Cut(sdp.Data, []byte("\na="+start)); found && bytes.HasPrefix(sdp.Data, []byte(side)) {
			return after, true
		}
	}
	return nil, false
}

// remainderNumber is far above those of ims_qos, which counts a call's streams.
const remainderNumber = math.MaxUint16

// wholeCall is a component for what the whole call is said to need. ims_qos reads only each stream's b=AS.
func wholeCall(body diameter.AVPs, streams []component) (_ component, stated bool) {
	if slices.ContainsFunc(streams, func(c component) bool { return c.number == remainderNumber }) {
		return component{}, false
	}
	for description := range body.Each(tgpp | avp.MediaComponentDescription) {
		text, found := afterAttribute(description.Members(), "downlink", "headroom-kbps:")
		if !found {
			continue
		}
		var whole [directions]uint32
		if _, err := fmt.Sscanf(string(text), "%d %d", &whole[up], &whole[down]); err != nil {
			continue
		}
		rate := [directions]kbps{up: kbps(whole[up]), down: kbps(whole[down])}
		return component{number: remainderNumber, whole: true, rate: rate, senders: unstated, receivers: unstated}, true
	}
	return component{}, false
}

// remainder is what a whole call needs beyond its streams, with those that only earlier requests have described.
// It can only add to them, since behind another proxy a phone could write that attribute.
func (b *breakdown) remainder(whole component, d direction) component {
	rest := whole
	for _, s := range b.shares {
		if s.number != remainderNumber {
			rest.rate[d] -= min(rest.rate[d], s.rate, s.total())
		}
	}
	rest.removed = rest.rate[d] == 0
	return rest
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
