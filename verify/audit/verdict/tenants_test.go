package verdict

import "headroom/verify/audit/history"

// tenant lists the tenant t, which may hold 30 at an edge, and each owner 60.
func (s *script) tenant() {
	s.Network.Tenants, s.Network.OwnerLimit = []history.Tenant{{ID: "t", Classes: []string{history.Ordinary}, EdgeLimit: 30}}, 60
}

// ofTenant makes a call t's.
func (s *script) ofTenant(op *history.Op) *history.Op {
	s.tenant()
	op.ID, op.Got.ID = history.Qualified("t", op.ID), history.Qualified("t", op.Got.ID)
	return op
}

func owned(op *history.Op) { op.Tags.Owner, op.Got.Owner = "home", "home" }

func (s *script) overLimit(kbps history.Kbps) {
	s.ofTenant(s.admit(2, "b1", 20, 5))
	op := s.ofTenant(s.refuse(3, "b2", kbps, history.Rejected))
	op.First, op.Reason, op.Limit = true, history.OverLimit, history.TenantLimit
	s.Network.Links["wide"] = history.Link{Capacity: 100, Thin: true} // so that it is no false reject as well
}

func (s *script) twoOfOwner(kbps history.Kbps) {
	s.tenant()
	owned(s.admit(7, "b1", 30, 9))
	owned(s.admit(8, "b2", kbps, 9))
}

// refilled has t take its whole limit again after a wipe at 3 s.
func (s *script) refilled(first float64) {
	s.ofTenant(s.admit(first, "a2", 19, 6))
	s.fault(history.DiskLoss, "wipe", 3, 3.5)
	s.ofTenant(s.admit(5, "a3", 19, 6))
}

func (s *script) lowerLimit(kbps history.Kbps) {
	s.ofTenant(s.admit(5, "b1", kbps, 8)).First = true
	plan := s.Network
	plan.Tenants = []history.Tenant{{ID: "t", EdgeLimit: 10}}
	s.Faults = append(s.Faults, history.Fault{Kind: history.Replanned, Plan: &plan, Start: at(2), Began: at(2), Ending: at(2), Ended: at(2)})
}

func (s *script) listedFor(tenant string, items ...history.Reservation) {
	s.Listings = []history.Listing{{Edge: "a", Scope: history.Only(tenant), Sent: at(2), Done: at(2), Items: items}}
}

// followedByTenant has the default tenant read its events, of the three that a1 has.
func (s *script) followedByTenant(kept ...int) {
	whole := s.feed(history.Admitted, "CHANGED", history.Expired)
	whole.Whole = true
	own := history.Feed{Edge: "a", Scope: history.Only(""), To: at(20)}
	for _, i := range kept {
		own.Events = append(own.Events, whole.Events[i])
	}
	s.Feeds = append(s.Feeds, own)
}

var tenantCases = []example{
	{"a tenant has an id of the same name", right, func(s *script) { s.ofTenant(s.admit(2, "a1", 10, 5)); s.show(3, history.Get, "a1", 60, 6) }},
	{"it is shown the other's", Trespass, func(s *script) { s.ofTenant(s.show(2, history.Get, "a1", 20, 6)).Got.ID = "a1" }},
	{"its release ends the other's", EndedEarly, func(s *script) {
		s.ofTenant(s.call(2, history.Release, "a1", history.Released))
		s.call(3, history.Get, "a1", history.NotFound)
	}},
	{"an intruder is denied", right, func(s *script) { s.call(2, history.Release, "a1", history.Denied).Intrudes = true }},
	{"an intruder releases", Trespass, func(s *script) { s.call(2, history.Release, "a1", history.Released).Intrudes = true }},
	{"a barred class is denied", right, func(s *script) {
		op := s.ofTenant(s.refuse(3, "b1", 1, history.Denied))
		op.Tags.Class, op.First = history.Urgent, true
	}},
	{"a barred class is admitted", Trespass, func(s *script) { s.ofTenant(s.admit(2, "b1", 1, 5)).Tags.Class = history.Urgent }},
	{"a last hop is denied", right, func(s *script) { s.ofTenant(s.refuse(2, "b1", 1, history.Denied)).LastHop = true }},
	{"a last hop is admitted", Trespass, func(s *script) { s.ofTenant(s.admit(2, "b1", 1, 5)).LastHop = true }},
	{"a barred path is denied", right, func(s *script) {
		s.ofTenant(s.refuse(2, "b1", 1, history.Denied))
		s.Network.Tenants[0].Paths = []string{"other"}
	}},
	{"a barred path is admitted", Trespass, func(s *script) {
		s.ofTenant(s.admit(2, "b1", 1, 5))
		s.Network.Tenants[0].Paths = []string{"other"}
	}},
	{"its own class is denied", LockedOut, func(s *script) { s.ofTenant(s.refuse(2, "b1", 1, history.Denied)) }},
	{"its token is unknown", LockedOut, func(s *script) { s.ofTenant(s.refuse(2, "b1", 1, history.Stranger)) }},
	{"left out of another tenant's listing", right, func(s *script) { s.listedFor("t") }},
	{"left out of its own tenant's", EndedEarly, func(s *script) { s.listedFor("") }},
	{"listed for another tenant", Trespass, func(s *script) { s.listedFor("t", s.Ops[0].Got) }},
	{"its events go to another tenant", Trespass, func(s *script) { s.feed(history.Admitted, history.Expired).Scope = history.Only("t") }},
	{"a tenant gets all of its events", right, func(s *script) { s.followedByTenant(0, 1, 2) }},
	{"a tenant misses one", WrongEvents, func(s *script) { s.followedByTenant(0, 2) }},

	{"a tenant at its limit", right, func(s *script) { s.ofTenant(s.admit(2, "b1", 30, 5)); s.ofTenant(s.admit(2, "c1", 10, 5)) }},
	{"a tenant over it", OverHeld, func(s *script) { s.ofTenant(s.admit(2, "b1", 30, 5)); s.ofTenant(s.admit(2, "b2", 1, 5)) }},
	{"an owner at its limit", right, func(s *script) { s.twoOfOwner(30) }},
	{"an owner over it", OverHeld, func(s *script) { s.twoOfOwner(31) }},
	{"a tail's admit is not counted", right, func(s *script) { s.refilled(2.95) }},
	{"a restored one is not counted", OverHeld, func(s *script) { s.refilled(2.85) }},
	{"admitted at a lowered limit", right, func(s *script) { s.lowerLimit(10) }},
	{"admitted over it", OverHeld, func(s *script) { s.lowerLimit(11) }},
	{"rejected past a limit", right, func(s *script) { s.overLimit(11) }},
	{"rejected short of it", WrongLimit, func(s *script) { s.overLimit(10) }},
	{"a renewal is refused for a limit", WrongLimit, func(s *script) {
		op := s.call(2, history.Extend, "a1", history.Rejected)
		op.Reason, op.Link = history.OverLimit, "wide"
	}},
}
