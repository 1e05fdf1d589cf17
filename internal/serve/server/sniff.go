package server

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
)

const (
	// http2Greeting begins every HTTP/2 connection, and no HTTP/1 request.
	http2Greeting = "PRI "
	// firstRequestWait is how long an HTTP/2 connection may stay unclaimed. Only gRPC clients
	// connect before they have a request to send.
	firstRequestWait = 2 * time.Second
	maxSniffedBytes  = 256 << 10
	frameHeaderBytes = 9
	hpackTableBytes  = 4096
	http2FrameBytes  = 16 << 10
)

// protocol is which server a connection belongs to.
type protocol uint8

const (
	speaksGRPC protocol = iota + 1
	speaksHTTP1
	speaksOther // the rest of HTTP/2, and HTTP/1 as it is typed by hand
)

// sniff reads just enough to tell the protocol of a connection's first request. It returns
// the bytes that the chosen server must be shown first.
func sniff(conn net.Conn) (_ protocol, replay []byte, err error) {
	var seen bytes.Buffer
	in := io.TeeReader(io.LimitReader(conn, maxSniffedBytes), &seen)
	if _, err := io.CopyN(io.Discard, in, int64(len(http2Greeting))); err != nil {
		return 0, nil, err
	} else if greeting := seen.String(); greeting != http2Greeting {
		kind := sniffHTTP1(io.MultiReader(strings.NewReader(greeting), in))
		return kind, seen.Bytes(), nil
	}
	if _, err := io.CopyN(io.Discard, in, int64(len(http2.ClientPreface)-len(http2Greeting))); err != nil {
		return 0, nil, err
	}

	framer := http2.NewFramer(conn, in)
	framer.ReadMetaHeaders = hpack.NewDecoder(hpackTableBytes, nil)
	framer.MaxHeaderListSize = maxHeaderBytes
	framer.SetMaxReadFrameSize(http2FrameBytes)
	// gRPC clients send no request until they have the server's settings. These change nothing.
	if err := errors.Join(framer.WriteSettings(), conn.SetReadDeadline(time.Now().Add(firstRequestWait))); err != nil {
		return 0, nil, err
	}
	// net/http hangs up at the acknowledgement of settings that it did not send, so that is
	// awaited and cut out. The gRPC server ignores it.
	requested, ackEnd := false, 0
	for !requested || ackEnd == 0 {
		frame, err := framer.ReadFrame()
		if errors.Is(err, os.ErrDeadlineExceeded) && !requested {
			return speaksGRPC, seen.Bytes(), conn.SetReadDeadline(time.Time{})
		} else if err != nil {
			return 0, nil, err
		}
		switch f := frame.(type) {
		case *http2.SettingsFrame:
			if f.IsAck() {
				ackEnd = seen.Len()
			}
		case *http2.MetaHeadersFrame:
			if err := conn.SetReadDeadline(time.Time{}); err != nil || !requested && slices.ContainsFunc(f.Fields, saysGRPC) {
				return speaksGRPC, seen.Bytes(), err
			}
			requested = true
		}
	}
	return speaksOther, slices.Delete(seen.Bytes(), ackEnd-frameHeaderBytes, ackEnd), nil
}

// sniffHTTP1 reads a request's headers. Where a line ends in a bare newline, fasthttp would wait for
// more in silence, so that is left to net/http, as is anything that is not HTTP/1 or is cut short.
func sniffHTTP1(in io.Reader) protocol {
	lines := bufio.NewReaderSize(io.LimitReader(in, maxHeaderBytes), 512)
	for first := true; ; first = false {
		line, _ := lines.ReadBytes('\n') // after an error the line has no end
		switch {
		case !bytes.HasSuffix(line, []byte("\r\n")), first && !bytes.Contains(line, []byte(" HTTP/1.")):
			return speaksOther
		case len(line) == len("\r\n"):
			return speaksHTTP1
		}
	}
}

func saysGRPC(f hpack.HeaderField) bool {
	return f.Name == "content-type" && rpc.Serves(f.Value)
}

// replayed is a connection whose first bytes are put back.
type replayed struct {
	net.Conn
	first []byte
	raw   *intake.Conn // beneath any TLS
}

func (c *replayed) Read(b []byte) (int, error) {
	if len(c.first) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.first)
	if c.first = c.first[n:]; len(c.first) == 0 {
		c.first = nil // frees the buffer
	}
	return n, nil
}
