package rpc

import (
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// head is a request's headers. The framer can gather them itself, but its list would be most of a
// call's garbage.
type head struct {
	id   uint32
	last bool // No messages follow.

	expects bool // The client holds its body back until it is told to go on.

	verb, path, authority, contentType, encoding, authorization, timeout string

	// fields are all but the pseudo-headers. The next request reuses the list.
	fields []hpack.HeaderField

	length int64 // of the request's data; negative if it is not given

	pseudo    uint8 // which of those fields there were
	malformed bool

	encoded int
	size    uint32 // as HTTP/2 counts the decoded fields
}

func (c *conn) initHeads() {
	c.header = c.head.header
	c.fields = hpack.NewDecoder(tableBytes, c.field)
	c.fields.SetMaxStringLength(c.maxEncodedHead())
}

// Headers over their limit fail only their call, unless they are so long that decoding them is a burden.
func (c *conn) maxEncodedHead() int { return 2 * int(c.server.config.MaxHeaderBytes) }

func (c *conn) field(f hpack.HeaderField) {
	h := &c.head
	if h.size += f.Size(); h.size > c.server.config.MaxHeaderBytes {
		c.fields.SetEmitEnabled(false)
	}
	if f.IsPseudo() {
		h.pseudoField(f)
		return
	}
	h.fields = append(h.fields, f)
	switch f.Name {
	case "content-type":
		h.contentType = f.Value
	case "grpc-encoding":
		h.encoding = f.Value
	case "grpc-timeout":
		h.timeout = f.Value
	case "authorization":
		if h.authorization == "" {
			h.authorization = f.Value
		}
	case "content-length":
		n, err := strconv.ParseUint(f.Value, 10, 63)
		h.length, h.malformed = int64(n), h.malformed || err != nil
	case "expect":
		h.expects = strings.EqualFold(f.Value, "100-continue")
	case "te":
		h.malformed = h.malformed || !strings.EqualFold(f.Value, "trailers")
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		h.malformed = true
	default:
		h.malformed = h.malformed || !httpguts.ValidHeaderFieldName(f.Name) || strings.ToLower(f.Name) != f.Name
	}
}

// The pseudo-header fields of a request.
const (
	hasMethod uint8 = 1 << iota
	hasScheme
	hasPath
	hasAuthority

	required = hasMethod | hasScheme | hasPath
)

func (h *head) pseudoField(f hpack.HeaderField) {
	var which uint8
	switch f.Name {
	case ":method":
		which, h.verb = hasMethod, f.Value
	case ":scheme":
		which = hasScheme
	case ":path":
		which, h.path = hasPath, f.Value
	case ":authority":
		which, h.authority = hasAuthority, f.Value
	}
	h.malformed = h.malformed || which == 0 || h.pseudo&which != 0 || len(h.fields) > 0
	h.pseudo |= which
}

// header returns the first value of a field. The authority counts as the Host.
func (h *head) header(name string) string {
	if name == "Host" && h.authority != "" {
		return h.authority
	}
	for _, f := range h.fields {
		if len(f.Name) == len(name) && strings.EqualFold(f.Name, name) {
			return f.Value
		}
	}
	return ""
}

func (h *head) isRequest() bool {
	return !h.malformed && h.pseudo&required == required && h.path != "" && (!h.last || h.length <= 0)
}

func (h *head) isTrailers() bool { return !h.malformed && h.pseudo == 0 && h.last }

func (c *conn) beginHead(f *http2.HeadersFrame) error {
	c.head = head{id: f.StreamID, last: f.StreamEnded(), length: -1, fields: c.head.fields[:0]}
	c.fields.SetEmitEnabled(true)
	return c.continueHead(f.HeaderBlockFragment(), f.HeadersEnded())
}

// continueHead relies on the framer to let no other frame come between the parts.
func (c *conn) continueHead(fragment []byte, ended bool) error {
	if c.head.encoded += max(len(fragment), 1); c.head.encoded > c.maxEncodedHead() {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if _, err := c.fields.Write(fragment); err != nil || ended && c.fields.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if !ended {
		return nil
	}
	switch h := &c.head; {
	case h.id%2 == 1 && h.id > c.newestID:
		c.newestID = h.id
		return c.open(h)
	case h.id%2 == 1 && h.isTrailers(): // gRPC has none, but a proxy may add them
		return c.deliver(h.id, part{last: true})
	}
	return errProtocol
}
