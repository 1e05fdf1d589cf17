//go:build linux

package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"math"
	"net"
	"net/http"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/socket"
)

const (
	messageHeader = 5 // gRPC's flag and length
	frameBytes    = 16 << 10
	initialWindow = 65535
)

type server struct {
	name  string
	tls   *tls.Config
	store *store
}

func (s *server) accept(l net.Listener) {
	for {
		tcp, err := l.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go func() {
			defer tcp.Close()
			if err := s.serve(tcp.(*net.TCPConn)); !errors.Is(err, io.EOF) {
				log.Print(err)
			}
		}()
	}
}

// conn is just enough of gRPC for the load generator. It offers windows that no run uses up, and counts on the
// generator to read its answers, so it keeps no account of flow control.
type conn struct {
	*server
	net.Conn
	arrived *bufio.Reader // from the socket
	client  net.Conn      // above any TLS

	frames  *http2.Framer
	streams map[uint32]*bytes.Buffer // what has come of each batch stream's next message
	unsaved []byte
	unsent  bytes.Buffer
}

// Read lies beneath TLS, where it can tell that all which has arrived has been dealt with. That shares one sync.
func (c *conn) Read(b []byte) (int, error) {
	if c.arrived.Buffered() == 0 {
		if err := c.commit(); err != nil {
			return 0, err
		}
	}
	return c.arrived.Read(b)
}

func (c *conn) commit() (err error) {
	if len(c.unsaved) > 0 {
		err, c.unsaved = c.store.save(c.unsaved), c.unsaved[:0]
	}
	if err == nil && c.unsent.Len() > 0 {
		_, err = c.unsent.WriteTo(c.client)
	}
	return err
}

func (s *server) serve(tcp *net.TCPConn) error {
	quiet, err := socket.Wrap(tcp)
	if err != nil {
		return err
	}
	c := &conn{server: s, Conn: quiet, arrived: bufio.NewReaderSize(quiet, 64<<10), streams: map[uint32]*bytes.Buffer{}}
	if c.client = c; s.tls != nil {
		c.client = tls.Server(c, s.tls)
	}
	in := bufio.NewReader(c.client)
	if first, _ := in.Peek(len(http2.ClientPreface)); string(first) != http2.ClientPreface {
		return c.refuseHTTP1(in)
	}
	_, _ = in.Discard(len(http2.ClientPreface))
	c.frames = http2.NewFramer(&c.unsent, in) // Writing to a buffer cannot fail.
	c.frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	c.frames.SetReuseFrames()
	_ = c.frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
	_ = c.frames.WriteWindowUpdate(0, math.MaxInt32-initialWindow)
	for {
		frame, err := c.frames.ReadFrame()
		if err == nil {
			err = c.take(frame)
		}
		if err != nil {
			return err
		}
	}
}

// refuseHTTP1 keeps the connection, or each reading of the metrics would cost a handshake.
func (c *conn) refuseHTTP1(in *bufio.Reader) error {
	for {
		if _, err := http.ReadRequest(in); err != nil {
			return err
		}
		c.unsent.WriteString("HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
	}
}

func (c *conn) take(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.frames.WriteSettingsAck()
		}
	case *http2.PingFrame:
		return c.frames.WritePing(true, f.Data)
	case *http2.MetaHeadersFrame:
		return c.begin(f.StreamID, f.PseudoValue("path"))
	case *http2.DataFrame:
		if unread := c.streams[f.StreamID]; unread != nil {
			unread.Write(f.Data())
			return c.answer(f.StreamID, unread)
		}
	}
	return nil
}

func (c *conn) begin(id uint32, method string) error {
	c.headers(id, false, ":status", "200", "content-type", "application/grpc")
	switch method {
	case v1.AdmissionService_BatchStream_FullMethodName:
		c.streams[id] = new(bytes.Buffer)
	case v1.StatusService_GetEdge_FullMethodName:
		message, err := proto.Marshal(&v1.GetEdgeResponse{Id: c.name, Ready: true})
		c.send(id, message)
		c.headers(id, true, "grpc-status", "0")
		return err
	default:
		c.headers(id, true, "grpc-status", "12") // unimplemented
	}
	return nil
}

// answer deals with each whole batch that has come.
func (c *conn) answer(id uint32, unread *bytes.Buffer) error {
	for unread.Len() >= messageHeader {
		size := messageHeader + int(binary.BigEndian.Uint32(unread.Bytes()[1:]))
		if unread.Len() < size {
			break
		}
		message := unread.Next(size)[messageHeader:]
		var request v1.BatchRequest
		if err := request.UnmarshalVT(message); err != nil {
			return err
		}
		response, durable := v1.BatchResponse{Tag: request.Tag}, false
		for _, op := range request.Operations {
			result, changed := c.store.apply(op)
			response.Results, durable = append(response.Results, result), durable || changed
		}
		if durable {
			c.unsaved = append(c.unsaved, message...)
		}
		encoded, err := response.MarshalVT()
		if err != nil {
			return err
		}
		c.send(id, encoded)
	}
	return nil
}

func (c *conn) send(id uint32, message []byte) {
	for data := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...); len(data) > 0; {
		n := min(len(data), frameBytes)
		_ = c.frames.WriteData(id, false, data[:n])
		data = data[n:]
	}
}

// headers takes names and values in turn. It writes them literally, so that it needs no table.
func (c *conn) headers(id uint32, last bool, fields ...string) {
	var block bytes.Buffer
	for i := 0; i < len(fields); i += 2 {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1], Sensitive: true})
	}
	_ = c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: last})
}
