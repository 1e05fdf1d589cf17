package intake

import (
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// A pipe stands for the disk: each connection adds to the load, which is gone once the pipe has been read.
func TestConnectionsThatWakeTogetherLetAnswersLeave(t *testing.T) {
	const connections, room = 200, 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	l, err := Listen(inner, connections, partyAmong(0), nil, slog.New(slog.DiscardHandler))
	check(err)
	defer l.Close()
	synced, written, err := os.Pipe()
	check(err)
	defer synced.Close()
	defer written.Close()
	var load, refused atomic.Int32
	l.strangers.Busy = func() bool { return load.Load() >= room }
	go func() {
		for b := make([]byte, connections); ; load.Store(0) {
			if _, err := synced.Read(b); err != nil {
				return
			}
		}
	}()

	var (
		clients []net.Conn
		readers sync.WaitGroup
	)
	for range connections {
		client, err := net.Dial("tcp", inner.Addr().String())
		check(err)
		defer client.Close()
		c, err := l.Accept()
		check(err)
		clients = append(clients, client)
		readers.Go(func() {
			defer c.Close()
			b := make([]byte, 1)
			_, _ = c.Read(b)
			if load.Add(1) > connections/4 {
				refused.Add(1)
			}
			_, _ = written.Write(b)
		})
	}
	for _, client := range clients {
		_, err := client.Write([]byte{0})
		check(err)
	}
	if readers.Wait(); refused.Load() > 0 {
		t.Errorf("%d of %d connections found the load far past its limit", refused.Load(), connections)
	}
}
