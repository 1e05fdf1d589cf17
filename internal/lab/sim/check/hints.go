package check

import (
	"reflect"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/view"
)

// BadHint is a hint that was not answered at once, changed what the edge holds, or outlived its time or its Reserve.
const BadHint Name = "bad-hint"

// CheckHint takes an edge's views from just before and just after a hint, and the answer that came in between, or nil.
func (c *Checker) CheckHint(before, after *view.Edge, a *call.Answer) {
	switch {
	case a == nil:
		c.Fail(BadHint, "n%d did not answer a hint at once", after.Node)
	case !slices.Contains([]call.Outcome{call.OK, call.Invalid, call.Denied, call.Unavailable, call.Overloaded, call.NotLeader}, a.Outcome):
		c.Fail(BadHint, "n%d answers a hint with %+v", after.Node, *a)
	case before.Live != after.Live || before.Rejects != after.Rejects || !reflect.DeepEqual(before.Accounts, after.Accounts):
		c.Fail(BadHint, "a hint changed n%d from %+v to %+v", after.Node, *before, *after)
	}
}
