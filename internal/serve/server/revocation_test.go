package server

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

// framer is a client that sends a call frame by frame.
type framer struct {
	*http2.Framer
	id uint32 // This is the latest call's.
}

func (f *fixture) framer(window uint32) *framer {
	conn := f.dial()
	c := &framer{Framer: http2.NewFramer(conn, conn)}
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	must(io.WriteString(conn, http2.ClientPreface))
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}) // Here and below, a failure shows in the next read.
	return c
}

func (c *framer) open(path, contentType, token string, more ...string) {
	var block bytes.Buffer
	fields := []string{":method", "POST", ":scheme", "http", ":path", path, "content-type", contentType, "authorization", "Bearer " + token}
	for field := range slices.Chunk(append(fields, more...), 2) {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	c.id = (c.id + 1) | 1
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.id, BlockFragment: block.Bytes(), EndHeaders: true})
}

// outcome says how the next call ends, unless a ping is answered first.
func (c *framer) outcome() string {
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			return err.Error()
		}
		switch f := frame.(type) {
		case *http2.PingFrame:
			return "open"
		case *http2.RSTStreamFrame:
			if f.ErrCode != http2.ErrCodeNo {
				return "reset"
			}
		case *http2.MetaHeadersFrame:
			for _, field := range f.Fields {
				if field.Name == "grpc-status" || field.Name == ":status" && field.Value != "200" || field.Value == jsonType {
					return field.Value
				}
			}
		}
	}
}

func (c *framer) settle() string {
	_ = c.WritePing(false, [8]byte{})
	return c.outcome()
}

func prefixed(flags byte, text []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(text))), text...)
}

func grpcBody(m proto.Message) []byte { return prefixed(0, must(proto.Marshal(m))) }

const grpcType = "application/grpc"

func TestARequestThatEndsAfterItsTokensRevocationIsRefused(t *testing.T) {
	for _, c := range []struct {
		path, contentType string
		body              []byte
	}{
		{v1.AdmissionService_Release_FullMethodName, grpcType, grpcBody(&v1.ReleaseRequest{Id: "r"})},
		{v1.AdmissionService_Batch_FullMethodName, grpcType, grpcBody(&v1.BatchRequest{Operations: reserves(1)})},
		{v1.AdmissionService_List_FullMethodName, grpcType, grpcBody(&v1.ListRequest{})},
		{v1.AdmissionService_Release_FullMethodName, jsonType, []byte(`{"id":"r"}`)},
		{v1.AdmissionService_List_FullMethodName, jsonType, []byte(`{}`)},
		{v1.AdminService_GetPlan_FullMethodName, jsonType, []byte(`{}`)},
	} {
		f := start(t, Config{}).withTenants()
		f.node.addTokens()
		f.post("Get", `{"id":"r"}`, "Authorization", "Bearer secret-admin")
		conn := f.framer(1 << 20)
		conn.open(c.path, c.contentType, "secret-admin")
		if got := conn.settle(); got != "open" {
			t.Fatalf("%s got %s too soon", c.path, got)
		}
		f.node.changePlan(func(p *plan.Plan) { p.Tokens = nil })
		_ = conn.WriteData(conn.id, true, c.body)
		if got := conn.outcome(); got != "16" && got != "401" || len(f.node.await(0)) > 1 {
			t.Errorf("%s in %s got %s", c.path, c.contentType, got)
		}
	}
}

func TestARevocationEndsStreamsThatAreIdleOrUnread(t *testing.T) {
	for _, c := range []struct{ path, contentType string }{
		{v1.AdmissionService_WatchEvents_FullMethodName, grpcType},
		{v1.AdmissionService_WatchEvents_FullMethodName, "application/connect+proto"},
		{v1.AdmissionService_BatchStream_FullMethodName, grpcType},
		{v1.AdmissionService_BatchStream_FullMethodName, "application/connect+proto"},
		{reflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName, grpcType},
	} {
		t.Run(c.path+" "+c.contentType, func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{})
			f.node.addTokens()
			f.node.answerWith(func(call.Request) call.Answer {
				return call.Answer{Outcome: call.OK, Page: &call.Page{Events: make([]call.Event, 1)}}
			})
			conn, streams := f.framer(0), f.server.parties.operators.streams
			conn.open(c.path, c.contentType, "secret-admin")
			if c.path == v1.AdmissionService_WatchEvents_FullMethodName {
				_ = conn.WriteData(conn.id, true, prefixed(0, nil))
				f.node.await(2) // The second page cannot be sent.
			}
			conn.settle()
			f.node.changePlan(func(p *plan.Plan) { p.Tokens = nil })
			for giveUp := time.Now().Add(time.Minute); streams.Held() > 0; time.Sleep(time.Millisecond) {
				if time.Now().After(giveUp) {
					t.Fatal("the stream keeps its place")
				}
			}
			if c.contentType != grpcType {
				return // Its error is data, for which there is no window.
			}
			if got := conn.outcome(); got != "16" && got != "reset" {
				t.Error(got)
			}
		})
	}
}
