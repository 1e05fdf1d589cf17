package server

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	v1 "headroom/api/headroomv1"
)

const (
	// planPatience is long enough after a start for any peer that is in reach to have named its plan.
	planPatience = 2 * time.Second
	planPoll     = 10 * time.Millisecond
)

// planNews says whether the node has heard, since it started, that its plan is the current one. Before that its disk may
// be empty or old, and so lack any token that was added since, and have any that was revoked.
type planNews struct {
	backend  Backend
	patience time.Time // Until then, a peer may be about to speak.
	known    atomic.Bool
	complete atomic.Bool
}

// look also reports whether a peer has named a later plan.
func (n *planNews) look() (heard, behind bool) {
	if !n.known.Load() {
		n.backend.Do(func(c Core) {
			v := c.Edge()
			behind = v.PlanBehind
			n.known.CompareAndSwap(false, !v.PlanUnsure)
		})
	}
	return n.known.Load(), behind
}

func (n *planNews) heard() bool {
	heard, _ := n.look()
	return heard
}

// mayLackTokens reports whether a token that the plan lacks may have been added while the node was down. After a
// mere crash the node goes on at once, so this can outlast heard, but only for as long as a peer may be about to speak.
func (n *planNews) mayLackTokens() bool {
	if !n.complete.Load() {
		n.backend.Do(func(c Core) {
			v := c.Edge()
			n.complete.CompareAndSwap(false, !v.PlanUnsure && (!v.PlanUnheard || time.Now().After(n.patience)))
		})
	}
	return !n.complete.Load()
}

// believes reports whether the plan's tokens count for a call. A node that nobody can tell is mended only through
// operators' calls, so it takes those, as a node that is cut off does. See journal/bug-old-disk-takes-revoked-token.md.
func (n *planNews) believes(path string) bool {
	heard, behind := n.look()
	return heard || !behind && !isForCallers(path) && time.Now().After(n.patience)
}

// await holds an operator's call back while a start is young, since most commands would not repeat it.
func (n *planNews) await(ctx context.Context, path string) {
	for !n.known.Load() && !isForCallers(path) && time.Now().Before(n.patience) && ctx.Err() == nil && !n.heard() {
		time.Sleep(planPoll)
	}
}

func isForCallers(path string) bool {
	return strings.HasPrefix(path, "/"+v1.AdmissionService_ServiceDesc.ServiceName+"/")
}
