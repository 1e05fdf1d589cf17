package server

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
)

// sendTogether makes a Get with each token in one write, which ends with some more bytes. Each call's id is its stream's.
func (f *fixture) sendTogether(tokens []string, after []byte) *framer {
	conn := f.dial()
	_ = conn.SetDeadline(time.Now().Add(time.Minute)) // Here and below, a failure shows in the next read.
	unsent := bytes.NewBufferString(http2.ClientPreface)
	c := &framer{Framer: http2.NewFramer(unsent, conn)}
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	_ = c.WriteSettings()
	for _, token := range tokens {
		c.open(v1.AdmissionService_Get_FullMethodName, grpcType, token)
		_ = c.WriteData(c.id, true, grpcBody(&v1.GetRequest{Id: fmt.Sprint(c.id)}))
	}
	must(conn.Write(append(unsent.Bytes(), after...)))
	return c
}

func (f *fixture) awaitSeen(n int) {
	f.t.Helper()
	for began, seen := time.Now(), 0; seen < n; time.Sleep(time.Millisecond) {
		if f.node.locked(func() { seen = len(f.node.seen) }); time.Since(began) > 10*time.Second {
			f.t.Fatalf("the node has %d of %d calls", seen, n)
		}
	}
}

func TestCallsThatArriveTogetherShareATurnAndGetTheirOwnAnswers(t *testing.T) {
	f := start(t, Config{})
	f.node.stall()
	const calls = 40
	c := f.sendTogether(slices.Repeat([]string{"client"}, calls), nil)
	f.awaitSeen(calls)
	if f.node.resume(); f.node.mostAtOnce < 2 {
		t.Error("each call had a turn of its own")
	}
	for answered := 0; answered < calls; {
		if data, ok := must(c.ReadFrame()).(*http2.DataFrame); ok {
			var answer v1.GetResponse
			if err := proto.Unmarshal(data.Data()[5:], &answer); err != nil || answer.Reservation.Id != fmt.Sprint(data.StreamID) {
				t.Fatalf("call %d got %v, %v", data.StreamID, &answer, err)
			}
			answered++
		}
	}
}

func TestAWholeCallNeverWaitsForWhatFollowsIt(t *testing.T) {
	for name, after := range map[string][]byte{
		"half a frame's header": {0, 0, 8},
		"half a frame":          {0, 0, 8, byte(http2.FramePing), 0, 0, 0, 0, 0, 1, 2},
		"a broken rule":         {0, 0, 0, byte(http2.FrameData), 0, 0, 0, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, Config{})
			f.sendTogether([]string{"client"}, after)
			f.awaitSeen(1)
		})
	}
}

// A proxy's connection carries the calls of many tenants, and each has its own line to the node.
func TestOneTenantsCallsDoNotRideOnAnothersTurn(t *testing.T) {
	f := start(t, Config{}).withTenants()
	f.sendTogether([]string{"a-0", "b-0", "a-0", "b-0"}, nil)
	f.awaitSeen(4)
	if f.node.mostAtOnce != 1 {
		t.Errorf("%d calls shared a turn", f.node.mostAtOnce)
	}
}
