//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"headroom/internal/host/socket"
)

const (
	frameHeader   = 9
	frameBytes    = 16 << 10
	messageHeader = 5       // gRPC's flag and length
	window        = 1 << 29 // Twice this is offered, and it is renewed each time that this much has come.
)

// These are headers in HPACK that needs no table.
var (
	grpcHead = []byte("\x88\x0f\x10\x10application/grpc")
	jsonHead = []byte("\x88\x0f\x10\x10application/json")
	grpcTail = []byte("\x00\x0bgrpc-status\x010")
)

var bigEndian = binary.BigEndian

// wire is a blocking socket beneath TLS. After the handshake it is read once each time that epoll reports it.
type wire struct {
	net.Conn           // TLS uses only Read and Write.
	fd                 int
	greeting, readable bool
}

func (w *wire) Read(b []byte) (int, error) {
	if !w.readable && !w.greeting {
		return 0, socket.ErrDrained
	}
	w.readable = false
	n, err := socket.Read(uintptr(w.fd), b)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (w *wire) Write(b []byte) (done int, _ error) {
	for done < len(b) {
		n, err := socket.Write(uintptr(w.fd), b[done:])
		if done += n; err != nil {
			return done, err
		}
	}
	return done, nil
}

// method is what a request's headers ask for.
type method struct {
	json, stream bool
	held         bool // The Go client asks who leads a pair, and an edge without a standby leaves that open.
	op           operation
}

// operationAt takes what is neither a Reserve nor an Extend for a Release.
func operationAt[Text string | []byte](path Text) operation {
	switch string(path[len("/headroom.v1.AdmissionService/"):]) {
	case "Reserve":
		return reserving
	case "Extend":
		return extending
	}
	return releasing
}

// conn counts on its caller to send a single call's body in one frame, and to have room for every answer.
type conn struct {
	wire
	text    io.ReadWriter // This is the wire, or TLS above it.
	table   *table
	in, out []byte
	body    []byte // It is reused for each answer.

	// Only HTTP/2 has these.
	headers *hpack.Decoder
	next    method
	calls   map[uint32]method
	batches []byte // This is what has come of the stream's next message.
	taken   int    // So much has come since the window was renewed.
}

func (c *conn) parse() {
	rest := c.in
	if c.headers == nil && bytes.HasPrefix(rest, []byte(http2.ClientPreface)) {
		rest = rest[len(http2.ClientPreface):]
		c.beginHTTP2()
	}
	if c.headers == nil {
		rest = c.parseHTTP1(rest)
	} else {
		rest = c.parseHTTP2(rest)
	}
	c.in = append(c.in[:0], rest...)
}

func (c *conn) parseHTTP1(b []byte) []byte {
	for {
		head, rest, whole := bytes.Cut(b, []byte("\r\n\r\n"))
		if !whole {
			return b
		}
		size := int(numberAfter(head, "Content-Length: "))
		if len(rest) < size {
			return b
		}
		path, _, _ := bytes.Cut(head[len("POST "):], []byte(" "))
		c.body = c.table.answerJSON(c.body[:0], operationAt(path), rest[:size])
		c.out = append(c.out, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: "...)
		c.out = append(strconv.AppendInt(c.out, int64(len(c.body)), 10), "\r\n\r\n"...)
		c.out, b = append(c.out, c.body...), rest[size:]
	}
}

func (c *conn) beginHTTP2() {
	c.calls = map[uint32]method{}
	c.headers = hpack.NewDecoder(4096, func(f hpack.HeaderField) {
		switch f.Name {
		case ":path":
			c.next.op, c.next.stream = operationAt(f.Value), strings.HasSuffix(f.Value, "/BatchStream")
			c.next.held = strings.HasSuffix(f.Value, "/GetLead")
		case "content-type":
			c.next.json = f.Value == "application/json"
		}
	})
	c.frame(http2.FrameSettings, 0, 0, bigEndian.AppendUint32([]byte{0, byte(http2.SettingInitialWindowSize)}, 2*window))
	c.frame(http2.FrameWindowUpdate, 0, 0, bigEndian.AppendUint32(nil, 2*window))
}

func (c *conn) parseHTTP2(b []byte) []byte {
	for len(b) >= frameHeader {
		end := frameHeader + int(bigEndian.Uint32(b)>>8)
		if len(b) < end {
			break
		}
		switch kind, flags, id, data := http2.FrameType(b[3]), b[4], bigEndian.Uint32(b[5:]), b[frameHeader:end]; {
		case kind == http2.FrameData && len(data) > 0:
			c.takeData(id, data)
		case kind == http2.FrameHeaders:
			must(c.headers.Write(data))
			check(c.headers.Close())
			if c.calls[id] = c.next; c.next.stream {
				c.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, id, grpcHead)
			}
		case kind == http2.FrameSettings && flags == 0:
			c.frame(kind, http2.FlagSettingsAck, 0, nil)
		case kind == http2.FramePing && flags == 0:
			c.frame(kind, http2.FlagPingAck, 0, data)
		}
		b = b[end:]
	}
	return b
}

func (c *conn) takeData(id uint32, data []byte) {
	call := c.calls[id]
	if c.taken += len(data); c.taken > window {
		c.taken -= window
		c.frame(http2.FrameWindowUpdate, 0, 0, bigEndian.AppendUint32(nil, window))
		c.frame(http2.FrameWindowUpdate, 0, id, bigEndian.AppendUint32(nil, window))
	}
	switch {
	case call.held:
	case call.stream:
		c.takeBatches(id, data)
		return
	case call.json:
		c.body = c.table.answerJSON(c.body[:0], call.op, data)
		c.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, id, jsonHead)
		c.frame(http2.FrameData, http2.FlagDataEndStream, id, c.body)
	default:
		c.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, id, grpcHead)
		c.send(id, c.table.answerSingle(c.newMessage(), call.op, data[messageHeader:]))
		c.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, id, grpcTail)
	}
	delete(c.calls, id)
}

func (c *conn) takeBatches(id uint32, data []byte) {
	c.batches = append(c.batches, data...)
	b := c.batches
	for len(b) >= messageHeader {
		end := messageHeader + int(bigEndian.Uint32(b[1:]))
		if len(b) < end {
			break
		}
		c.send(id, c.table.answerBatch(c.newMessage(), b[messageHeader:end]))
		b = b[end:]
	}
	c.batches = append(c.batches[:0], b...)
}

func (c *conn) newMessage() []byte { return append(c.body[:0], make([]byte, messageHeader)...) }

func (c *conn) send(id uint32, message []byte) {
	bigEndian.PutUint32(message[1:], uint32(len(message)-messageHeader))
	for part := range slices.Chunk(message, frameBytes) {
		c.frame(http2.FrameData, 0, id, part)
	}
	c.body = message
}

func (c *conn) frame(kind http2.FrameType, flags http2.Flags, id uint32, data []byte) {
	c.out = append(bigEndian.AppendUint32(c.out, uint32(len(data))<<8|uint32(kind)), byte(flags))
	c.out = append(bigEndian.AppendUint32(c.out, id), data...)
}
