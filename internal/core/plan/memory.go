package plan

import "headroom/internal/core/unit"

// What a process needs for each link or class limit, in bytes: the live heap that was measured, and half as much again for garbage.
const (
	ProgramMemory = 32 << 20 // With its connections, before any link or reservation.

	ShareMemory  = 2 << 10 // An edge needs this for each that it shares.
	ledgerMemory = 6 << 10 // A steward's leader needs this,
	holderMemory = 3 << 10 // and this for each edge that shares it.
)

// eachLedger calls f with the link of every link and class limit.
func (p *Plan) eachLedger(f func(*Link)) {
	for i := range p.Links {
		f(&p.Links[i])
	}
	for _, limit := range p.Limits {
		f(&p.Links[limit.Link])
	}
}

// StewardMemory returns what each steward needs on the node that leads it. Any member may come to do so.
func (p *Plan) StewardMemory() []int64 {
	needs := make([]int64, len(p.Stewards))
	p.eachLedger(func(l *Link) { needs[l.Steward] += ledgerMemory + holderMemory*int64(len(l.Sharers)+len(l.Former)) })
	return needs
}

// NodeMemory returns what each node of a whole plan needs before it holds any reservation, if it leads
// every steward of which it is meant to be a member.
func (p *Plan) NodeMemory() []int64 {
	needs := make([]int64, len(p.Nodes))
	add := func(nodes []unit.NodeID, bytes int64) {
		for _, id := range nodes {
			needs[id] += bytes
		}
	}
	add(p.Unretired(), ProgramMemory)
	p.eachLedger(func(l *Link) {
		add(l.Sharers, ShareMemory)
		add(l.Former, ShareMemory)
	})
	for _, id := range p.Unretired() {
		needs[id] = needs[p.EdgeOf(id)]
	}
	for id, bytes := range p.StewardMemory() {
		add(p.Stewards[id].Likely(), bytes)
	}
	return needs
}
