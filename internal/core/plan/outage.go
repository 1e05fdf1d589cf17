package plan

import (
	"strings"

	"headroom/internal/core/unit"
)

// The core routes nothing. It keeps the inventory and the outages for those who make the next plan, and itself
// follows only what comes of them: the paths, and the links that are Out. See journal/outages.md.

// Inventory is the nodes, circuits and services from which the paths were worked out, as package routing packs them.
type Inventory []byte

// HasInventory reports whether the cluster works its paths out itself. An outline can tell too.
func (p *Plan) HasInventory() bool { return p.RoutedAt != 0 }

// IsOut reports whether an outage covers a link. One that only a later plan has is not out.
func (p *Plan) IsOut(l unit.LinkID) bool { return int(l) < len(p.Links) && p.Links[l].Out }

// Outage is one reason for which a circuit, a duct or a node carries nothing for a time.
type Outage struct {
	Name   string    `pb:"1" since:"8"` // It begins with circuit:, duct: or node:.
	From   unit.Time `pb:"2" since:"8"`
	Until  unit.Time `pb:"3" since:"8"` // Zero if it lasts until somebody ends it.
	Author string    `pb:"4" since:"8"`
	MadeAt unit.Time `pb:"5" since:"8"`
	Alarm  string    `pb:"6" since:"8"` // It tells one alarm's outage from another's, and is empty for an operator's.
	Flaps  int       `pb:"7" since:"8"` // So often the alarm has cleared and come back.
	Link   string    `pb:"8" since:"8"` // The outage lasts while this link of the circuit is declared down at its steward.
}

// Subject splits the outage's name.
func (o Outage) Subject() (kind, name string) {
	kind, name, _ = strings.Cut(o.Name, ":")
	return kind, name
}

// Over reports whether the outage has ended by a time.
func (o Outage) Over(at unit.Time) bool { return o.Until != 0 && o.Until <= at }

// InForce reports whether the outage has begun by a time, and not ended.
func (o Outage) InForce(at unit.Time) bool { return o.From <= at && !o.Over(at) }
