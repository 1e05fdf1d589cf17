package placement

import (
	"cmp"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A machine may carry this many hundredths of its fair load before a steward prefers another to its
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
	s := newSeating(d.next, loads, order)
	leaders := s.leaders(order, loads)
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
	mean     int
	fair     int // A machine should lead at most this much.

	led, kept map[unit.NodeID]int
	inherited map[[2]unit.NodeID]int // The second machine takes this over when the first is lost.
}

func newSeating(p *plan.Plan, loads, order []int) *seating {
	s := &seating{plan: p, machines: p.Hosts(), led: map[unit.NodeID]int{}, kept: map[unit.NodeID]int{}, inherited: map[[2]unit.NodeID]int{}}
	// Stewards cannot be split, so the fair load is the most that dealing them to the least loaded gives any machine.
	dealt := make([]int, len(s.machines))
	for _, i := range order {
		dealt[slices.Index(dealt, slices.Min(dealt))] += loads[i]
		s.mean += loads[i]
	}
	s.members, s.mean, s.fair = p.SizeAmong(s.machines), s.mean/len(s.machines), slices.Max(dealt)*fairLoad/100
	return s
}

// leaders lets those stay that do not overload their machines, and then places the others.
func (s *seating) leaders(order, loads []int) []unit.NodeID {
	leaders := make([]unit.NodeID, len(order))
	lead := func(i int, id unit.NodeID) {
		leaders[i] = id
		s.led[id] += loads[i]
		s.kept[id] += loads[i]
	}
	var homeless []int
	for _, i := range order {
		if seats := s.plan.Stewards[i].Seats; len(seats) > 0 && slices.Contains(s.machines, seats[0]) && s.led[seats[0]]+loads[i] <= s.fair {
			lead(i, seats[0])
		} else {
			homeless = append(homeless, i)
		}
	}
	for _, i := range homeless {
		home := s.plan.Stewards[i].Region
		id, _ := cheapest(s.machines, nil, func(id unit.NodeID) cost {
			// Only a machine with room to spare is worth having for being at home.
			excess := max(0, s.led[id]+loads[i]-s.mean*fairLoad/100)
			return cost{ties: ties{excess, one(home != "" && s.plan.Nodes[id].Region != home), s.led[id]}}
		})
		lead(i, id)
	}
	return leaders
}

// seats adds the followers. The second seat takes over from a lost leader, so those of one
// machine's stewards are spread over the others.
func (s *seating) seats(st *plan.Steward, leader unit.NodeID, load int) []unit.NodeID {
	seats := []unit.NodeID{leader}
	for len(seats) < s.members {
		rate := s.plan.RateJoining(&plan.Steward{Region: st.Region}, s.members, seats)
		id, _ := cheapest(s.machines, seats, func(id unit.NodeID) cost {
			excess := max(0, s.kept[id]+load-s.members*s.mean*fairLoad/100)
			return cost{rate(id), ties{excess, one(!slices.Contains(st.Seats, id)), s.kept[id], mix(leader, id)}}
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
