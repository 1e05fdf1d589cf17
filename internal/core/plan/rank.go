package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Rank orders plans. Refounding the Arbiter outranks whatever its old members may have committed.
// Next, a later signature outranks any number of versions that were made under an earlier one.
type Rank struct {
	Arbiter  unit.Generation `pb:"1"`
	Version  Version         `pb:"2"`
	Unsigned Version         `pb:"3" since:"8"` // The cluster has made so many of the versions by itself.
}

// Rank returns the plan's place in the order.
func (p *Plan) Rank() Rank {
	r := Rank{Arbiter: p.Stewards[Arbiter].Generation, Version: p.Version}
	if p.Seal.Number != 0 {
		r.Unsigned = p.Version - p.Seal.Number
	}
	return r
}

// After reports whether r supersedes o.
func (r Rank) After(o Rank) bool {
	if r.Arbiter != o.Arbiter {
		return r.Arbiter > o.Arbiter
	}
	signed, other := r.Version-r.Unsigned, o.Version-o.Unsigned
	return signed > other || signed == other && r.Version > o.Version
}

// Succeeds reports whether r is the very next after o, with no refounding between them.
func (r Rank) Succeeds(o Rank) bool { return r.Arbiter == o.Arbiter && r.Version == o.Version+1 }

// Supersedes is Rank.After for an operator's folder, which can hold a plan of a history that was put back.
// Earlier releases counted generations, so two such histories can have the same one.
func (p *Plan) Supersedes(o *Plan) bool {
	is, was := &p.Stewards[Arbiter], &o.Stewards[Arbiter]
	if is.FoundedAt != was.FoundedAt {
		return is.FoundedAt > was.FoundedAt
	}
	return p.Rank().After(o.Rank())
}

// Renewal is how often an edge renews its horizons.
func (p *Plan) Renewal() time.Duration {
	return min(max(p.Lease/8, 250*time.Millisecond), 10*time.Second)
}

// Holders lists the edges that may hold quota on the link.
func (l *Link) Holders() []unit.NodeID { return slices.Concat(l.Sharers, l.Former) }

// Unretired lists the nodes that may still be running.
func (p *Plan) Unretired() []unit.NodeID {
	var ids []unit.NodeID
	for i := range p.Nodes {
		if p.Nodes[i].State != Retired {
			ids = append(ids, unit.NodeID(i))
		}
	}
	return ids
}

// Follows checks that p may replace old: it is of the same cluster, and every id in either is valid in p.
func (p *Plan) Follows(old *Plan) error {
	return p.followsIn(old, everyPlace(p.Nodes), everyPlace(p.Links))
}

// followsIn is Follows for a plan whose nodes and links differ from old's only at these places.
func (p *Plan) followsIn(old *Plan, nodes, links []int) error {
	if p.Cluster != old.Cluster {
		return errors.New("the plan belongs to another cluster")
	}
	if len(p.Nodes) < len(old.Nodes) || len(p.Links) < len(old.Links) || len(p.Stewards) < len(old.Stewards) {
		return errors.New("the plan drops nodes, links or stewards")
	}
	for i := range old.Stewards {
		if p.Stewards[i].Generation < old.Stewards[i].Generation {
			return fmt.Errorf("the plan undoes a refounding of steward %q", old.Stewards[i].Name)
		}
	}
	for _, i := range links {
		if i < len(old.Links) && !p.Links[i].follows(&old.Links[i]) {
			return fmt.Errorf("the plan gives link %q's number to another link or steward", old.Links[i].Name)
		}
	}
	if p.MaxTTL <= 0 || p.Lease <= 0 || p.Outline || !p.closed(nodes, links) {
		return errors.New("the plan is malformed")
	}
	return nil
}

// follows reports whether l is old, perhaps renamed, or has its number because old was forgotten.
func (l *Link) follows(old *Link) bool {
	same := old.Forgotten() || cmp.Or(l.FirstName, l.Name) == cmp.Or(old.FirstName, old.Name)
	return l.Steward == old.Steward && (l.Reuses > old.Reuses || l.Reuses == old.Reuses && same)
}

// closed reports whether the plan refers only to what it lists.
func (p *Plan) closed(nodes, links []int) bool {
	for _, i := range nodes {
		n := &p.Nodes[i]
		if n.Home != nil && int(*n.Home) >= len(p.Stewards) || !p.pairClosed(unit.NodeID(i)) {
			return false
		}
		if !below(n.Backups, len(p.Nodes)) || !below(n.FormerBackups, len(p.Nodes)) || !below(n.Peers, len(p.Nodes)) ||
			slices.ContainsFunc(n.Paths, func(r Path) bool {
				return !below(r.Links, len(p.Links)) || !below(r.Protect, len(p.Links)) || !below(r.LinksAhead(), len(p.Links))
			}) {
			return false
		}
	}
	for _, i := range links {
		l := &p.Links[i]
		if l.Capacity < 0 || int(l.Steward) >= len(p.Stewards) || !below(l.Sharers, len(p.Nodes)) || !below(l.Former, len(p.Nodes)) {
			return false
		}
	}
	if len(p.Classes) > MaxClasses || !p.limitsClosed() || !p.tenantsClosed() || !p.detoursClosed() {
		return false
	}
	return !slices.ContainsFunc(p.Stewards, func(s Steward) bool {
		return len(s.Founders) == 0 || !below(s.Founders, len(p.Nodes)) || !below(s.Seats, len(p.Nodes))
	})
}

func below[ID ~uint32](ids []ID, limit int) bool {
	return !slices.ContainsFunc(ids, func(id ID) bool { return int(id) >= limit })
}
