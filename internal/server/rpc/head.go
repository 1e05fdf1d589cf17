package rpc

import (
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// head is what matters of a request's headers. The framer can gather them all itself, but its
// list would be most of a call's garbage.
type head struct {
	id   uint32
	last bool // no messages follow

	verb, path, contentType, encoding, authorization string

	encoded int
	size    uint32 // as HTTP/2 counts the decoded fields
}

func (c *conn) initHeads() {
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
	switch f.Name {
	case ":method":
		h.verb = f.Value
	case ":path":
		h.path = f.Value
	case "content-type":
		h.contentType = f.Value
	case "grpc-encoding":
		h.encoding = f.Value
	case "authorization":
		if h.authorization == "" {
			h.authorization = f.Value
		}
	}
}

func (c *conn) beginHead(f *http2.HeadersFrame) error {
	c.head = head{id: f.StreamID, last: f.StreamEnded()}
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
	return c.open(&c.head)
}
