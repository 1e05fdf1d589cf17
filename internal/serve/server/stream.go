package server

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
)

const (
	maxStreams = 256
	// streamWindow is how far one stream is read ahead of its responses, counted as maxLoad
	// is. Responses go in order, so refusing more would free nothing: the sender is made to wait.
	streamWindow = 4096
	// gatherBytes of batches that are already there travel as one convoy. A sender that never waits
	// makes batches of one or two operations, and each convoy costs as much as several of those.
	gatherBytes = 8 << 10
)

// pipeline is one stream's batches between being read and being answered.
type pipeline struct {
	window  *semaphore.Weighted
	convoys chan *convoy
	ended   error // why reading ended; set before convoys is closed
}

func weight(c *convoy) int64 { return int64(min(len(c.ops)+callLoad, streamWindow)) }

// batchStream is what gRPC's and Connect's streams have in common.
type batchStream interface {
	Context() context.Context
	// board waits for the next batches. With an error it may return those that came before it.
	board() (*boarding, error)
	respond(*convoy) error
}

type grpcStream struct {
	*rpc.Stream
	to *admission
}

func (s grpcStream) board() (b *boarding, err error) {
	err = s.Receive(gatherBytes, func(message []byte) error {
		if b == nil {
			b = s.to.board(excessive(s.Context(), intake.Batch))
		}
		return b.decode(message)
	})
	if b != nil && b.skipped > 0 {
		intake.FromContext(s.Context()).Skipped(b.skipped)
	}
	return b, err
}

func (s grpcStream) respond(c *convoy) error {
	return s.Send(len(c.batches), func(i int) any { return &c.batches[i] })
}

func (a *admission) serveStream(stream batchStream) error {
	defer a.streams.Add(-1)
	if a.streams.Add(1) > maxStreams {
		return status.Errorf(codes.ResourceExhausted, "the edge has its limit of %d streams open", maxStreams)
	}
	p := &pipeline{window: semaphore.NewWeighted(streamWindow), convoys: make(chan *convoy, streamWindow/callLoad+1)}
	go func() {
		defer close(p.convoys)
		for p.ended == nil {
			p.ended = a.read(stream, p)
		}
	}()
	for {
		c, err := p.next(a.stopping)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := c.wait(stream.Context()); err != nil {
			return err
		}
		if err := stream.respond(c); err != nil {
			return err
		}
		p.window.Release(weight(c))
		c.recycle()
	}
}

// read launches one convoy. It ends with the stream's context, at the latest, which ends when
// serveStream returns.
func (a *admission) read(stream batchStream, p *pipeline) error {
	b, err := stream.board()
	if b == nil || len(b.convoy.batches) == 0 {
		return err
	}
	select {
	case <-a.stopping:
		return errStopping
	default:
	}
	if err := p.window.Acquire(stream.Context(), weight(b.convoy)); err != nil {
		return status.FromContextError(err).Err()
	}
	p.convoys <- b.convoy // the window leaves room
	b.launch()
	return err
}

// next returns the oldest convoy. A stopping edge first answers those that it has taken.
func (p *pipeline) next(stopping <-chan struct{}) (*convoy, error) {
	select {
	case c, open := <-p.convoys:
		if !open {
			return nil, p.ended
		}
		return c, nil
	case <-stopping:
		if len(p.convoys) > 0 {
			return <-p.convoys, nil
		}
		return nil, errStopping
	}
}
