package server

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/operator"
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

// planState is zero once the node has heard that its plan is current.
type planState struct {
	unsure  bool
	behind  bool   // A peer has named a later plan.
	problem string // This keeps the edge from admitting, if anything does.
}

func (n *planNews) look() (s planState) {
	if !n.known.Load() {
		n.backend.Do(func(c Core) {
			if v := c.Edge(); v.PlanUnsure {
				s = planState{true, v.PlanBehind, operator.WhyItAdmitsNothing(c.Plan(), &v)}
			} else {
				n.known.Store(true)
			}
		})
	}
	return s
}

// mayLackTokens reports whether a token that the plan lacks may have been added while the node was down. After a
// mere crash the node goes on at once, so this can outlast being unsure, but only for as long as a peer may be about to speak.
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
// operators' calls, so it takes those, as a node that is cut off does. See journal/bugs/old-disk-takes-revoked-token.md.
func (n *planNews) believes(s planState, path string) bool {
	return !s.unsure || s.yieldsInTime(path) && time.Now().After(n.patience)
}

// yieldsInTime reports whether a call's token counts once the patience is over, even if no peer has spoken.
func (s planState) yieldsInTime(path string) bool { return !s.behind && !isForCallers(path) }

// await holds an operator's call back while a start is young, since most commands would not repeat it.
func (n *planNews) await(ctx context.Context, path string) {
	for !n.known.Load() && !isForCallers(path) && time.Now().Before(n.patience) && ctx.Err() == nil && n.look().unsure {
		time.Sleep(planPoll)
	}
}

func isForCallers(path string) bool {
	return strings.HasPrefix(path, "/"+v1.AdmissionService_ServiceDesc.ServiceName+"/")
}
