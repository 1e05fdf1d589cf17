package server

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

const (
	maxStreams = 256
	// streamWindow is how far one stream is read ahead of its responses, counted as maxLoad
	// is. Responses go in order, so refusing more would free nothing: the sender is made to wait.
	streamWindow = 4096
)

// pipeline is one stream's batches between being read and being answered.
type pipeline struct {
	window  *semaphore.Weighted
	flights chan *flight
	ended   error // why reading ended; set before flights is closed
}

// batchStream is what gRPC's and Connect's streams have in common.
type batchStream interface {
	Context() context.Context
	Send(*v1.BatchResponse) error

	// board waits for the next batch, and returns it ready to launch.
	board() (*flight, error)
}

type grpcStream struct {
	v1.AdmissionService_BatchStreamServer
	decoder batchDecoder
}

func (s *grpcStream) board() (*flight, error) {
	if err := s.RecvMsg(&s.decoder); err != nil {
		return nil, err
	}
	return s.decoder.flight, checkBatchSize(s.decoder.operations)
}

func (a *admission) BatchStream(stream v1.AdmissionService_BatchStreamServer) error {
	excess := func() bool { return batchesExcessive(stream.Context()) }
	return a.serveStream(&grpcStream{stream, batchDecoder{to: a, excess: excess}})
}

func (a *admission) serveStream(stream batchStream) error {
	defer a.streams.Add(-1)
	if a.streams.Add(1) > maxStreams {
		return status.Errorf(codes.ResourceExhausted, "the edge has its limit of %d streams open", maxStreams)
	}
	p := &pipeline{window: semaphore.NewWeighted(streamWindow), flights: make(chan *flight, streamWindow/callLoad+1)}
	go func() {
		defer close(p.flights)
		p.ended = a.read(stream, p)
	}()
	for {
		f, err := p.next(a.stopping)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		load := int64(len(f.ops) + callLoad)
		if err := respond(stream, f); err != nil {
			return err
		}
		p.window.Release(load)
	}
}

func respond(stream batchStream, f *flight) error {
	r := batchResponses.Get().(*batchResponse)
	defer batchResponses.Put(r) // Send has encoded it by the time that it returns
	response, err := r.land(stream.Context(), f)
	if err != nil {
		return err
	}
	return stream.Send(response)
}

// read ends with the stream's context, at the latest, which ends when serveStream returns.
func (a *admission) read(stream batchStream, p *pipeline) error {
	for {
		f, err := stream.board()
		if err != nil {
			return err
		}
		select {
		case <-a.stopping:
			return errStopping
		default:
		}
		if err := p.window.Acquire(stream.Context(), int64(len(f.ops)+callLoad)); err != nil {
			return status.FromContextError(err).Err()
		}
		p.flights <- f // the window leaves room
		f.launch()
	}
}

// next returns the oldest batch. A stopping edge first answers those that it has taken.
func (p *pipeline) next(stopping <-chan struct{}) (*flight, error) {
	select {
	case f, open := <-p.flights:
		if !open {
			return nil, p.ended
		}
		return f, nil
	case <-stopping:
		if len(p.flights) > 0 {
			return <-p.flights, nil
		}
		return nil, errStopping
	}
}
