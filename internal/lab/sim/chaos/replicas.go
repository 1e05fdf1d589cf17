package chaos

import (
	"maps"
	"slices"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// founding is one generation of a steward.
type founding struct {
	steward    unit.StewardID
	generation unit.Generation
}

// replica is one node's part in one steward.
type replica struct {
	steward unit.StewardID
	node    unit.NodeID
}

// harm is a replica's loss of data, until it has caught up or been replaced.
type harm struct {
	generation unit.Generation
	index      uint64 // that the steward had committed
	rolledBack bool
}

func replicasIn(logs []disk.LogID) []unit.StewardID {
	var ids []unit.StewardID
	for _, l := range logs {
		if l.Kind == disk.Replica {
			ids = append(ids, unit.StewardID(l.N))
		}
	}
	return ids
}

// roster is a steward's membership, as its latest leader last showed it.
func (t *trial) roster(s unit.StewardID) view.Steward {
	st := t.Plan().Stewards[s]
	if v, led := t.rosters[founding{s, st.Generation}]; led {
		return v
	}
	return view.Steward{Voters: st.Founders}
}

func (t *trial) voters(s unit.StewardID) []unit.NodeID { return t.roster(s).Voters }

// noteSoleFounders follows a plan that a node has taken as a proposal.
func (t *trial) noteSoleFounders(next *plan.Plan) {
	old := t.Plan().Stewards
	for s, st := range next.Stewards {
		if len(st.Founders) == 1 && s < len(old) && st.Generation > old[s].Generation {
			t.nodes[st.Founders[0]].aloneIn = next.Rank()
		}
	}
}

func (t *trial) aboutToFoundAlone(m *world.Machine) bool {
	return t.nodes[m.ID].aloneIn.After(t.Plan().Rank())
}

// watchRosters is called after a step in which a node made a note, as a leader does of every change of members.
func (t *trial) watchRosters(m *world.Machine) {
	for _, s := range rig.NodeOn(m).Hosted() {
		v, current := t.replicaOn(m, s)
		old := t.roster(s)
		resigned := slices.Contains(old.Voters, m.ID) && !slices.Contains(v.Voters, m.ID) && !slices.Contains(v.Learners, m.ID)
		if leads := v.HasLeader && v.Leader == m.ID; !current || !leads && !resigned || v.Term < old.Term {
			continue
		}
		if slices.ContainsFunc(v.Voters, func(id unit.NodeID) bool { return !slices.Contains(old.Voters, id) }) {
			t.counts[replaced]++
		}
		t.rosters[founding{s, v.Generation}], t.fewestVoters = v, min(t.fewestVoters, len(v.Voters))
	}
}

// replica is a node's own view of a steward, if it is up and hosts the present generation.
func (t *trial) replica(id unit.NodeID, s unit.StewardID) (view.Steward, bool) {
	return t.replicaOn(t.Machines[id], s)
}

func (t *trial) replicaOn(m *world.Machine, s unit.StewardID) (view.Steward, bool) {
	if !m.Up() {
		return view.Steward{}, false
	}
	v, hosted := rig.NodeOn(m).Steward(s, false)
	return v, hosted && v.Generation == t.Plan().Stewards[s].Generation
}

// watchOriginal follows a machine that has been replaced. Whatever its replicas go on to commit,
// the new machine lacks.
func (t *trial) watchOriginal(m *world.Machine) {
	t.states[m].written = later(t.states[m].written, t.Check.View(m).Written)
	for _, s := range rig.NodeOn(m).Hosted() {
		r, v := replica{s, m.ID}, t.Check.Ledger(s)
		h := t.harmed[r]
		h.generation, h.index = v.Generation, v.Applied
		t.harmed[r], t.emptied[r] = h, true
	}
	if t.undoesClonesPlan(m) || rig.NodeOn(m).Superseded() != nil && t.chance(0.8) {
		t.After(0, m.PowerOff)
	}
}

func (t *trial) runsTwice(id unit.NodeID) bool {
	return slices.ContainsFunc(t.Originals, func(old *world.Machine) bool { return old.ID == id && old.Booted() })
}

// watchReplicas sees when a node's replicas have got over a loss. They cannot while an old machine may still run.
func (t *trial) watchReplicas(m *world.Machine) {
	if t.runsTwice(m.ID) {
		return
	}
	maps.DeleteFunc(t.harmed, func(r replica, h harm) bool {
		if r.node != m.ID || m.Disk.Unsynced(disk.LogID{Kind: disk.Replica, N: uint32(r.steward)}) > 0 {
			return false
		}
		generation, index := t.Node(m.ID).Applied(r.steward)
		gone := index == 0 && t.Node(m.ID).Plan().Rank() == t.Plan().Rank() && !slices.Contains(t.voters(r.steward), m.ID)
		return gone || generation > h.generation || generation == h.generation && index > h.index
	})
	maps.DeleteFunc(t.emptied, func(r replica, _ bool) bool {
		if _, harmed := t.harmed[r]; r.node != m.ID || harmed {
			return false
		}
		_, index := t.Node(m.ID).Applied(r.steward)
		return index > 0
	})
}

// emptyArbiters lists the Arbiter's voters that hold none of its entries, although no fault has emptied them.
// A founder that loses power before its first sync is one, and so is one that has missed a refounding.
func (t *trial) emptyArbiters() (machines []*world.Machine) {
	for _, id := range t.voters(plan.Arbiter) {
		_, hosted := t.replica(id, plan.Arbiter)
		if !hosted && t.Machines[id].Up() || !t.nodes[id].joined || t.nodes[id].arbiter < t.Plan().Rank().Arbiter {
			machines = append(machines, t.Machines[id])
		}
	}
	return machines
}

func (t *trial) watchArbiter(m *world.Machine) {
	if generation, index := t.Node(m.ID).Applied(plan.Arbiter); index > 0 {
		t.nodes[m.ID].arbiter, t.nodes[m.ID].joined = generation, true
	}
}

// spoilt counts those among some voters of a steward that have lost data, or would have if more nodes lost their disks.
func (t *trial) spoilt(s unit.StewardID, voters []unit.NodeID, more []*world.Machine) (count int) {
	for _, id := range voters {
		if t.emptied[replica{s, id}] || slices.Contains(more, t.Machines[id]) {
			count++
		}
	}
	return count
}
