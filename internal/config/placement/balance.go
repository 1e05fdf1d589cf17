package placement

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// This file evens out what the steward machines send, by what their stewards were measured to. See journal/balancing.md.

// EasyLoad is a third of the messages a second that a machine of four cores can send.
const EasyLoad = 2000

const (
	// No machine is relieved that sends no more than so many times the mean.
	unevenLoad = 1.2
	// A link is split if it would take more than this part of such a machine. A split costs false rejects, and a move does not.
	largestBlock = 0.8
	// A link stays unless it takes this part, since its edges then need an account with one more steward.
	smallestMove = 0.02
)

// StewardLoad is what a steward's leader does in a second.
type StewardLoad struct {
	Leader   unit.NodeID
	Messages float64                 // It sends these, apart from Raft's.
	Entries  float64                 // It commits these.
	Links    map[unit.LinkID]float64 // So many of the messages are for each link.
}

// LoadsBetween works the stewards' loads out from two readings of each.
func LoadsBetween(first, second []view.Load) []StewardLoad {
	loads := make([]StewardLoad, len(first))
	for i := range loads {
		loads[i] = loadOf(second[i].Since(first[i]))
	}
	return loads
}

// loadOf shares the statements out among the links by their lines.
func loadOf(counts view.Load) StewardLoad {
	var lines uint64
	load := StewardLoad{Leader: counts.Leader, Messages: counts.Rate(counts.Messages), Entries: counts.Rate(counts.Entries), Links: map[unit.LinkID]float64{}}
	for _, k := range counts.Links {
		lines += k.Lines
	}
	for _, k := range counts.Links {
		load.Links[k.Link] = counts.Rate(counts.Statements) * float64(k.Lines) / float64(max(lines, 1))
	}
	return load
}

// led is what the steward's leader sends in all. Each entry goes at once to half of the followers.
func (l StewardLoad) led(s *plan.Steward) float64 {
	return l.Messages + l.Entries*float64(len(s.Seats)/2)
}

// MachineLoads returns the messages a second that each steward machine sends.
func MachineLoads(p *plan.Plan, loads []StewardLoad) map[unit.NodeID]float64 {
	sent := map[unit.NodeID]float64{}
	for i, load := range loads {
		s := &p.Stewards[i]
		sent[load.Leader] += load.led(s)
		for _, id := range s.Seats {
			if id != load.Leader {
				sent[id] += load.Entries / 2
			}
		}
	}
	return sent
}

// AbsentLeaders lists, in order, the machines that do not lead a steward whose first seat they have. They are not fit for more.
func AbsentLeaders(p *plan.Plan, loads []StewardLoad) (absent []unit.NodeID) {
	for i, load := range loads {
		if first := p.Stewards[i].Seats[0]; first != load.Leader {
			absent = append(absent, first)
		}
	}
	slices.Sort(absent)
	return slices.Compact(absent)
}

// CheckBalancing says why a cluster cannot be balanced, or returns nil.
func CheckBalancing(p *plan.Plan) error {
	if !p.HasStewardMachines() {
		return errors.New("the topology has no steward machines, so there is no load to spread over them")
	}
	return p.Require(plan.FrontDoorFeatures, "measuring the stewards' load")
}

// balancing is a draft, with the loads that it is expected to give.
type balancing struct {
	*draft
	machines []unit.NodeID
	loads    []StewardLoad // by steward
	sent     map[unit.NodeID]float64
	goal     float64
}

// Balance returns the plan that spreads some loads, one for each steward, and the loads that it should give. If all is well, that is old itself.
// It moves leaders first, then splits the links that are too much for any machine, and then moves links.
func (s Survey) Balance(old *plan.Plan, loads []StewardLoad, now unit.Time) (*plan.Plan, []StewardLoad, error) {
	if err := CheckBalancing(old); err != nil {
		return nil, nil, err
	}
	b := &balancing{draft: newDraft(old), sent: MachineLoads(old, loads), loads: slices.Clone(loads)}
	b.survey = s
	b.machines = keep(old.Hosts(), b.runs)
	var all float64
	for _, id := range old.Hosts() {
		all += b.sent[id]
	}
	if b.goal = max(float64(cmp.Or(s.Easy, EasyLoad)), unevenLoad*all/float64(len(old.Hosts()))); len(b.overloaded()) == 0 {
		return old, loads, nil
	}
	for i := range b.loads {
		b.loads[i].Links = maps.Collect(maps.All(loads[i].Links))
	}
	b.seat()
	b.split()
	for _, id := range b.overloaded() {
		b.relieve(id)
	}
	b.seat()
	b.foundStewards(now)
	if len(Compare(old, b.next)) == 0 {
		return old, loads, nil
	}
	return b.next, b.loads, nil
}

// overloaded lists the machines that are past the goal, the busiest first.
func (b *balancing) overloaded() []unit.NodeID {
	over := keep(b.machines, func(id unit.NodeID) bool { return b.sent[id] > b.goal })
	slices.SortStableFunc(over, func(x, y unit.NodeID) int { return cmp.Compare(b.sent[y], b.sent[x]) })
	return over
}

func (b *balancing) seat() {
	for i, load := range b.loads {
		s := &b.next.Stewards[i]
		s.Load = 1 + int(load.led(s))
	}
	b.seatStewards()
	for i := range b.loads {
		if first := b.next.Stewards[i].Seats[0]; b.runs(first) {
			b.loads[i].Leader = first
		}
	}
	b.sent = MachineLoads(b.next, b.loads)
}

// split gives more dealers to each link that is too much for those that it has, the busiest first.
func (b *balancing) split() {
	whole := map[unit.LinkID]float64{}
	for _, load := range b.loads {
		for id, part := range load.Links {
			whole[id] += part
		}
	}
	for _, id := range busiestFirst(whole) {
		link := &b.next.Links[id]
		dealers := Dealers(link)
		had := len(dealers)
		for len(dealers) < min(int(math.Ceil(whole[id]/(largestBlock*b.goal))), len(link.Sharers)) {
			next, found := b.idlest(dealers)
			if !found {
				break
			}
			dealers = append(dealers, b.stewardOn(next))
		}
		if len(dealers) > had {
			b.redeal(Deal{id, dealers})
		}
	}
}

// relieve moves a machine's links and blocks away, the busiest first, as far as others have room.
func (b *balancing) relieve(machine unit.NodeID) {
	for i := range len(b.loads) {
		from, links := unit.StewardID(i), b.loads[i].Links
		if b.leaderOf(from) != machine {
			continue
		}
		for _, id := range busiestFirst(links) {
			if b.sent[machine] <= b.goal || links[id] < smallestMove*b.goal {
				break
			}
			dealers := Dealers(&b.next.Links[id])
			to, found := b.idlest(dealers)
			if at := slices.Index(dealers, from); at >= 0 && found && b.sent[to]+links[id] <= b.goal {
				dealers[at] = b.stewardOn(to)
				b.redeal(Deal{id, dealers})
			}
		}
	}
}

func busiestFirst(loads map[unit.LinkID]float64) []unit.LinkID {
	return slices.SortedFunc(maps.Keys(loads), func(x, y unit.LinkID) int { return cmp.Or(cmp.Compare(loads[y], loads[x]), cmp.Compare(x, y)) })
}

func (b *balancing) leaderOf(id unit.StewardID) unit.NodeID { return b.loads[id].Leader }

// idlest returns the machine that sends least, of those that lead none of some stewards.
func (b *balancing) idlest(stewards []unit.StewardID) (_ unit.NodeID, found bool) {
	var taken []unit.NodeID
	for _, id := range stewards {
		taken = append(taken, b.leaderOf(id))
	}
	return cheapest(b.machines, taken, func(id unit.NodeID) cost { return cost{ties: ties{int(b.sent[id])}} })
}

// stewardOn returns a steward that a machine leads, which is a new one if it has none.
func (b *balancing) stewardOn(machine unit.NodeID) unit.StewardID {
	if i := slices.IndexFunc(b.loads, func(l StewardLoad) bool { return l.Leader == machine }); i >= 0 {
		return unit.StewardID(i)
	}
	id := b.addSteward("")
	b.next.Stewards[id].Seats, b.loads = []unit.NodeID{machine}, append(b.loads, StewardLoad{Leader: machine, Links: map[unit.LinkID]float64{}})
	return id
}

// redeal expects each of a link's dealers to get an equal part of its load.
func (b *balancing) redeal(deal Deal) {
	var whole float64
	add := func(id unit.StewardID, more float64) {
		b.loads[id].Messages += more
		b.loads[id].Links[deal.Link] += more
		b.sent[b.leaderOf(id)] += more
	}
	for _, id := range Dealers(&b.next.Links[deal.Link]) {
		whole += b.loads[id].Links[deal.Link]
		add(id, -b.loads[id].Links[deal.Link])
	}
	for _, id := range deal.Stewards {
		add(id, whole/float64(len(deal.Stewards)))
	}
	b.deal(deal)
}
