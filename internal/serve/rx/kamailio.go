package rx

import (
	"bytes"
	"fmt"
	"math"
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

// remainder is a component for what the whole call is said to need beyond its streams' rates. ims_qos reads only each stream's b=AS.
// It can only add to them, since behind another proxy a phone could write that attribute.
func remainder(body diameter.AVPs, streams []component) (_ component, stated bool) {
	for description := range body.Each(tgpp | avp.MediaComponentDescription) {
		text, found := afterAttribute(description.Members(), "downlink", "headroom-kbps:")
		if !found {
			continue
		}
		var whole [directions]uint32
		if _, err := fmt.Sscanf(string(text), "%d %d", &whole[up], &whole[down]); err != nil {
			continue
		}
		rest := component{number: remainderNumber, rate: [directions]kbps{up: kbps(whole[up]), down: kbps(whole[down])}, senders: unstated, receivers: unstated}
		for _, stream := range streams {
			if stream.number == remainderNumber {
				return component{}, false
			}
			for d, rate := range stream.rate {
				rest.rate[d] -= min(rest.rate[d], rate.or(0))
			}
		}
		rest.removed = rest.rate == [directions]kbps{}
		return rest, true
	}
	return component{}, false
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
