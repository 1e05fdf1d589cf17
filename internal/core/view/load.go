package view

import (
	"time"

	"headroom/internal/core/unit"
)

// Load counts what a steward's leader has done over some time.
type Load struct {
	Term       unit.Term     `pb:"1" since:"6"`
	Over       time.Duration `pb:"2" since:"6"`
	Messages   uint64        `pb:"3" since:"6"` // It has sent so many, apart from Raft's.
	Statements uint64        `pb:"4" since:"6"` // So many of those had news of links.
	Entries    uint64        `pb:"5" since:"6"`
	Links      []LinkLoad    `pb:"6" since:"6"` // They are sorted.
	Leader     unit.NodeID   `pb:"7" since:"6"`
}

// LinkLoad counts the lines about a link and its limits.
type LinkLoad struct {
	Link  unit.LinkID `pb:"1" since:"6"`
	Lines uint64      `pb:"2" since:"6"`
}

// Since returns what has been added to an earlier reading. A new leader has counted from zero.
func (l Load) Since(earlier Load) Load {
	if l.Term != earlier.Term || l.Over < earlier.Over {
		return l
	}
	before := make(map[unit.LinkID]uint64, len(earlier.Links))
	for _, k := range earlier.Links {
		before[k.Link] = k.Lines
	}
	added := Load{
		Leader: l.Leader, Term: l.Term, Over: l.Over - earlier.Over,
		Messages: l.Messages - earlier.Messages, Statements: l.Statements - earlier.Statements, Entries: l.Entries - earlier.Entries,
	}
	for _, k := range l.Links {
		added.Links = append(added.Links, LinkLoad{k.Link, k.Lines - min(before[k.Link], k.Lines)})
	}
	return added
}

// Rate turns one of the counts into a rate a second.
func (l Load) Rate(count uint64) float64 { return float64(count) / max(l.Over, time.Second).Seconds() }
