package rig

import (
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// This file gives the orders that 'headroom attest' drafts. Each must be called within a step of the machine.

// GiveUp is 'attest EDGE', for those of some backups that the edge waits for. It returns those.
func GiveUp(m *world.Machine, backups []unit.NodeID) (gone []unit.NodeID) {
	n := NodeOn(m)
	var names []string
	for _, id := range n.Edge().Awaited {
		if slices.Contains(backups, id) {
			gone, names = append(gone, id), append(names, n.Plan().Nodes[id].Name)
		}
	}
	attest(m, operator.AttestChoice{}.Order(n.Plan().Nodes[m.ID].Name, names, memberWaits(m)))
	return gone
}

// Vouch is 'attest STEWARD' for one node, and reports whether anything on it was waiting. The order is given in any case,
// since a wait may end between the command's look and its order.
func Vouch(m *world.Machine, diskIntact bool) (waited bool) {
	n := NodeOn(m)
	waited = memberWaits(m) || diskIntact && len(n.Edge().Awaited) > 0
	attest(m, operator.AttestChoice{Members: true, DiskIntact: diskIntact}.Order(n.Plan().Nodes[m.ID].Name, nil, true))
	return waited
}

func memberWaits(m *world.Machine) bool {
	return slices.ContainsFunc(NodeOn(m).Hosted(), func(id unit.StewardID) bool {
		books, _ := NodeOn(m).Steward(id, false)
		return len(books.WaitsFor) > 0
	})
}

func attest(m *world.Machine, order *v1.AttestRequest) {
	if order != nil && !NodeOn(m).Plan().Retired(m.ID) { // The service refuses to name a retired node.
		order.NeverAgain = true // The word on a copy has always been that its original does not run again.
		invariant.Check(Attest(m, order) == nil, "a node takes an admin's word")
	}
}

// Attest hands an order to a machine's service, for that node.
func Attest(m *world.Machine, order *v1.AttestRequest) error {
	service, ctx := serviceOn(m)
	order.Edge = NodeOn(m).Plan().Nodes[m.ID].Name
	_, err := service.Attest(ctx, order)
	return err
}
