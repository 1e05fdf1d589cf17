package server

import (
	"context"
	"errors"
	"time"

	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/serve/access"
	"headroom/internal/serve/rpc"
)

// The guard judges a call by its headers. The rest of its request may come much later, and its answer may be held for ever.
// So each caller's right to call is a context, and every call that has a goroutine ends with it.

// revocationPoll is how often the guard looks for a new plan, and how long a stream then has to end by itself.
const revocationPoll = 400 * time.Millisecond

var errRevokedMidway = reason.Unavailable.New("the token was revoked while the call was under way, and the call may have taken effect")

// right ends with the error that its caller gets from then on.
type right struct {
	context.Context
	revoke context.CancelCauseFunc
}

func newRight() right {
	ctx, revoke := context.WithCancelCause(context.Background())
	return right{ctx, revoke}
}

// watchRevocations ends the rights that the plan has ended, even while nobody calls.
func (g *guard) watchRevocations(ctx context.Context) {
	for tick := time.Tick(revocationPoll); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			g.currentKeyring()
		}
	}
}

// confirm refuses a call that has been let in, if its token has been revoked since, or it has come to need one.
func (g *guard) confirm(ctx context.Context) error {
	g.currentKeyring()
	if right := callerOf(ctx).right; right.Err() != nil {
		return context.Cause(right)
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

// untilRevoked ends a call's context with its caller's right, and with the error that the call is to give as the cause.
// A stream that then still waits for its client is cut off. The call must call ended when it is over.
func (g *guard) untilRevoked(call context.Context, path string) (_ context.Context, ended func()) {
	who, rule := callerOf(call), access.Declared(path)
	if rule.Role == plan.RoleNone && !g.hasToken(who) {
		return call, func() {}
	}
	ctx, cancel := context.WithCancelCause(call)
	over := make(chan struct{})
	stop := context.AfterFunc(who.right, func() {
		err := context.Cause(who.right)
		if rule.Shape == access.Unary && rule.Role != plan.RoleRead && rule.Role != plan.RoleNone {
			err = errRevokedMidway
		}
		if cancel(err); rule.Shape == access.Unary {
			return
		}
		select {
		case <-over:
		case <-time.After(revocationPoll):
			rpc.CutOff(call, err)
		}
	})
	return ctx, func() {
		stop()
		close(over)
		cancel(nil)
	}
}

// wasRevoked reports whether that is why a call's context has ended.
func wasRevoked(ctx context.Context) bool {
	cause := context.Cause(ctx)
	return errors.Is(cause, errWrongToken) || errors.Is(cause, errNoToken) || errors.Is(cause, errRevokedMidway)
}
