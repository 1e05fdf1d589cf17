package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

// These tests run in bubbles, so they can wait until the server has done all that it will, and
// they fail if any of its goroutines outlives the connection.

// talk is a client that keeps HTTP/2's rules, acts at random, and holds the server to the same rules.
type talk struct {
	wire
	t      *testing.T
	rand   *rand.Rand
	socket net.Conn
	server *Server
	served chan struct{} // closed when the server has let go of the connection

	unsent, said bytes.Buffer
	unread       mailbox

	nextID    uint32
	open      []*exchange
	finished  int
	ours      windows // what the server may send
	theirs    windows
	unagreed  []int // initial windows that the server has yet to acknowledge
	answering bool  // the server's pings
}

// mailbox is a buffer that one goroutine fills and another empties.
type mailbox struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (m *mailbox) Write(b []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.b.Write(b)
}

func (m *mailbox) Read(b []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.b.Read(b)
}

type windows struct{ conn, initial int }

// exchange is one call, whose response must be a copy of its request.
type exchange struct {
	id                     uint32
	request                []byte
	sent, echoed           int
	ended, begun           bool
	ourCredit, theirCredit int
}

func newTalk(t *testing.T, seed uint64) *talk {
	near, far := net.Pipe()
	k := &talk{t: t, rand: rand.New(rand.NewPCG(seed, 0)), socket: near, served: make(chan struct{}), nextID: 1}
	k.ours, k.theirs = windows{initialWindow, initialWindow}, windows{initialWindow, initialWindow}
	k.wire, k.unagreed = greet(&k.unsent, &k.unread), []int{initialWindow}
	k.server = newFixture(t).server
	go func() {
		defer close(k.served)
		k.server.ServeConn(context.Background(), far)
	}()
	go func() { _, _ = io.Copy(&k.unread, near) }()
	return k
}

// size is as often tiny as huge.
func (k *talk) size(most int) int { return k.rand.IntN(1 + most>>(3*k.rand.IntN(6))) }

func (k *talk) begin() {
	x := &exchange{id: k.nextID}
	path, messages := []string{"/t/Quick", "/t/Slow", "/t/Echo"}[k.rand.IntN(3)], 1
	if path == "/t/Echo" {
		messages = k.rand.IntN(30)
	}
	for i := range messages {
		mark := fmt.Sprintf("%d.%d ", x.id, i)
		x.request = append(x.request, framed(strings.Repeat(mark, k.size(testMessageBytes-10)/len(mark)))...)
	}
	k.nextID, k.open = k.nextID+2, append(k.open, x)
	k.wire.open(x.id, path, "padding", strings.Repeat("\xff", k.size(testHeaderBytes-1000)))
}

// send writes one frame of a request. It reports false if there is none, or no window for it.
func (k *talk) send(x *exchange, most int, padding []byte) bool {
	extra := 0
	if padding != nil {
		extra = 1 + len(padding)
	}
	room := min(frameBytes, k.theirs.conn, k.theirs.initial+x.theirCredit) - extra
	if x.ended || room <= 0 {
		return false
	}
	data := x.request[x.sent:][:min(most, room, len(x.request)-x.sent)]
	x.sent += len(data)
	x.ended = x.sent == len(x.request) && k.rand.IntN(4) > 0
	k.theirs.conn, x.theirCredit = k.theirs.conn-len(data)-extra, x.theirCredit-len(data)-extra
	_ = k.WriteDataPadded(x.id, x.ended, data, padding)
	return true
}

func (k *talk) widen(id uint32, window *int, by int) {
	*window += by
	_ = k.WriteWindowUpdate(id, uint32(by))
}

func (k *talk) act() {
	if len(k.open) == 0 || len(k.open) < testCalls && k.rand.IntN(4) == 0 {
		k.begin()
		return
	}
	i := k.rand.IntN(len(k.open))
	switch x, choice := k.open[i], k.rand.IntN(40); {
	case choice == 0:
		_ = k.WriteRSTStream(x.id, http2.ErrCodeCancel)
		k.open = slices.Delete(k.open, i, i+1)
	case choice == 1:
		size := k.size(2 * initialWindow)
		k.unagreed = append(k.unagreed, size)
		_ = k.WriteSettings(
			http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(size)},
			http2.Setting{ID: http2.SettingHeaderTableSize, Val: tableBytes},
		)
	case choice < 7:
		k.widen(0, &k.ours.conn, 1+k.size(4*initialWindow))
	case choice < 12:
		k.widen(x.id, &x.ourCredit, 1+k.size(initialWindow))
	case choice < 18:
		k.send(x, k.size(frameBytes), make([]byte, k.size(255)))
	default:
		for range 1 + k.rand.IntN(8) {
			k.send(x, frameBytes, nil)
		}
	}
}

// flush delivers what has been written, in pieces, and checks all that the server sends back.
func (k *talk) flush() {
	k.said.Write(k.unsent.Bytes())
	for k.unsent.Len() > 0 {
		if _, err := k.socket.Write(k.unsent.Next(1 + k.size(4*frameBytes))); err != nil {
			k.t.Fatal("the server hung up: ", err)
		}
	}
	synctest.Wait()
	for frame, err := k.ReadFrame(); !errors.Is(err, io.EOF); frame, err = k.ReadFrame() {
		k.check(must(frame, err))
	}
	for _, x := range k.open {
		if x.ended && (x.echoed == len(x.request) || min(k.ours.conn, k.ours.initial+x.ourCredit) > 0) {
			k.t.Fatalf("call %d is stuck at %d of %d bytes, though it waits for no window", x.id, x.echoed, len(x.request))
		}
	}
}

func (k *talk) check(frame http2.Frame) {
	x := &exchange{id: frame.Header().StreamID} // stands in for a call that was cancelled
	i := slices.IndexFunc(k.open, func(open *exchange) bool { return open.id == x.id })
	if i >= 0 {
		x = k.open[i]
	}
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		if size, ok := f.Value(http2.SettingInitialWindowSize); ok {
			k.theirs.initial = int(size)
		} else if f.IsAck() {
			k.ours.initial, k.unagreed = k.unagreed[0], k.unagreed[1:]
		}
	case *http2.PingFrame:
		if k.answering {
			_ = k.WritePing(true, f.Data)
		}
	case *http2.WindowUpdateFrame:
		if x.theirCredit += int(f.Increment); x.id == 0 {
			k.theirs.conn += int(f.Increment)
		}
	case *http2.DataFrame:
		k.checkData(x, f.Data(), i < 0)
	case *http2.MetaHeadersFrame:
		if i >= 0 && k.checkHeaders(x, f) {
			k.open, k.finished = slices.Delete(k.open, i, i+1), k.finished+1
		}
	default:
		k.t.Fatalf("a client that kept the rules got %v", f)
	}
}

func (k *talk) checkData(x *exchange, data []byte, cancelled bool) {
	k.ours.conn, x.ourCredit = k.ours.conn-len(data), x.ourCredit-len(data)
	switch {
	case len(data) > frameBytes || k.ours.conn < 0:
		k.t.Fatalf("%d bytes leave the connection's window at %d", len(data), k.ours.conn)
	case cancelled:
	case k.ours.initial+x.ourCredit < 0:
		k.t.Fatalf("%d bytes leave the window of call %d at %d", len(data), x.id, k.ours.initial+x.ourCredit)
	case !x.begun || !bytes.HasPrefix(x.request[x.echoed:], data):
		k.t.Fatalf("call %d got %.40q at byte %d, which is not its own", x.id, data, x.echoed)
	}
	x.echoed += len(data)
}

func (k *talk) checkHeaders(x *exchange, f *http2.MetaHeadersFrame) (last bool) {
	fields := map[string]string{}
	for _, field := range f.Fields {
		fields[field.Name] = field.Value
	}
	first, last := !x.begun, f.StreamEnded()
	if first != (fields[":status"] == "200") || last != (fields["grpc-status"] == "0") || last != (x.ended && x.echoed == len(x.request)) && !first {
		k.t.Fatalf("call %d got %v after %d of %d bytes", x.id, fields, x.echoed, len(x.request))
	}
	x.begun = true
	return last
}

func (k *talk) play(steps int) {
	for range steps {
		if k.act(); k.rand.IntN(4) == 0 {
			k.flush()
		}
	}
	k.flush()
}

// finish fails if the server keeps a window of its own shut.
func (k *talk) finish() {
	for len(k.open) > 0 {
		before, sent := k.finished, false
		for _, x := range k.open {
			k.widen(0, &k.ours.conn, len(x.request)+1)
			k.widen(x.id, &x.ourCredit, len(x.request)+2*initialWindow)
		}
		k.flush()
		for _, x := range k.open {
			for k.send(x, frameBytes, nil) {
				sent = true
			}
		}
		if k.flush(); !sent && k.finished == before {
			k.t.Fatalf("call %d can send no more after %d bytes", k.open[0].id, k.open[0].sent)
		}
	}
}

func (k *talk) hangUp() {
	_ = k.socket.Close()
	<-k.served
	if held := k.server.held(); held != 0 {
		k.t.Errorf("the connection has gone, and %d bytes are still counted", held)
	}
}

func forSeeds(t *testing.T, seeds uint64, test func(*talk)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				k := newTalk(t, seed)
				defer k.hangUp()
				test(k)
			})
		})
	}
}

func TestEveryCallGetsItsOwnAnswerWithinTheWindows(t *testing.T) {
	forSeeds(t, 10, func(k *talk) {
		k.play(1000)
		if k.finish(); k.theirs.conn > connWindow || k.theirs.conn < connWindow/2 {
			k.t.Errorf("with no call open, the server's window is %d", k.theirs.conn)
		}
		if held := k.server.held(); held != 0 {
			k.t.Errorf("with no call open, %d bytes are counted", held)
		}
	})
}

// Padding is not part of any message, so nothing else would give its share of the window back.
func TestPaddingIsGivenBack(t *testing.T) {
	forSeeds(t, 6, func(k *talk) {
		k.flush()
		k.begin()
		for x, padded := k.open[0], 0; padded < 3*k.theirs.initial; padded += 256 {
			if k.theirs.initial+x.theirCredit <= 256 {
				k.flush()
			}
			if !k.send(x, 0, make([]byte, 255)) && !x.ended {
				k.t.Fatalf("the window is shut after %d bytes of padding", padded)
			}
		}
		k.finish()
	})
}

func TestDamagedFramesLeaveNothingBehind(t *testing.T) {
	const frameHeaderBytes = 9
	forSeeds(t, 20, func(k *talk) {
		k.play(60)
		said := k.said.Bytes()
		var starts []int
		for at := len(http2.ClientPreface); at < len(said); {
			starts = append(starts, at)
			at += frameHeaderBytes + int(must(http2.ReadFrameHeader(bytes.NewReader(said[at:]))).Length)
		}
		for range 25 {
			damaged := slices.Clone(said)
			for range 1 + k.rand.IntN(3) {
				at := starts[k.rand.IntN(len(starts))] + k.rand.IntN(frameHeaderBytes+prefixBytes)
				damaged[min(at, len(said)-1)] ^= 1 << k.rand.IntN(8)
			}
			other := newTalk(k.t, 0)
			began := time.Now()                // the bubble's clock moves only when every goroutine waits
			_, _ = other.socket.Write(damaged) // the server may hang up part way
			synctest.Wait()
			if other.hangUp(); time.Since(began) >= quietTime {
				k.t.Fatal("the server stopped reading")
			}
		}
		k.finish()
	})
}

func TestOneStreamTooManyIsRefused(t *testing.T) {
	forSeeds(t, 1, func(k *talk) {
		for i := range uint32(testCalls + 1) {
			k.wire.open(2*i+1, "/t/Stall")
		}
		must(k.socket.Write(k.unsent.Bytes()))
		synctest.Wait()
		if how, _ := k.outcome(); how != "reset REFUSED_STREAM" {
			k.t.Error("the call was not refused, but: ", how)
		}
	})
}

func TestOnlyAClientThatIgnoresPingsIsDropped(t *testing.T) {
	forSeeds(t, 3, func(k *talk) {
		k.play(100)
		k.finish() // Calls that were left half sent for so long would be ended as stalled.
		k.answering = true
		for range 20 {
			time.Sleep(quietTime / 2)
			k.flush()
			k.flush()
		}
		k.play(100)
		k.finish()
		k.play(100)
		time.Sleep(3*quietTime + time.Second)
		select {
		case <-k.served:
		default:
			k.t.Error("the connection is still served")
		}
	})
}
