package rx

import (
	"bytes"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

// This file allows for Kamailio 5.6. Its configuration cannot add an AVP, so examples/kamailio says a few things in those that it can reach.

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
	case "keeps": // ims_qos must state some rate.
		w.components = nil
	case "at-least":
		w.atLeast = true
	case "ends":
		w.ends = true
	case "resumes":
		w.resumes = true
	case "call":
		if n, err := strconv.ParseUint(value, 16, 28); err == nil {
			w.mark = leastMark | callMark(n)
		}
	case "or": // This is the phone's own address, in case the call has come through another proxy.
		if address, err := netip.ParseAddr(value); err == nil && len(w.subscriber) == 1 {
			w.subscriber = append(w.subscriber, address.Unmap())
		}
	}
}

// privateID returns the Subscription-Id that shows a request to be the example's, which may be a Service-URN.
// What a phone says of itself never gets the private type. So behind another proxy, it gains nothing by writing these attributes.
func privateID(body diameter.AVPs) string {
	const endUserPrivate = 4
	for id := range body.Each(avp.SubscriptionID) {
		text := id.Members().Text(avp.SubscriptionIDData)
		if id.Members().Says(avp.SubscriptionIDType, endUserPrivate) && (text == "headroom-shadow" || strings.HasPrefix(text, "urn:service:")) {
			return text
		}
	}
	return ""
}
