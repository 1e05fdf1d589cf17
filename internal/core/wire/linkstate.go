package wire

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// LinkState is an operator's latest word on whether a link is cut. Of two states of one link, the
// later wins. Stewards and edges both keep them and tell each other in every full exchange, so a
// state outlasts a lost disk on either side, and a refounding too.
type LinkState struct {
	Link   unit.LinkID `pb:"1"`
	Down   bool        `pb:"2"`
	At     unit.Time   `pb:"3"`
	Reuses uint32      `pb:"4"` // The plan.Link's, and so tells the link from a later one with its id.
}

// DownIn reports whether the link that a plan has under the state's id is down.
func (s LinkState) DownIn(p *plan.Plan) bool {
	return s.Down && (int(s.Link) >= len(p.Links) || p.Links[s.Link].Reuses <= s.Reuses)
}
