package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// The start or end of a planned outage can send a link more traffic. Edges then refuse what would outlast that time and not fit. See journal/outlooks.md.

// Forecast is such a time, and the capacity that the link will have.
type Forecast struct {
	At       unit.Time `pb:"1" since:"8"`
	Capacity unit.Kbps `pb:"2" since:"8"`
}

// Crossing names a forecast that a path will cross.
type Crossing struct {
	Link unit.LinkID `pb:"1" since:"8"`
	At   unit.Time   `pb:"2" since:"8"`
}

// CapacityAt returns that of a link or a limit at the time of one of the link's forecasts, and otherwise zero.
func (p *Plan) CapacityAt(id unit.LinkID, at unit.Time) unit.Kbps {
	limit := p.Limit(id)
	if limit != nil {
		id = limit.Link
	}
	if int(id) >= len(p.Links) {
		return 0
	}
	l := &p.Links[id]
	i := slices.IndexFunc(l.Forecasts, func(f Forecast) bool { return f.At == at })
	switch {
	case i < 0:
		return 0
	case limit == nil:
		return l.Forecasts[i].Capacity
	}
	return p.classLimitsOf(l, l.Forecasts[i].Capacity)[limit.Class]
}

// LinksAhead lists the links of the path's forecasts.
func (p *Path) LinksAhead() (links []unit.LinkID) {
	for _, c := range p.Ahead {
		links = append(links, c.Link)
	}
	return links
}
