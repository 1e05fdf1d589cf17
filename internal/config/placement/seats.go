package placement

import (
	"cmp"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A machine may carry this many hundredths of the mean load before a steward prefers another to its
// present seat or its own region. With no margin, every change of paths would move members.
const fairLoad = 110

// seatStewards says which steward machines should keep each steward, and in which order they should
// lead it. The heaviest steward chooses first. See journal/steward-machines.md.
func (d *draft) seatStewards() {
	stewards := d.next.Stewards
	if !d.next.HasStewardMachines() {
		for i := range stewards {
			stewards[i].Seats = nil
		}
		return
	}
	loads := Loads(d.next)
	order := make([]int, len(stewards))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(loads[b], loads[a]) })
	s := newSeating(d.next, loads)
	leaders := make([]unit.NodeID, len(stewards))
	for _, i := range order {
		leaders[i] = s.leader(&stewards[i], loads[i])
	}
	for _, i := range order {
		stewards[i].Seats = s.seats(&stewards[i], leaders[i], loads[i])
	}
}

// Loads returns each steward's number of pairs of a link and an edge that shares it.
func Loads(p *plan.Plan) []int {
	loads := make([]int, len(p.Stewards))
	for _, l := range p.Links {
		if !l.Forgotten() {
			loads[l.Steward] += weight(l)
		}
	}
	return loads
}

// seating is the load that each machine has been given so far.
type seating struct {
	plan     *plan.Plan
	machines []unit.NodeID
	members  int
	fair     int // A machine should lead at most this much.

	led, kept map[unit.NodeID]int
	inherited map[[2]unit.NodeID]int // The second machine takes this over when the first is lost.
}

func newSeating(p *plan.Plan, loads []int) *seating {
	s := &seating{plan: p, machines: p.Hosts(), led: map[unit.NodeID]int{}, kept: map[unit.NodeID]int{}, inherited: map[[2]unit.NodeID]int{}}
	for _, load := range loads {
		s.fair += load
	}
	s.members, s.fair = min(plan.Members, len(s.machines)), s.fair*fairLoad/100/len(s.machines)
	return s
}

func (s *seating) leader(st *plan.Steward, load int) unit.NodeID {
	id, _ := cheapest(s.machines, nil, func(id unit.NodeID) cost {
		excess := max(0, s.led[id]+load-s.fair)
		moves := len(st.Seats) > 0 && st.Seats[0] != id
		away := st.Region != "" && s.plan.Nodes[id].Region != st.Region
		return cost{ties: [5]int{excess, one(moves), one(away), s.led[id]}}
	})
	s.led[id] += load
	s.kept[id] += load
	return id
}

// seats adds the followers. The second seat takes over from a lost leader, so those of one
// machine's stewards are spread over the others.
func (s *seating) seats(st *plan.Steward, leader unit.NodeID, load int) []unit.NodeID {
	seats := []unit.NodeID{leader}
	for len(seats) < s.members {
		rate := s.plan.RateJoining(&plan.Steward{Region: st.Region}, seats)
		id, _ := cheapest(s.machines, seats, func(id unit.NodeID) cost {
			excess := max(0, s.kept[id]+load-s.members*s.fair)
			return cost{rate(id), [5]int{excess, one(!slices.Contains(st.Seats, id)), s.kept[id], mix(leader, id)}}
		})
		seats = append(seats, id)
		s.kept[id] += load
	}
	afterLoss := func(id unit.NodeID) int { return s.led[id] + s.inherited[[2]unit.NodeID{leader, id}] }
	slices.SortStableFunc(seats[1:], func(a, b unit.NodeID) int { return cmp.Compare(afterLoss(a), afterLoss(b)) })
	if len(seats) > 1 {
		s.inherited[[2]unit.NodeID{leader, seats[1]}] += load
	}
	return seats
}
