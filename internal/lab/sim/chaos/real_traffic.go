package chaos

import (
	"slices"
	"strings"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const besideMoved = "admits judged beside moved traffic"

// cutUnderTraffic cuts a core circuit under one edge's traffic in the healed cluster, while the others book all that they can.
// The checker judges each admit by the real routes all along, but among the faults few links are full at the right moment.
func (t *trial) cutUnderTraffic() {
	p := t.Plan()
	served := slices.DeleteFunc(t.Active(), func(id unit.NodeID) bool { return len(p.Nodes[id].Paths) == 0 })
	if len(served) < 2 {
		return
	}
	edge := pick(t.rand, served...)
	path := p.Nodes[edge].Paths[0]
	circuit, _, _ := strings.Cut(p.Links[path.Links[0]].Name, "/")
	if !slices.Contains(coreCircuits, circuit) { // The edge has joined with a path of its own.
		return
	}
	book := func(edge unit.NodeID, route plan.Path, share unit.Kbps) {
		rate := p.WhollyBooked(route.Name, route.Links).Kbps / share
		t.AskOn(t.Serving(edge), request{Op: call.Reserve, ID: t.name("real"), Path: route.Name, Rate: rate, TTL: p.MaxTTL, Wait: 100 * time.Millisecond}, func(*call.Answer) {})
	}
	share := pick[unit.Kbps](t.rand, 2, 12) // A large reservation is stranded whole.
	for range max(share/2, 1) {
		book(edge, path, share)
	}
	t.Run(300 * time.Millisecond)

	heal := func() {}
	if t.chance(0.6) {
		heal = t.Isolate([]unit.NodeID{t.Serving(edge).ID})
	}
	t.order(placement.OutageOrder{Name: circuit})
	for round := range 40 {
		if round == 8 {
			if next := t.Reread(); next != nil {
				t.propose(next)
			}
		}
		if round == 20 {
			heal()
		}
		for _, other := range served {
			book(other, p.Nodes[other].Paths[0], 10)
		}
		t.Run(40 * time.Millisecond)
	}
	t.awaitOrder()
}
