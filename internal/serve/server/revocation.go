package server

import (
	"context"
	"time"

	"headroom/internal/host/pki"
	"headroom/internal/serve/rpc"
)

// The guard judges a call by its headers. The rest of its request may come much later, and a stream may last for ever.

// revocationPoll is how often a stream looks at its token, and how long it then has to end by itself.
const revocationPoll = 400 * time.Millisecond

// confirm refuses a call that has been let in, if its token has been revoked since, or it has come to need one.
func (g *guard) confirm(ctx context.Context) error {
	was := callerOf(ctx)
	if was == g.local && g.plan().EverHadTenants() {
		return errNoToken
	} else if !g.hasToken(was) || was == &g.rescuer {
		return nil
	}
	if now := g.currentKeyring().callers[pki.Digest(was.Digest)]; now == nil || now.Tenant != was.Tenant || now.Role != was.Role {
		return errWrongToken
	}
	return nil
}

// confirming is confirm for a quick method, whose request is whole by then.
func (g *guard) confirming(serve rpc.Quick) rpc.Quick {
	return func(c *rpc.Call, request []byte) {
		if err := g.confirm(c.Context()); err != nil {
			c.Fail(err)
			return
		}
		serve(c, request)
	}
}

// untilRevoked ends a stream's context with errWrongToken when its token is revoked. If the stream then still waits
// for its client, it is cut off. The stream calls ended when it is over.
func (g *guard) untilRevoked(stream context.Context) (_ context.Context, ended func()) {
	ctx, cancel := context.WithCancelCause(stream)
	open, end := context.WithCancel(stream)
	go func() {
		defer cancel(nil)
		for tick := time.Tick(revocationPoll); ; {
			select {
			case <-open.Done():
				return
			case <-tick:
			}
			switch err := g.confirm(stream); {
			case err == nil:
			case ctx.Err() == nil:
				cancel(err)
			default:
				rpc.CutOff(stream, err)
			}
		}
	}()
	return ctx, end
}
