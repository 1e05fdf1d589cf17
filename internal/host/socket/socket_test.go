package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pair(t *testing.T) (*Conn, *net.TCPConn) {
	l := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer l.Close()
	near, far := must(Wrap(must(net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))))), must(l.AcceptTCP())
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestMoreThanTheKernelHoldsGoesBothWays(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() { _, _ = io.CopyN(far, far, int64(len(sent))); _ = far.Close() }()
	go func() { _, _ = near.Write(sent) }()
	if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d of %d bytes came back, with error %v", len(got), len(sent), err)
	}
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	near, far := pair(t)
	b := make([]byte, 1)
	_ = near.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := near.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past a deadline: %v", err)
	}
	_, _, _ = near.SetReadDeadline(time.Time{}), far.SetLinger(0), far.Close()
	if _, err := near.Read(b); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("after a reset: %v", err)
	}
	if _, err := near.Write(b); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("writing after a reset: %v", err)
	}
	_ = near.Close()
	if _, err := near.Read(b); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestACrowdLetsAConnectionBeHeard(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd, each = 1000, 4
	near, far := pair(t)
	writer := must(Wrap(far)) // Its writes keep the processor, so the crowd cannot pass one that the system holds up.
	slicer := must(NewSlicer(nil, each))
	defer slicer.Close()
	var served atomic.Int32
	var all sync.WaitGroup
	for range crowd {
		all.Go(func() {
			if slicer.Wait(); served.Add(1) == crowd/10 {
				_, _ = writer.Write([]byte{1})
			}
			for spin := time.Now(); time.Since(spin) < 5*time.Microsecond; {
				continue
			}
		})
	}
	must(near.Read(make([]byte, 1)))
	heardAfter := served.Load()
	if all.Wait(); heardAfter == crowd {
		t.Fatal("the connection was heard only after the whole crowd")
	}
}
