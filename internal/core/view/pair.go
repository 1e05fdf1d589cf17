package view

import "headroom/internal/core/unit"

// Pair is how one half of an edge with a standby sees the two.
type Pair struct {
	Leads  bool   `pb:"1" since:"8"` // This process runs the edge, and answers.
	Paired bool   `pb:"2" since:"8"` // Home has it that both logs hold all that was confirmed. A half that stands by has the leader's recent word for that.
	Alone  bool   `pb:"3" since:"8"` // It leads, and home has it that only its own log does.
	Why    string `pb:"4" since:"8"` // This says why the two are not paired.

	Fetching bool `pb:"5" since:"8"` // It leads, and may yet get older events from another node.

	Newest unit.RunNumber `pb:"6" since:"8"` // It knows of no later run. An order to give up the other half names this one.
}

// SparesOther reports whether the edge's other machine can be retired with nothing lost.
func (p *Pair) SparesOther() bool { return p != nil && p.Leads && p.Alone && !p.Fetching }

// StandsBy reports whether the node is a half that is well, while the other leads.
func (e *Edge) StandsBy() bool { return e.Obstacle == Follows }
