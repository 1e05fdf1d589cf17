package replica

import (
	"slices"

	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
)

// State is the part that a replica plays in its group.
//
//	State       Raft messages                    Probes    Timers
//	Blank       takes a leader's, casts no vote  ignores   none
//	Recovering  none; it keeps pre-vote requests answers   its recovery probe
//	Following   all                              answers   election, and a probe while there is no leader
//	Leading     all                              answers   heartbeats, handover and repair
//	Discarded   its slot answers that it is gone
//
// A replica that campaigns counts as Following until it has won.
type State uint8

// The states of a replica.
const (
	Blank      State = iota // It was offered to a leader, and has been sent no data yet.
	Recovering              // It may have forgotten something, and is asking the other members.
	Following
	Leading
	Discarded // It has given up its id and data for good.
)

// successors lists the states that may follow each one.
var successors = [...][]State{
	Blank:      {Recovering, Following, Discarded},
	Recovering: {Following, Discarded},
	Following:  {Leading, Recovering, Discarded},
	Leading:    {Following},
	Discarded:  {},
}

func (s State) String() string {
	return [...]string{"blank", "recovering", "following", "leading", "discarded"}[s]
}

func (g *Group) enter(next State) {
	invariant.Check(slices.Contains(successors[g.state], next), "a replica moves only between the states that may follow one another")
	if g.state == Recovering && len(g.roster.Voters) == 1 {
		g.founding.unbarredBelow = unit.StewardID(len(g.host.plan.Stewards))
	}
	g.state = next
}
