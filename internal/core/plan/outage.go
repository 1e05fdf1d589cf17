package plan

import (
	"slices"
	"strings"

	"headroom/internal/core/unit"
)

// The core routes nothing. It keeps the inventory and the outages for those who make the next plan, and itself
// follows only what comes of them: the paths, the links that are Out, and the forecasts. See journal/outages.md.

// Inventory is the nodes, circuits and services from which the paths were worked out, as package routing packs them.
type Inventory []byte

// Outage is one reason for which a circuit, a duct or a node carries nothing for a time.
type Outage struct {
	Name   string    `pb:"1" since:"6"` // It begins with circuit:, duct: or node:.
	From   unit.Time `pb:"2" since:"6"`
	Until  unit.Time `pb:"3" since:"6"` // Zero if it lasts until somebody ends it.
	Author string    `pb:"4" since:"6"`
	MadeAt unit.Time `pb:"5" since:"6"`
	Alarm  string    `pb:"6" since:"6"` // It tells one alarm's outage from another's, and is empty for an operator's.
	Flaps  int       `pb:"7" since:"6"` // So often the alarm has cleared and come back.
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

// Forecast marks a link that stands for another at a later time, when an outage will begin or end and send it more traffic.
// It is escrowed as any link is, but no reservation lies on it. Edges keep quota of it for those that will lie on the other then.
type Forecast struct {
	Of unit.LinkID `pb:"1" since:"6"`
	At unit.Time   `pb:"2" since:"6"`
}

// InService reports whether the link is one of the topology's, and so neither removed nor a forecast.
func (l *Link) InService() bool { return l.Capacity > 0 && l.Forecast == nil }

// ShownName is what callers know a link by. A forecast goes by the name of the link that it stands for.
func (p *Plan) ShownName(l *Link) string {
	if l.Forecast != nil {
		return p.Links[l.Forecast.Of].Name
	}
	return l.Name
}

func (p *Plan) areForecasts(links []unit.LinkID) bool {
	return below(links, len(p.Links)) && !slices.ContainsFunc(links, func(l unit.LinkID) bool { return p.Links[l].Forecast == nil })
}
