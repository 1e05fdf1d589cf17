package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// streamRoom is below the number of unanswered operations at which client.Stream blocks.
const streamRoom = 16000

// streamConn uses the batch stream. Operations that would have to wait, for a new stream or for
// room in this one, go to a backlog, so that one edge never holds up the load on the others.
type streamConn struct {
	ctx    context.Context
	client *client.Client

	mu       sync.Mutex
	current  *watchedStream
	backlog  []queued
	draining bool
}

type queued struct {
	op   *v1.Operation
	done callback
}

func (c *streamConn) submit(op *v1.Operation, done callback) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.current; !c.draining && s != nil && s.unanswered() < streamRoom && s.submit(op, done) {
		return
	}
	c.backlog = append(c.backlog, queued{op, done})
	if !c.draining {
		c.draining = true
		go c.drain(c.current)
	}
}

// drain sends the backlog. For each lot it tries once to replace a broken stream.
func (c *streamConn) drain(s *watchedStream) {
	for {
		c.mu.Lock()
		lot := c.backlog
		c.current, c.backlog, c.draining = s, nil, len(lot) > 0
		c.mu.Unlock()
		if len(lot) == 0 {
			return
		}
		tried := false
		for _, q := range lot {
			sent := s != nil && s.submit(q.op, q.done)
			if !sent && !tried {
				s, tried = openWatched(c.ctx, c.client), true
				sent = s != nil && s.submit(q.op, q.done)
			}
			if !sent {
				q.done(nil)
			}
		}
	}
}

// watchedStream is a stream that breaks when its edge has gone silent.
type watchedStream struct {
	stream         *client.Stream
	cancel         context.CancelFunc
	sent, answered atomic.Int64
}

func openWatched(ctx context.Context, c *client.Client) *watchedStream {
	ctx, cancel := context.WithCancel(ctx)
	stream, err := c.Stream(ctx)
	if err != nil {
		cancel()
		return nil
	}
	s := &watchedStream{stream: stream, cancel: cancel}
	go s.watch(ctx)
	return s
}

func (s *watchedStream) unanswered() int64 { return s.sent.Load() - s.answered.Load() }

func (s *watchedStream) submit(op *v1.Operation, done callback) bool {
	s.sent.Add(1)
	err := s.stream.Submit(op, func(r *v1.Result, _ error) {
		s.answered.Add(1)
		done(r)
	})
	if err != nil {
		s.cancel()
	}
	return err == nil
}

func (s *watchedStream) watch(ctx context.Context) {
	defer s.cancel()
	for {
		waiting, answered := s.unanswered() > 0, s.answered.Load()
		if !sleep(ctx, giveUp) || waiting && s.answered.Load() == answered {
			return
		}
	}
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
