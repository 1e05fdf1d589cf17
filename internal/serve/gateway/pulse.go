package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"headroom/api/reason"
	"headroom/internal/serve/intake"
)

const beatEvery = time.Second

var errWasFrozen = reason.Unavailable.New("the gateway has been frozen, so the call may be too old to pass on; send it again")

// pulse notices that the process has been frozen. Callers have given up on what waits in its sockets by then, and
// a Reserve among that would be admitted if its Release, through another gateway, has been forgotten.
// There is no telling how long all that takes to read, so every connection from then is dropped.
type pulse struct {
	last atomic.Pointer[beat]
}

type beat struct {
	at     time.Time
	thawed bool // A freeze has ended, and a connection from then may have yet to be dropped.
}

func (p *pulse) start(ctx context.Context, callers *intake.Listener) {
	p.last.Store(&beat{at: time.Now()})
	go func() {
		for ctx.Err() == nil {
			time.Sleep(beatEvery)
			last, now := p.last.Load(), time.Now()
			thawed := now.Sub(last.at) > patience
			if thawed || last.thawed { // The second time catches one that was being accepted at the first.
				thawed = callers.DropAll() != nil || thawed
			}
			p.last.Store(&beat{now, thawed})
		}
	}()
}

// check comes just before anything is sent for a caller. That is nil if the call changes nothing.
func (p *pulse) check(caller *intake.Conn) error {
	if b := p.last.Load(); b.thawed || time.Since(b.at) > patience {
		return errWasFrozen
	}
	if caller != nil && caller.Dropped() {
		_ = caller.Close() // It is still open only if it was waiting for a place.
		return errWasFrozen
	}
	return nil
}
