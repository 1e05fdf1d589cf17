package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"headroom/internal/serve/intake"
)

const testHeld = 4 << 20

// roomy is a server with room for many calls, and for little memory.
func roomy(t *testing.T) *fixture {
	f := newFixture(t)
	f.server.config.MaxCalls, f.server.config.Memory = 1000, memoryOf(testHeld)
	page := wrapperspb.String(strings.Repeat("x", testMessageBytes))
	f.server.RegisterQuick("/t/Page", func(c *Call, _ []byte) { c.Reply(page) })
	f.server.RegisterStream("/t/Pages", func(s *Stream) error { return s.SendMsg(page) })
	f.server.RegisterFeed("/t/Feed", func(s *Stream) error {
		if err := s.ReceiveOnly(new(text)); err != nil {
			return err
		}
		return s.SendMsg(page)
	})
	sendAndStay := func(s *Stream) error {
		defer func() { <-s.Context().Done() }()
		return s.SendMsg(page)
	}
	f.server.RegisterFeed("/t/OpenFeed", sendAndStay)
	f.server.RegisterStream("/t/OpenPages", sendAndStay)
	return f
}

func (f *fixture) pipe() net.Conn {
	near, far := net.Pipe()
	f.t.Cleanup(func() { _ = near.Close() })
	go f.server.ServeConn(context.Background(), far)
	return near
}

// hearing is a client that takes frames off the connection, but never opens a window.
func (f *fixture) hearing() wire {
	conn, heard := f.pipe(), new(mailbox)
	go func() { _, _ = io.Copy(heard, conn) }()
	return greet(conn, heard, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
}

func (w wire) send(id uint32, data []byte) {
	for rest := bytes.NewBuffer(data); rest.Len() > 0; {
		_ = w.WriteData(id, false, rest.Next(frameBytes))
	}
}

func liveHeap() int {
	runtime.GC()
	runtime.GC() // the first only empties pools into their second stage
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestClientsCannotTieUpMoreThanTheLimit(t *testing.T) {
	most := append(prefixFor(testMessageBytes), make([]byte, testMessageBytes-1)...)
	for name, begin := range map[string]func(w wire, id uint32){
		"unfinished quick calls": func(w wire, id uint32) { w.open(id, "/t/Quick"); w.send(id, most) },
		"unfinished slow calls":  func(w wire, id uint32) { w.open(id, "/t/Slow"); w.send(id, most) },
		"unfinished feeds":       func(w wire, id uint32) { w.open(id, "/t/Feed"); w.send(id, most) },
		"unread responses":       func(w wire, id uint32) { w.call(id, "/t/Page", hello) },
		"unread streams":         func(w wire, id uint32) { w.open(id, "/t/Pages"); synctest.Wait(); w.send(id, most) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, before := roomy(t), liveHeap()
				for clients := range 10 {
					w := f.hearing()
					for i := range uint32(60) {
						begin(w, 2*i+1)
					}
					synctest.Wait()
					if how, _ := w.outcome(); how != "status 8" {
						t.Fatal("no call was refused, but: ", how)
					}
					// Buffers may be twice as large as their contents.
					if grown := liveHeap() - before; grown > 2*min((clients+1)*testHeld/2, testHeld)+1<<20 {
						t.Fatalf("%d clients tie up %d bytes", clients+1, grown)
					}
				}
				modest := f.hearing()
				modest.call(1, "/t/Fail", hello)
				synctest.Wait()
				if how, _ := modest.outcome(); how != "status 5" {
					t.Error("another client got ", how)
				}
			})
		})
	}
}

func TestStalledCallsAreEndedButStreamsAreNot(t *testing.T) {
	for name, test := range map[string]struct {
		begin func(w wire)
		want  string
	}{
		"an unfinished request":     {func(w wire) { w.open(1, "/t/Quick"); w.send(1, hello[:7]) }, "status 4"},
		"an unfinished web request": {func(w wire) { w.open(1, "/echo", "content-type", "text/plain") }, "reset CANCEL"}, // Even its refusal is not read.,
		"an unread response":        {func(w wire) { w.call(1, "/t/Page", hello) }, "reset CANCEL"},
		"an unfinished feed":        {func(w wire) { w.open(1, "/t/Feed") }, "status 4"},
		"an unread feed":            {func(w wire) { w.call(1, "/t/OpenFeed", hello) }, "pong"},
		"an unread end of a feed":   {func(w wire) { w.call(1, "/t/Feed", hello) }, "reset CANCEL"},
		"a slow answer":             {func(w wire) { w.call(1, "/t/Hold", hello) }, "pong"},
		"an idle stream":            {func(w wire) { w.open(1, "/t/Echo") }, "pong"},
		"an unread stream":          {func(w wire) { w.open(1, "/t/Echo"); w.send(1, hello) }, "pong"},
		"a half-closed stream":      {func(w wire) { w.call(1, "/t/OpenPages", hello) }, "pong"},
		"an unread end of a stream": {func(w wire) { w.call(1, "/t/Pages", hello) }, "reset CANCEL"},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := roomy(t).hearing()
			test.begin(w)
			after := func(d time.Duration) string {
				time.Sleep(d)
				_ = w.WritePing(false, [8]byte{})
				synctest.Wait()
				how, _ := w.outcome()
				return how
			}
			if how := after(testPatience - time.Second); how != "pong" {
				t.Errorf("%s ended early, with %s", name, how)
			}
			if how := after(quietTime - time.Second); how != test.want {
				t.Errorf("%s: got %s, want %s", name, how, test.want)
			}
		})
	}
}

func TestTheEndOfAStreamWaitsForAReaderThatKeepsReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := roomy(t).hearing()
		w.call(1, "/t/Pages", hello)
		for range 12 {
			time.Sleep(testPatience / 4)
			_ = w.WriteWindowUpdate(0, 1)
			_ = w.WriteWindowUpdate(1, 1)
			_ = w.WritePing(false, [8]byte{})
			synctest.Wait()
			if how, _ := w.outcome(); how != "pong" {
				t.Fatalf("the stream ended with %s", how)
			}
		}
	})
}

func TestBulkStreamsAreNotRefusedForWhatWaitsInThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := roomy(t).hearing()
		for i := range uint32(50) {
			w.open(2*i+1, "/t/Stall")
			w.send(2*i+1, make([]byte, 2*testMessageBytes))
		}
		w.call(101, "/t/Fail", hello)
		synctest.Wait()
		if how, _ := w.outcome(); how != "status 5" {
			t.Error(how)
		}
	})
}

func TestClientsThatOnlyPingAreNotReadForEver(t *testing.T) {
	const clients = 30
	var pings bytes.Buffer
	for w := greet(&pings, nil); pings.Len() < 2*maxUnsent; {
		_ = w.WritePing(false, [8]byte{})
	}
	synctest.Test(t, func(t *testing.T) {
		f, taken := roomy(t), 0
		f.server.config.Memory = memoryOf(maxUnsent)
		for range clients {
			conn := f.pipe()
			_ = conn.SetWriteDeadline(time.Now().Add(time.Second)) // it passes only if every goroutine waits
			n, _ := conn.Write(pings.Bytes())
			taken += n
		}
		if taken > 2*maxUnsent+clients*3*intake.Grain {
			t.Errorf("%d bytes of pings were answered into memory", taken)
		}
		if time.Sleep(3 * quietTime); f.server.held() != 0 {
			t.Errorf("%d bytes are still held", f.server.held())
		}
	})
}

// No one of these clients asks for enough to be refused.
func TestManyClientsCannotEachLeaveOneLargeResponseUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := roomy(t)
		var last wire
		for range 4 * testHeld / testMessageBytes {
			last = f.hearing()
			last.call(1, "/t/Page", hello)
			synctest.Wait()
		}
		if held := f.server.held(); held > 2*testHeld+testMessageBytes {
			t.Fatalf("the clients tie up %d bytes", held)
		}
		if how, _ := last.outcome(); how != "status 14" {
			t.Error("the last client got ", how)
		}
	})
}

func TestCancelledCallsCountUntilTheirGoroutinesReturn(t *testing.T) {
	const calls = 100
	synctest.Test(t, func(t *testing.T) {
		f, done := roomy(t), make(chan struct{})
		f.server.RegisterFeed("/t/Deaf", func(*Stream) error { <-done; return nil })
		w := f.hearing()
		for i := range uint32(calls) {
			w.call(2*i+1, "/t/Deaf", hello)
			synctest.Wait()
			_ = w.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
		}
		synctest.Wait()
		before := f.server.held()
		close(done)
		synctest.Wait()
		if after := f.server.held(); before < calls*handlerBytes-intake.Grain || after != 0 {
			t.Errorf("%d bytes were counted, and then %d", before, after)
		}
	})
}

func TestStalledStreamsCostOtherCallersNothingWhileTheyHaveTheirPlaces(t *testing.T) {
	for name, stalled := range map[string]func(*fixture) wire{
		"the window is shut": (*fixture).hearing,
		"the socket is full": func(f *fixture) wire {
			w := greet(f.pipe(), nil, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
			_ = w.WriteWindowUpdate(0, 1<<30)
			return w
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, leave := roomy(t), make(chan struct{})
			page := wrapperspb.String(strings.Repeat("x", maxUnsentData))
			f.server.RegisterFeed("/t/Watch", func(s *Stream) error {
				Place(s.Context())
				defer func() { <-leave }()
				return s.SendMsg(page)
			})
			for range 4 * testHeld / maxUnsentData {
				stalled(f).call(1, "/t/Watch", hello)
			}
			synctest.Wait()
			memory := f.server.config.Memory(t.Context())
			if err := (&intake.Holding{Memory: func() *intake.Memory { return memory }}).CheckResponse(testMessageBytes); err != nil || memory.Held() > testHeld {
				t.Errorf("%s: %d bytes are counted, and a response gets %v", name, memory.Held(), err)
			}
			close(leave)
			if synctest.Wait(); memory.Held() < 3*testHeld {
				t.Errorf("%s: once the places are free, only %d bytes are counted", name, memory.Held())
			}
		})
	}
}
