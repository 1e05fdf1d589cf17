package rpc

import (
	"bytes"
	"context"
	"math"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

// Node's client reads nothing while a write of its own is blocked.
func TestAClientMayWriteAllItsCallsBeforeItReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		go newFixture(t).server.ServeConn(context.Background(), far)

		var unsent bytes.Buffer
		w := greet(&unsent, near, http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
		_ = w.WriteWindowUpdate(0, math.MaxInt32-initialWindow)
		request := framed(strings.Repeat("x", testMessageBytes-10))
		for i := range uint32(testCalls) {
			w.open(2*i+1, "/t/Quick")
			for rest := bytes.NewBuffer(request); rest.Len() > 0; {
				part := rest.Next(frameBytes)
				_ = w.WriteData(2*i+1, rest.Len() == 0, part)
			}
		}
		_ = near.SetWriteDeadline(time.Now().Add(time.Second)) // it passes only if every goroutine waits
		if _, err := near.Write(unsent.Bytes()); err != nil {
			t.Fatal("the server stopped reading: ", err)
		}
		received := 0
		for range testCalls {
			how, data := w.outcome()
			if received += len(data); how != "status 0" {
				t.Fatal(how)
			}
		}
		if received != testCalls*len(request) {
			t.Errorf("%d bytes came back", received)
		}
	})
}
