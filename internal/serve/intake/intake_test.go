package intake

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
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen(t *testing.T, limit int) (l *Listener, dial func() net.Conn) {
	inner := must(net.Listen("tcp", "127.0.0.1:0"))
	l = must(Listen(inner, limit))
	t.Cleanup(func() { _ = l.Close() })
	return l, func() net.Conn {
		conn := must(net.Dial("tcp", inner.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
}

func TestReadingAheadLosesNothingAndIsBounded(t *testing.T) {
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
		if got = append(got, b[:n]...); err != nil && !errors.Is(err, io.EOF) || c.backlog.Load() > maxBacklog+6*slice {
			t.Fatalf("a backlog of %d: %v", c.backlog.Load(), err)
		}
	}
	if !bytes.Equal(got, sent) || c.backlog.Load() != 0 {
		t.Errorf("read %d of %d bytes, leaving a backlog of %d", len(got), len(sent), c.backlog.Load())
	}
	if _ = c.Close(); l.crowd.size.Load() != 0 {
		t.Errorf("%d connections are still behind", l.crowd.size.Load())
	}
}

// net/http interrupts a read this way after every request.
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

func TestConnectionsPastTheLimitWait(t *testing.T) {
	l, dial := listen(t, 1)
	dial()
	dial()
	first := must(l.Accept())
	_, _ = first.Close(), first.Close() // which frees one place, not two
	defer must(l.Accept()).Close()
	dial()
	go l.Close() //nolint:errcheck // Accept shows it
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a connection past the limit got %v", err)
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

// scene plays backlogs to a crowd, one look a millisecond.
type scene struct {
	crowd crowd
	conns [8]excess
	now   time.Time
}

// hold marks with an x each connection that was ever judged excessive.
func (s *scene) hold(d time.Duration, kind Kind, backlogs []int) string {
	marks := bytes.Repeat([]byte("-"), len(backlogs))
	for i := range s.conns {
		if s.crowd.leave(&s.conns[i]); i < len(backlogs) && backlogs[i] > minBacklog {
			s.crowd.join(&s.conns[i])
		}
	}
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(time.Millisecond) {
		for i, backlog := range backlogs {
			if s.crowd.judge(&s.conns[i], backlog, kind, s.now) {
				marks[i] = 'x'
			}
		}
	}
	return string(marks)
}

func TestWhoIsExcessive(t *testing.T) {
	const deep, short = maxBacklog + 1, shortBacklog
	s := &scene{now: time.Unix(1e9, 0)}
	for _, step := range []struct {
		name     string
		length   time.Duration
		kind     Kind
		backlogs []int
		want     string
	}{
		{"a burst", patience, Single, []int{deep, deep}, "--"},
		{"its end", time.Millisecond, Single, []int{0, 0}, "--"},
		{"another", patience, Single, []int{deep, deep}, "--"},
		{"a backlog that lasts, but is not deep", time.Second, Single, []int{maxBacklog, maxBacklog}, "--"},
		{"a flood, beside a modest client", time.Millisecond, Single, []int{deep, deep, minBacklog}, "xx-"},
		{"now a share is enforced", time.Second, Single, []int{short, short / 2}, "x-"},
		{"but not on a newcomer's burst", patience, Single, []int{deep, 0, deep}, "x--"},
		{"nor on batches", patience / 2, Batch, []int{deep, deep}, "--"},
		{"calm", 3 * patience, Single, []int{0, 0}, "--"},
		{"lenient again", time.Second, Single, []int{maxBacklog}, "-"},
		{"too few to be a crowd", time.Second, Batch, []int{deep, deep, deep, deep, minBacklog}, "-----"},
		{"shares shrink in a crowd", time.Second, Batch, []int{short, short, short, short, short, minBacklog}, "xxxxx-"},
		{"the crowd has gone", patience, Batch, []int{deep}, "x"},
		{"so the strictness ends", time.Second, Batch, []int{deep}, "-"},
	} {
		if got := s.hold(step.length, step.kind, step.backlogs); got != step.want {
			t.Errorf("%s: got %s, want %s", step.name, got, step.want)
		}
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
	for l.calls.length.Load() < callers-1 {
		runtime.Gosched()
	}
	before := turns.Load()
	for range newcomers {
		defer must(l.Accept()).Close()
	}
	passed := turns.Load() - before
	done.Store(true)
	if group.Wait(); passed > callers*newcomers/4 {
		t.Errorf("%d calls had their turns before %d connections", passed, newcomers)
	}
}
