package intake

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func partyAmong(tenants int) *Party {
	return NewParty(&Pool{Tenants: func() int { return tenants }}, slog.New(slog.DiscardHandler))
}

func listen(t *testing.T, limit int) (l *Listener, dial func() net.Conn) {
	return listenAmong(t, limit, 0)
}

func listenAmong(t *testing.T, limit, tenants int) (l *Listener, dial func() net.Conn) {
	inner := must(net.Listen("tcp", "127.0.0.1:0"))
	l = must(Listen(inner, limit, partyAmong(tenants), nil, slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { _ = l.Close() })
	return l, func() net.Conn {
		conn := must(net.Dial("tcp", inner.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
}

func TestBufferingLosesNothingAndIsBounded(t *testing.T) {
	l, dial := listen(t, 1)
	sent := make([]byte, 8<<20)
	must(rand.NewChaCha8([32]byte{}).Read(sent))
	sender := dial()
	go func() {
		_, _ = sender.Write(sent) // a failure shows as missing bytes
		_ = sender.Close()
	}()
	c := must(l.Accept())
	defer c.Close()
	random := rand.New(rand.NewPCG(1, 1))
	var got []byte
	for b, err := make([]byte, 3*slice), error(nil); !errors.Is(err, io.EOF); {
		var n int
		n, err = c.Read(b[:1+random.IntN(len(b))])
		if got = append(got, b[:n]...); err != nil && !errors.Is(err, io.EOF) {
			t.Fatal(err)
		} else if c.unread != nil && c.unread.Len() > slice {
			t.Fatalf("%d bytes are buffered", c.unread.Len())
		}
	}
	if !bytes.Equal(got, sent) || c.unread != nil {
		t.Errorf("read %d of %d bytes, leaving %v", len(got), len(sent), c.unread)
	}
}

func TestReadingGoesOnAfterADeadline(t *testing.T) {
	l, dial := listen(t, 1)
	sender := dial()
	c := must(l.Accept())
	defer c.Close()
	b := make([]byte, 1)
	_ = c.SetReadDeadline(time.Unix(1, 0))
	if _, err := c.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
	_ = c.SetReadDeadline(time.Time{})
	must(sender.Write([]byte("x")))
	if _, err := c.Read(b); err != nil || b[0] != 'x' {
		t.Errorf("got %q, %v", b, err)
	}
}

func closed(c *Conn) bool { return errors.Is(c.SetDeadline(time.Time{}), net.ErrClosed) }

func TestANewConnectionTakesThePlaceOfTheOneIdleLongest(t *testing.T) {
	l, dial := listen(t, 3)
	callers := partyAmong(0)
	accept := func() *Conn {
		dial()
		c := must(l.Accept())
		c.Join(callers)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	began := time.Now()
	working, used, unused := accept(), accept(), accept()
	working.BeginWork()
	used.BeginWork()
	used.EndWork()
	if accept(); closed(working) || closed(used) || !closed(unused) || time.Since(began) < l.evictAfter() {
		t.Errorf("after %v, closed are: working %v, used %v, unused %v", time.Since(began), closed(working), closed(used), closed(unused))
	}
	if accept(); closed(working) || !closed(used) {
		t.Errorf("then closed are: working %v, used %v", closed(working), closed(used))
	}
}

func TestAConnectionWaitsWhileAllOthersAreWorking(t *testing.T) {
	l, dial := listen(t, 1)
	dial()
	first := must(l.Accept())
	defer first.Close()
	first.Join(partyAmong(0))
	first.BeginWork()
	first.idleSince.Add(-int64(time.Hour))
	dial()
	time.AfterFunc(20*lookForRoomEvery, func() { _ = l.Close() })
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) || closed(first) {
		t.Errorf("the new connection got %v, and closed is %v for the first", err, closed(first))
	}
}

func TestTheLastPlacesAreACrowd(t *testing.T) {
	l, dial := listen(t, 16)
	for open := 1; open <= 16; open++ {
		dial()
		c := must(l.Accept())
		defer c.Close()
		if c.Crowded() != (open > 14) {
			t.Errorf("with %d open, Crowded is %v", open, c.Crowded())
		}
	}
}

func TestOfManyPlacesOnlyTheLast256AreACrowd(t *testing.T) {
	const places = 8192
	l, _ := listen(t, places)
	for open := 1; open <= places; open++ {
		l.open[new(Conn)] = nil
		if l.crowded() != (places-open < 256) {
			t.Fatalf("with %d open, crowded is %v", open, l.crowded())
		}
	}
}

// A flood can fill all places at once, and a health check then waits until the first of them may be closed.
func TestHoweverManyThePlacesAStrangerMakesWayAfterASecond(t *testing.T) {
	const places = 8192
	l, _ := listen(t, places)
	for range places {
		c := new(Conn)
		c.party.Store(l.strangers)
		l.enrol(c)
	}
	if early, late := l.leastNeeded(time.Second-1), l.leastNeeded(time.Second); early != nil || late == nil {
		t.Errorf("one makes way within the second: %v, and after it: %v", early != nil, late != nil)
	}
}

func TestNewConnectionsDoNotQueueBehindCalls(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callers, newcomers = 500, 40
	l, dial := listen(t, 1+newcomers)
	for range 1 + newcomers {
		dial()
	}
	busy := must(l.Accept())
	defer busy.Close()
	var turns atomic.Int64
	var group sync.WaitGroup
	var done atomic.Bool
	for range callers {
		group.Go(func() {
			for ; !done.Load(); turns.Add(1) {
				busy.AwaitTurn()
			}
		})
	}
	for turns.Load() < callers {
		runtime.Gosched()
	}
	var passed []int64
	for range newcomers {
		before := turns.Load()
		defer must(l.Accept()).Close()
		passed = append(passed, turns.Load()-before)
	}
	done.Store(true)
	group.Wait()
	// Calls go on while the system holds a thread up in accept, so a few connections may wait for any number.
	if slices.Sort(passed); passed[newcomers*3/4] > callers/4 {
		t.Errorf("so many calls had their turns before each connection: %v", passed)
	}
}

func TestRefusalsAreLoggedAtOnceAndThenCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines strings.Builder
		log := SparseLog{Log: slog.New(slog.NewTextHandler(&lines, nil))}
		for range 1000 {
			log.Warn("no")
		}
		time.Sleep(logEvery + 1)
		log.Warn("no")
		if got := regexp.MustCompile(`times=\d+`).FindAllString(lines.String(), -1); !slices.Equal(got, []string{"times=1", "times=1000"}) {
			t.Errorf("got %s", &lines)
		}
	})
}
