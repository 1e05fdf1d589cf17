package chaos

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Most wrong answers have needed a change of plan, a command and a fault at once. This file
// keeps track of which of those have met, so that a sweep can say what it has not tried.

// kind is a sort of thing that can befall a cluster.
type kind uint8

const (
	capacityLowered kind = iota
	capacityRaised
	ttlLowered
	ttlRaised
	limitTightened
	limitLoosened
	pathChanged
	edgeAdded
	edgeRemoved

	fenceEnded
	backupGivenUp
	deadEdgeFreed
	refounded
	diskVouchedFor
	putBackDeclared
	linkDeclaredDown

	partitioned
	crashed
	powerLost
	paused
	diskStalled
	diskLost
	diskPutBack
	machineReplaced
	stoppedCleanly
	clockWrong

	kinds
)

var kindNames = [kinds]string{
	"capacity lowered", "capacity raised", "max_ttl lowered", "max_ttl raised", "limit tightened", "limit loosened", "path changed", "edge added", "edge removed",
	"fence end", "backup given up", "dead edge freed", "refound", "attest", "put-back", "link-down",
	"partition", "crash", "power loss", "pause", "stalled disk", "lost disk", "disk put back", "machine replaced", "clean stop", "wrong clock",
}

// Meetings holds, for each two kinds, the set of those that have met both at once. Things meet if they
// happen within max_ttl plus the lease, which is as long as the books remember anything.
type Meetings [kinds][kinds]uint32

func (m *Meetings) add(other *Meetings) {
	for a := range kinds {
		for b := range kinds {
			m[a][b] |= other[a][b]
		}
	}
}

// Unmet is the combinations that never occurred.
type Unmet struct {
	Pairs     []string `json:"pairs"`
	Triples   []string `json:"triples"`
	OfPairs   int      `json:"ofPairs"`
	OfTriples int      `json:"ofTriples"`
}

// Unmet lists what has not met.
func (m *Meetings) Unmet() Unmet {
	u := Unmet{Pairs: []string{}, Triples: []string{}}
	for a := range kinds {
		for b := a + 1; b < kinds; b++ {
			if u.OfPairs++; m[a][b] == 0 {
				u.Pairs = append(u.Pairs, fmt.Sprintf("%s + %s", kindNames[a], kindNames[b]))
			}
			for c := b + 1; c < kinds; c++ {
				if u.OfTriples++; m[a][b]&(1<<c) == 0 {
					u.Triples = append(u.Triples, fmt.Sprintf("%s + %s + %s", kindNames[a], kindNames[b], kindNames[c]))
				}
			}
		}
	}
	return u
}

// happenings is what has befallen one seed's cluster.
type happenings struct {
	until [kinds]time.Duration // each kind meets whatever happens before then
	met   Meetings
	plan  *plan.Plan // the last that was compared with its successor
}

// saw notes that something has really happened, rather than been tried.
func (t *trial) saw(k kind) {
	h, now := &t.happenings, t.Now()
	h.until[k] = now + t.Plan().MaxTTL + t.Plan().Lease
	var recent uint32
	for a, until := range h.until {
		if until > now {
			recent |= 1 << a
		}
	}
	for a := range kinds {
		for b := range kinds {
			if both := uint32(1<<a | 1<<b); recent&both == both {
				h.met[a][b] |= recent
			}
		}
	}
}

func (t *trial) sawIf(happened bool, k kind) {
	if happened {
		t.saw(k)
	}
}

// watchPlan notes how the newest plan differs from the one before.
func (t *trial) watchPlan() {
	old, p := t.happenings.plan, t.Plan()
	if t.happenings.plan = p; old == p || old == nil {
		return
	}
	t.sawIf(p.MaxTTL < old.MaxTTL, ttlLowered)
	t.sawIf(p.MaxTTL > old.MaxTTL, ttlRaised)
	t.sawIf(len(p.Nodes) > len(old.Nodes), edgeAdded)
	t.sawIf(lastShare(p.Classes) < lastShare(old.Classes), limitTightened)
	t.sawIf(lastShare(p.Classes) > lastShare(old.Classes), limitLoosened)
	for i := range min(len(old.Links), len(p.Links)) {
		t.sawIf(p.Links[i].Capacity < old.Links[i].Capacity, capacityLowered)
		t.sawIf(p.Links[i].Capacity > old.Links[i].Capacity, capacityRaised)
	}
	samePath := func(a, b plan.Path) bool { return a.Name == b.Name && slices.Equal(a.Links, b.Links) }
	for i := range min(len(old.Nodes), len(p.Nodes)) {
		was, now := &old.Nodes[i], &p.Nodes[i]
		t.sawIf(now.State > was.State, edgeRemoved)
		t.sawIf(now.State == was.State && !slices.EqualFunc(now.Paths, was.Paths, samePath), pathChanged)
	}
	for s := range min(len(old.Stewards), len(p.Stewards)) {
		t.sawIf(p.Stewards[s].Generation > old.Stewards[s].Generation, refounded)
	}
}

func lastShare(classes []plan.Class) plan.Share {
	if len(classes) == 0 {
		return plan.Whole
	}
	return classes[len(classes)-1].UpTo
}

// isolate cuts some nodes off, and returns how to end that.
func (t *trial) isolate(side ...unit.NodeID) (heal func()) {
	t.sawIf(len(side) < len(t.Machines), partitioned)
	return t.Isolate(side)
}
