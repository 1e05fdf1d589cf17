package server

import (
	"context"
	"fmt"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/serve/intake"
)

// caller is whoever has a token. Each has a log of its own, so that one's refusals cannot hide another's.
type caller struct {
	plan.Token
	party    *party
	right    right
	refusals intake.SparseLog
}

type callerKey struct{}

// calls returns the context for one of the caller's calls.
func (c *caller) calls(ctx context.Context) context.Context {
	return intake.WithValue(ctx, callerKey{}, c)
}

// callerOf returns who makes a call that the guard has let in.
func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// nameTenant puts into a request the tenant that its message names. Without a name it is open to all, until it is confined.
func nameTenant(r *call.Request, name string, given bool) {
	r.Tenant, r.AllTenants = unit.TenantNamed(name), !given
}

// confine holds a request to what the caller may see. It returns the refusal of one that names another's tenant, and otherwise nil.
func (c *caller) confine(r *call.Request) *call.Answer {
	r.Caller = c.Name
	switch named := r.Tenant; {
	case r.AllTenants:
		r.Tenant, r.AllTenants = c.Tenant, c.SeesAll() && isListing(r.Op)
	case named != c.Tenant && !c.SeesAll():
		r.Tenant = c.Tenant // The refusal is noted against the caller's own tenant.
		return &call.Answer{Outcome: call.Denied, Cause: fmt.Sprintf(
			"the caller belongs to the tenant %q, and only a token with the role read, operate or admin may name %.64q", c.Tenant.Name(), named.Name())}
	}
	return nil
}

func isListing(op call.Op) bool { return op == call.List || op == call.ListEvents }
