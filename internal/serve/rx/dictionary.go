package rx

import (
	"github.com/fiorix/go-diameter/v4/diam/avp" // This package has only constants, unlike its parent.

	"headroom/internal/serve/diameter"
)

const (
	vendor3GPP = 10415

	// These go with the code of a vendor's AVP, as in tgpp|avp.FlowStatus.
	tgpp = vendor3GPP * diameter.Vendor
	etsi = 13019 * diameter.Vendor
)

func oneText(name string) diameter.Definition { return diameter.Definition{Name: name, Once: true} }

func oneNumber(name string) diameter.Definition {
	return diameter.Definition{Name: name, Format: diameter.Numeric, Once: true}
}

// read are the AVPs that the gateway acts on.
var read = map[diameter.Code]diameter.Definition{
	avp.SessionID:                   oneText("Session-Id"),
	avp.OriginHost:                  oneText("Origin-Host"),
	avp.OriginRealm:                 oneText("Origin-Realm"),
	avp.FramedIPAddress:             oneText("Framed-IP-Address"),
	avp.FramedIPv6Prefix:            oneText("Framed-IPv6-Prefix"),
	avp.AuthorizationLifetime:       oneNumber("Authorization-Lifetime"),
	avp.AuthApplicationID:           {Name: "Auth-Application-Id", Format: diameter.Numeric},
	avp.AcctApplicationID:           {Name: "Acct-Application-Id", Format: diameter.Numeric},
	avp.InbandSecurityID:            {Name: "Inband-Security-Id", Format: diameter.Numeric},
	avp.VendorSpecificApplicationID: {Name: "Vendor-Specific-Application-Id", Format: diameter.Grouped},
	avp.ProxyInfo:                   {Name: "Proxy-Info", Format: diameter.Grouped},

	tgpp | avp.ServiceURN:                oneText("Service-URN"),
	tgpp | avp.RxRequestType:             oneNumber("Rx-Request-Type"),
	tgpp | avp.SIPForkingIndication:      oneNumber("SIP-Forking-Indication"),
	tgpp | avp.MediaComponentDescription: {Name: "Media-Component-Description", Format: diameter.Grouped},
	tgpp | avp.MediaComponentNumber:      oneNumber("Media-Component-Number"),
	tgpp | avp.MediaType:                 oneNumber("Media-Type"),
	tgpp | avp.MediaSubComponent:         {Name: "Media-Sub-Component", Format: diameter.Grouped},
	tgpp | avp.FlowNumber:                oneNumber("Flow-Number"),
	tgpp | avp.FlowStatus:                oneNumber("Flow-Status"),
	tgpp | avp.FlowUsage:                 oneNumber("Flow-Usage"),
	tgpp | avp.MaxRequestedBandwidthUL:   oneNumber("Max-Requested-Bandwidth-UL"),
	tgpp | avp.MaxRequestedBandwidthDL:   oneNumber("Max-Requested-Bandwidth-DL"),
	tgpp | avp.ExtendedMaxRequestedBWUL:  oneNumber("Extended-Max-Requested-BW-UL"),
	tgpp | avp.ExtendedMaxRequestedBWDL:  oneNumber("Extended-Max-Requested-BW-DL"),
	tgpp | avp.RSBandwidth:               oneNumber("RS-Bandwidth"),
	tgpp | avp.RRBandwidth:               oneNumber("RR-Bandwidth"),
}

// isPassedOver reports whether an AVP belongs in Rx, so that a request may have it although it changes nothing here.
func isPassedOver(code diameter.Code) bool {
	switch code {
	case avp.UserName, avp.Class, avp.SessionTimeout, avp.ProxyState, avp.EventTimestamp: // These are the base protocol's, from RADIUS.
		return true
	case avp.CalledStationID, avp.DRMP, avp.SubscriptionID, avp.OCSupportedFeatures, etsi | avp.ReservationPriority, // Rx borrows these.
		tgpp | avp.SupportedFeatures, tgpp | avp.CallingPartyAddress, tgpp | avp.ToSTrafficClass,
		tgpp | avp.PreemptionCapability, tgpp | avp.PreemptionVulnerability, tgpp | avp.ReferenceID:
		return true
	case tgpp | avp.ReservationPriority: // It is ETSI's, but peers that are built on go-diameter send it so.
		return true
	}
	ofBase, ofRx := avp.HostIPAddress <= code && code <= avp.InbandSecurityID, tgpp|500 <= code && code <= tgpp|599
	return ofBase || ofRx
}

var dictionary diameter.Dictionary = func(code diameter.Code) (diameter.Definition, bool) {
	d, isRead := read[code]
	return d, isRead || isPassedOver(code)
}
