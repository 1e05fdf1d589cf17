package intake

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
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
		if got = append(got, b[:n]...); err != nil && !errors.Is(err, io.EOF) || c.Backlog() > maxBacklog+6*slice {
			t.Fatalf("a backlog of %d: %v", c.Backlog(), err)
		}
	}
	if !bytes.Equal(got, sent) || c.Backlog() != 0 {
		t.Errorf("read %d of %d bytes, leaving a backlog of %d", len(got), len(sent), c.Backlog())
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

// scene plays backlogs to a crowd, one look a millisecond.
type scene struct {
	crowd crowd
	conns [8]excess
	now   time.Time
}

// hold returns the highest pressure that each connection met.
func (s *scene) hold(d time.Duration, backlogs ...int) (worst [3]Pressure) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(time.Millisecond) {
		for i, backlog := range backlogs {
			p := s.crowd.judge(&s.conns[i], backlog, s.now)
			worst[min(i, 2)] = max(worst[min(i, 2)], p)
		}
	}
	return worst
}

func TestPressure(t *testing.T) {
	const deep = maxBacklog + 1
	s := &scene{now: time.Unix(1e9, 0)}
	for _, step := range []struct {
		name     string
		length   time.Duration
		backlogs []int
		want     [3]Pressure
	}{
		{"a backlog that is long but not deep", time.Second, []int{maxBacklog, maxBacklog}, [3]Pressure{}},
		{"a burst", patience, []int{deep, deep}, [3]Pressure{}},
		{"its end", time.Millisecond, []int{0, 0}, [3]Pressure{}},
		{"another", patience, []int{deep, deep}, [3]Pressure{}},
		{"a flood, beside a modest client", time.Millisecond, []int{deep, deep, minBacklog}, [3]Pressure{Crowding, Crowding}},
		{"now a share is enforced", time.Second, []int{shortBacklog, shortBacklog / 2}, [3]Pressure{Crowding}},
		{"calm", 3 * patience, []int{0, 0}, [3]Pressure{}},
		{"lenient again", time.Second, []int{maxBacklog}, [3]Pressure{}},
		{"a flood from one", time.Second, []int{deep, minBacklog}, [3]Pressure{Alone}},
		{"shares shrink in a crowd", time.Second, []int{shortBacklog, shortBacklog, shortBacklog, shortBacklog, shortBacklog}, [3]Pressure{Crowding, Crowding, Crowding}},
	} {
		if got := s.hold(step.length, step.backlogs...); got != step.want {
			t.Errorf("%s: got %v, want %v", step.name, got, step.want)
		}
	}
}
