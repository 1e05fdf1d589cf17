package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const beatEvery = time.Second

var errWasFrozen = status.Error(codes.Unavailable, "the gateway has been frozen, so the call may be too old to pass on; send it again")

// pulse notices that the process has been frozen. Callers have given up on what waits in its sockets by then, and
// a Reserve among that would be admitted if its Release, through another gateway, has been forgotten.
type pulse struct {
	last atomic.Pointer[beat]
}

type beat struct {
	at     time.Time
	thawed bool // It ended a freeze, so what gathered meanwhile is read before the next.
}

func (p *pulse) start() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	p.last.Store(&beat{at: time.Now()})
	go func() {
		for ctx.Err() == nil {
			time.Sleep(beatEvery)
			p.last.Store(&beat{time.Now(), time.Since(p.last.Load().at) > patience})
		}
	}()
	return stop
}

// check comes just before anything is sent.
func (p *pulse) check() error {
	if b := p.last.Load(); b.thawed || time.Since(b.at) > patience {
		return errWasFrozen
	}
	return nil
}
