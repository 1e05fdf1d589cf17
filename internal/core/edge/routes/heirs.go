package routes

import (
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// This file chooses which of a move's reservations get the room that lesser classes make. Those give way for no others.

// heirs is what one pass has chosen.
type heirs struct {
	of      unit.Kbps  // There was this much to share out,
	load    usage.Load // and they take this much of it.
	rates   map[quota.Giver]unit.Kbps
	groups  *quota.Streams
	streams map[pledgedStream]unit.Kbps
}

// Holding names a tenant's or an owner's limit on one link.
type Holding struct {
	Whose  call.Limit
	Tenant unit.Tenant
	Owner  usage.Holder
	Link   unit.LinkID
}

// Allowance is what a limit leaves of a link that a reservation is to move onto.
type Allowance struct {
	Holding
	Left    unit.Kbps
	Flowing unit.Kbps // The holder has this much of the reservation's stream there already.
}

type pledgedStream struct {
	Holding
	group usage.Group
}

// pledges is how much of each limit the heirs of all moves will take, by rank.
type pledges map[Holding][plan.MaxClasses]unit.Kbps

func (p pledges) add(h Holding, rank int, more unit.Kbps) {
	byRank := p[h]
	if byRank[rank] += more; byRank == [plan.MaxClasses]unit.Kbps{} {
		delete(p, h)
	} else {
		p[h] = byRank
	}
}

// upTo leaves out the classes after a rank.
func (p pledges) upTo(h Holding, rank int) (sum unit.Kbps) {
	byRank := p[h]
	for _, pledged := range byRank[:rank+1] {
		sum += pledged
	}
	return sum
}

// share is the room that a move's heirs are chosen for. It is nothing if all can have theirs.
func (m *Move) share() unit.Kbps {
	if !m.stayed.limited && m.load.UpTo(m.reach) == m.load {
		return 0
	}
	return m.reach
}

// beginHeirs begins a pass's choice.
func (m *Move) beginHeirs() {
	m.unpledge()
	m.nextHeirs = heirs{of: m.share(), rates: map[quota.Giver]unit.Kbps{}, groups: &quota.Streams{}, streams: map[pledgedStream]unit.Kbps{}}
}

// unpledge gives other moves the limits that this one's heirs had.
func (m *Move) unpledge() {
	for h, pledged := range m.pledged {
		m.pledges.add(h, m.Rank, -pledged)
	}
	clear(m.pledged)
}

// offerRoom makes a reservation an heir, if it fits the room and its limits beside the heirs before it.
func (m *Move) offerRoom(g quota.Giver, group usage.Group, rate unit.Kbps, limits []Allowance) {
	h := &m.nextHeirs
	load := h.load.Plus(loadOf(group, max(rate-h.rates[g], 0)))
	if load.UpTo(h.of) != load {
		return
	}
	takes := func(a Allowance) unit.Kbps {
		return max(rate-max(a.Flowing, h.streams[pledgedStream{a.Holding, group}]), 0)
	}
	for _, a := range limits {
		if takes(a) > max(a.Left-m.pledges.upTo(a.Holding, m.Rank), 0) {
			return
		}
	}
	for _, a := range limits {
		m.pledged[a.Holding] += takes(a)
		m.pledges.add(a.Holding, m.Rank, takes(a))
		if stream := (pledgedStream{a.Holding, group}); group != (usage.Group{}) {
			h.streams[stream] = max(h.streams[stream], rate)
		}
	}
	if group != (usage.Group{}) {
		h.groups.Add(group, rate)
	}
	h.load, h.rates[g] = load, max(h.rates[g], rate)
}

// settle takes an heir that has moved off the room that is yet to be made.
func (h *heirs) settle(g quota.Giver, group usage.Group, rate unit.Kbps) {
	if had := h.rates[g]; had > 0 && had <= rate {
		h.load = h.load.Minus(loadOf(group, had))
		delete(h.rates, g)
	}
}

func loadOf(group usage.Group, rate unit.Kbps) usage.Load {
	if group == (usage.Group{}) {
		return usage.Load{Plain: rate}
	}
	return usage.Load{Streams: rate}
}

// inheritance is what lesser classes are to give way for, and for which groups. It does not grow until a pass has said who would use the room.
func (m *Move) inheritance() (usage.Load, *quota.Streams) {
	load, groups := m.owed, m.owedTo
	switch {
	case m.passed && m.share() == 0:
		load = usage.Load{Plain: m.load.Plain, Streams: m.stayed.others.Streams} // Its own load has a stream once for each route.
		groups = m.stayed.streams
	case m.heirs.of != 0:
		load, groups = m.heirs.load, m.heirs.groups
	}
	return load.Within(m.load).UpTo(m.reach), groups
}
