package rx

import (
	"cmp"
	"net/netip"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/zeebo/xxh3"

	"headroom/internal/serve/diameter"
)

// Values of enumerated AVPs in TS 29.214.
const (
	updateRequest    = 1 // Rx-Request-Type
	severalDialogues = 1 // SIP-Forking-Indication
)

// wish is what an AA-Request asks for.
type wish struct {
	id     requestID
	digest digest
	resent bool // It has the T flag.

	subscriber []netip.Addr // It may have an address of each family, and an update need give none.
	components []component
	lifetime   time.Duration // This is zero if the peer leaves it open.
	update     bool          // The peer says that the session exists. Many never say.
	forked     bool
	emergency  bool

	covered       bool // The peer says that it needs no more than it was last granted, by whichever gateway.
	endsIfRefused bool // The peer then hangs up, but cannot terminate the session.
	mark          callMark
	resumes       bool // The peer has restarted since the call began.
	atLeast       bool // It has forgotten some rate, so none may fall.
	ends          bool // The call is over, and its session from before the restart is to be released.
}

func readOrigin(body diameter.AVPs) (host identity, realm string, refused *result) {
	name, realm := body.Text(avp.OriginHost), body.Text(avp.OriginRealm)
	if name == "" {
		return "", "", missing(avp.OriginHost)
	}
	if realm == "" {
		return "", "", missing(avp.OriginRealm)
	}
	host, err := parseIdentity(name)
	if err != nil {
		return "", "", invalid(body, avp.OriginHost, "Origin-Host: "+err.Error())
	}
	if _, err := parseIdentity(realm); err != nil {
		return "", "", invalid(body, avp.OriginRealm, "Origin-Realm: "+err.Error())
	}
	return host, realm, nil
}

func readKey(body diameter.AVPs, peer identity) (key, *result) {
	id := body.Text(avp.SessionID)
	switch k := keyOf(peer, id); {
	case id == "":
		return "", missing(avp.SessionID)
	case !utf8.ValidString(id):
		return "", invalid(body, avp.SessionID, "the Session-Id is not UTF-8")
	case len(k)+len(suffixes[down]) > longestText:
		return "", invalid(body, avp.SessionID, "the Session-Id may have 120 bytes, and that many with the Origin-Host and a slash if it does not begin with that")
	default:
		return k, nil
	}
}

func readWish(body diameter.AVPs) (w *wish, refused *result) {
	private := privateID(body)
	service, _, _ := strings.Cut(strings.TrimPrefix(strings.ToLower(cmp.Or(body.Text(tgpp|avp.ServiceURN), private)), "urn:service:"), ".")
	seconds, _ := body.Number(avp.AuthorizationLifetime)
	w = &wish{
		lifetime:  time.Duration(seconds) * time.Second,
		update:    body.Says(tgpp|avp.RxRequestType, updateRequest),
		forked:    body.Says(tgpp|avp.SIPForkingIndication, severalDialogues),
		emergency: service == "sos",
	}
	if w.subscriber, refused = readSubscriber(body); refused != nil {
		return nil, refused
	}
	if w.components, refused = readComponents(body); refused == nil && private != "" {
		w.readAttributes(body)
	}
	return w, refused
}

// identify leaves out what an agent may add to a request on its way.
func (w *wish) identify(id requestID, body diameter.AVPs) {
	sum := uint64(id)<<32 | uint64(w.lifetime/time.Second)
	for _, code := range []diameter.Code{tgpp | avp.SIPForkingIndication, tgpp | avp.MediaComponentDescription} {
		for a := range body.Each(code) {
			sum = xxh3.HashSeed(a.Data, sum)
		}
	}
	w.id, w.digest = id, max(1, digest(xxh3.HashSeed(nil, sum)))
}

func readSubscriber(body diameter.AVPs) (addresses []netip.Addr, refused *result) {
	if a, given := body.First(avp.FramedIPAddress); given {
		if len(a.Data) != 4 {
			return nil, invalid(body, a.Code, "a Framed-IP-Address has four bytes")
		}
		addresses = append(addresses, netip.AddrFrom4([4]byte(a.Data)))
	}
	if a, given := body.First(avp.FramedIPv6Prefix); given {
		// RFC 3162: a reserved byte, the length in bits, and at least the bytes that those need.
		var full [16]byte
		b := a.Data
		if len(b) < 2 || len(b[2:]) > len(full) || int(b[1]) > 8*len(b[2:]) {
			return nil, invalid(body, a.Code, "a Framed-IPv6-Prefix has a reserved byte, a length in bits, and up to 16 bytes that cover it")
		}
		copy(full[:], b[2:])
		addresses = append(addresses, netip.AddrFrom16(full).Unmap())
	}
	return addresses, nil
}
