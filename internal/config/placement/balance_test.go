package placement_test

import (
	"maps"
	"slices"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/scenario"
)

// evenLoads returns a plan of 400 edges, and loads by which each steward sends 600 messages a second.
func evenLoads(t *testing.T, machines int) (*plan.Plan, []placement.StewardLoad) {
	w, err := scenario.New("evening", scenario.Options{Edges: 400, Stewards: machines})
	if err != nil {
		t.Fatal(err)
	}
	p := placement.Found(w.Topology, "test")
	var loads []placement.StewardLoad
	for _, s := range p.Stewards {
		loads = append(loads, placement.StewardLoad{Leader: s.Seats[0], Messages: 600, Links: map[unit.LinkID]float64{}})
	}
	return p, loads
}

// heat adds loads to the first widely shared links of a steward, and returns those.
func heat(p *plan.Plan, loads []placement.StewardLoad, steward unit.StewardID, rates ...float64) (links []unit.LinkID) {
	for id, l := range p.Links {
		if l.Steward == steward && len(l.Sharers) > 20 && len(links) < len(rates) {
			loads[steward].Messages += rates[len(links)]
			loads[steward].Links[unit.LinkID(id)] = rates[len(links)]
			links = append(links, unit.LinkID(id))
		}
	}
	return links
}

func balanced(t *testing.T, p *plan.Plan, loads []placement.StewardLoad) *plan.Plan {
	t.Helper()
	next, expected, err := placement.Survey{}.Balance(p, loads, 9)
	if err == nil {
		err = next.Follows(p)
	}
	if err != nil {
		t.Fatal(err)
	}
	if most := slices.Max(slices.Collect(maps.Values(placement.MachineLoads(next, expected)))); most > 2000 {
		t.Errorf("a machine is left with %.0f messages a second", most)
	}
	if again, _, _ := (placement.Survey{}).Balance(next, expected, 9); again != next {
		t.Errorf("a second balancing makes changes:\n%s", placement.Compare(next, again))
	}
	return next
}

func TestAnEvenLoadChangesNothing(t *testing.T) {
	if p, loads := evenLoads(t, 16); balanced(t, p, loads) != p {
		t.Error("the plan has changed")
	}
}

func TestOnlyALinkThatIsTooMuchForAnyMachineIsSplit(t *testing.T) {
	p, loads := evenLoads(t, 16)
	hot, warm := heat(p, loads, 1, 4000)[0], heat(p, loads, 2, 900, 800, 700)
	next := balanced(t, p, loads)
	dealers, dealt := placement.Dealers(&next.Links[hot]), map[unit.StewardID]int{}
	for _, edge := range next.Links[hot].Sharers {
		dealt[next.Links[hot].Dealer(edge)]++
	}
	if sizes := slices.Sorted(maps.Values(dealt)); len(dealers) != 3 || len(sizes) != 3 || sizes[2] > sizes[0]+1 {
		t.Errorf("the hot link has the dealers %v, with %v edges", dealers, dealt)
	}
	for i, id := range warm {
		if dealers := placement.Dealers(&next.Links[id]); len(dealers) != 1 || (dealers[0] == 2) != (i == 2) {
			t.Errorf("warm link %d has the dealers %v", i, dealers)
		}
	}
}

func TestLeadersAreSeatedByTheirLoadAndStaySo(t *testing.T) {
	p, loads := evenLoads(t, 6)
	var busy []int
	for i, s := range p.Stewards {
		if loads[i].Messages = 10; s.Seats[0] == p.Stewards[len(p.Stewards)-1].Seats[0] {
			loads[i].Messages, busy = 1500, append(busy, i)
		}
	}
	next := balanced(t, p, loads)
	if slices.ContainsFunc(next.Links, func(l plan.Link) bool { return len(l.Blocks) > 0 }) || len(busy) < 2 {
		t.Errorf("links were moved for the stewards %v", busy)
	}
	net := placement.Topology(next)
	net.Links[0].Capacity++
	later, _, err := placement.Change(next, net, 9)
	if err != nil {
		t.Fatal(err)
	}
	for i, s := range later.Stewards {
		if s.Seats[0] != next.Stewards[i].Seats[0] {
			t.Errorf("a later change has moved the leader of %s", s.Name)
		}
	}
}

func TestBlocksFollowTheEdgesThatLeave(t *testing.T) {
	p, loads := evenLoads(t, 16)
	link := heat(p, loads, 1, 1)[0]
	edge := p.Links[link].Sharers[0]
	step := func(next *plan.Plan, err error) *plan.Block {
		if p = next; err != nil {
			t.Fatal(err)
		}
		return p.Links[link].Block(2)
	}
	step(placement.Survey{}.Redeal(p, 9, placement.Deal{Link: link, Stewards: []unit.StewardID{2}}))
	if b := step(placement.Survey{}.Drain(p, edge, 9)); slices.Contains(b.Sharers, edge) || !b.MayHold(edge) {
		t.Errorf("with n%d draining, the block is %+v", edge, b)
	}
	if b := step(placement.Retire(p, edge)); b.MayHold(edge) {
		t.Errorf("with n%d retired, the block is %+v", edge, b)
	}
}
