package rig

import (
	"slices"
	"strings"
	"time"
	"unsafe"

	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// This file stands where the API does, between the simulated clients and a node. The clients and the checker know each
// reservation by one name, which for a listed tenant is TENANT/ID, and their listings show every tenant.

// NameIn returns the name of a tenant's id or group among those of all tenants.
func NameIn(t unit.Tenant, own string) string {
	if t == unit.DefaultTenant || own == "" {
		return own
	}
	return string(t) + "/" + own
}

// forNode gives a request the tenant that its id names.
func forNode(r call.Request) call.Request {
	if tenant, id, named := strings.Cut(r.ID, "/"); named {
		r.Tenant, r.ID = unit.Tenant(tenant), id
	}
	r.AllTenants = true
	return r
}

// Undated is the Made of a Reserve whose caller gives no date.
const Undated unit.Time = -1

// dated takes a Reserve that says nothing of its date for a new call, by a client that knows the node's clock.
func dated(m *world.Machine, r call.Request) call.Request {
	switch {
	case r.Made == Undated:
		r.Made = 0
	case r.Made == 0 && r.Op == call.Reserve:
		r.Made = NodeOn(m).Edge().Clock.Now
	}
	return r
}

// forChecker names a request's groups, so that the checker lets no two tenants share a stream.
func forChecker(r call.Request) call.Request {
	tenant := forNode(r).Tenant
	r.Group, r.Options = NameIn(tenant, r.Group), slices.Clone(r.Options)
	for i := range r.Options {
		r.Options[i].Group = NameIn(tenant, r.Options[i].Group)
	}
	return r
}

// named returns an answer whose ids and groups have their names.
func named(a call.Answer) *call.Answer {
	name := func(r *call.Reservation) {
		r.ID, r.Group, r.Owner = NameIn(r.Tenant, strings.Clone(r.ID)), NameIn(r.Tenant, r.Group), strings.Clone(r.Owner)
	}
	if a.Standing != nil {
		a.Standing = new(*a.Standing)
		name(a.Standing)
	}
	if name(&a.Reservation); a.Page != nil {
		for i := range a.Page.Reservations {
			name(&a.Page.Reservations[i])
		}
		for i := range a.Page.Events {
			name(&a.Page.Events[i].Reservation)
		}
		for i := range a.Page.Parts {
			name(&a.Page.Parts[i].Reservation)
		}
	}
	return &a
}

// asked is a request that a node has yet to answer.
type asked struct {
	check func(*call.Answer)
	then  func(*call.Answer) // It may be nil.
	lent  [][]byte           // The request's ids and owners lie in these, which are overwritten at its answer as the API's are.
}

func (by *asked) lend(r *call.Request) {
	for _, text := range []*string{&r.ID, &r.Owner} {
		bytes := []byte(*text)
		*text, by.lent = unsafe.String(unsafe.SliceData(bytes), len(bytes)), append(by.lent, bytes) //nolint:gosec // That is the test.
	}
	r.Parts = slices.Clone(r.Parts)
	for i := range r.Parts {
		by.lend(&r.Parts[i])
	}
}

func (c *Cluster) submit(m *world.Machine, r call.Request, then func(*call.Answer)) {
	var t call.Ticket
	c.look(m, func(n *node.Node) {
		r = dated(m, r)
		t = c.Check.Submitted(m, n, forChecker(r))
	})
	c.handOver(m, t, forNode(r), asked{check: func(a *call.Answer) { c.Check.Answered(t, a) }, then: then})
}

func (c *Cluster) handOver(m *world.Machine, t call.Ticket, r call.Request, by asked) {
	if c.Trace != nil {
		c.Logf("%v takes #%d %s", m, t, describeRequest(&r))
	}
	by.lend(&r)
	c.waiting[t] = by
	NodeOn(m).Submit(t, &r)
}

func (c *Cluster) answered(m *world.Machine, t call.Ticket, given *call.Answer) {
	a := named(*given)
	if c.Trace != nil {
		c.Logf("%v answers #%d %s", m, t, describeAnswer(a))
	}
	by, open := c.waiting[t]
	if !open {
		c.Check.Fail(check.BadAnswer, "request %d was answered twice", t)
		return
	}
	delete(c.waiting, t)
	for _, bytes := range by.lent {
		clear(bytes)
	}
	if by.check(a); by.then != nil {
		c.After(0, func() { by.then(a) })
	}
}

// AskAtomically sends an atomic batch. The checker takes each part as a request by itself.
func (c *Cluster) AskAtomically(m *world.Machine, parts []call.Request, wait time.Duration, then func(*call.Answer)) {
	m.Ask(func() {
		batch, tickets := call.Request{Op: call.Atomic, Tenant: forNode(parts[0]).Tenant, Wait: wait}, []call.Ticket{}
		for _, r := range parts {
			r = dated(m, r)
			r.Wait = wait
			batch.Parts, tickets = append(batch.Parts, forNode(r)), append(tickets, c.Check.Submitted(m, NodeOn(m), forChecker(r)))
		}
		c.handOver(m, tickets[0], batch, asked{then: then, check: func(a *call.Answer) {
			for i, t := range tickets {
				c.Check.Answered(t, claimOf(a, parts, i))
			}
		}})
	})
}

// claimOf returns what the answer to a batch says of one part's id. A part that fails after another of its id
// speaks only of what that one would have made of it, and an Ensure that fails records nothing.
func claimOf(a *call.Answer, parts []call.Request, i int) *call.Answer {
	follows := slices.ContainsFunc(parts[:i], func(r call.Request) bool { return r.ID == parts[i].ID })
	if failed := a.Page != nil && a.Outcome != call.OK; failed && (follows || parts[i].Op == call.Ensure || a.Part(i).Outcome == call.Aborted) {
		return &call.Answer{Outcome: call.Invalid, Waited: a.Waited}
	}
	return a.Part(i)
}

// ReadAsTenant sends a List or a ListEvents twice in one step, as an operator and as one tenant, and has the checker compare the pages.
func (c *Cluster) ReadAsTenant(m *world.Machine, tenant unit.Tenant, r call.Request) {
	const twin call.Ticket = 1 << 62 // The checker's tickets never get so far.
	m.Ask(func() {
		var whole *call.Answer
		t := c.Check.Submitted(m, NodeOn(m), r)
		held := *c.Check.View(m)
		c.handOver(m, t, forNode(r), asked{check: func(a *call.Answer) {
			c.Check.Answered(t, a)
			if whole = a; r.Op == call.List && a.Outcome == call.OK {
				c.Check.CheckHoldings(&held, a.Page)
			}
		}})
		r.Tenant = tenant
		c.handOver(m, twin+t, r, asked{check: func(own *call.Answer) {
			if whole != nil && whole.Outcome == call.OK && own.Outcome == call.OK {
				c.Check.CheckConfined(m.ID, &r, whole.Page, own.Page)
			}
		}})
	})
}
