package replay

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/sim/world"
	"headroom/internal/lab/workload"
)

const (
	nodePeriod = time.Second
	linkPeriod = 100 * time.Millisecond
)

// chooseFocus names the link to sample, reading the whole trace if the workload does not say.
func (p *player) chooseFocus(w *workload.Workload) error {
	if w.Focus != nil {
		return nil
	}
	rows, err := w.Open()
	if err != nil {
		return err
	}
	defer rows.Close()
	demand := judge.NewDemand(&p.rec.Network)
	for row, ok := rows.Next(); ok; row, ok = rows.Next() {
		demand.Add(new(p.rec.Network.Request(row)))
	}
	demand.Focus(&p.rec.Header)
	return rows.Err()
}

func (p *player) sampleNodes() {
	for _, m := range p.Machines {
		if m.Up() {
			e := m.Process.(edgeProcess).Edge()
			p.rec.Samples = append(p.rec.Samples, record.Sample{
				At: p.now(), Edge: m.ID, Messages: m.Sent, Moved: e.Moved, Admitted: e.Admitted, Peers: len(m.Peers), Refills: new(e.Refills),
			})
		}
	}
	if left := p.rec.Duration - p.now(); left > 0 {
		p.After(min(nodePeriod, left), p.sampleNodes)
	}
}

// stewardHost is a process that keeps ledgers, which the rivals do not.
type stewardHost interface {
	Steward(id unit.StewardID, holders bool) (view.Steward, bool)
}

// sampleLinks records the books of the links that may turn out to be the focus.
func (p *player) sampleLinks() {
	for _, link := range p.refusals.Candidates(p.rec.Focus) {
		p.sampleLink(link)
	}
	if p.now() < p.rec.Duration {
		p.After(max(linkPeriod, p.rec.Duration/1000), p.sampleLinks)
	}
}

func (p *player) sampleLink(link unit.LinkID) {
	_, l, ok := p.leaderOf(link)
	if !ok {
		return
	}
	s := record.LinkSample{At: p.now(), Link: link, Pool: l.Pool, Fenced: l.Fenced}
	for _, h := range l.Holders {
		// A steward takes some seconds to call an edge silent, but the simulator knows at once.
		if !h.Fence && (h.Silent || !p.Machines[h.Node].Up() || p.sides[h.Node] != 0) {
			s.Silent += h.Quota
		}
	}
	p.rec.LinkSamples = append(p.rec.LinkSamples, s)
}

// leaderOf finds the latest leader of a link's steward, and the link's books as it has them.
// They list the holders only once there has been an event, as that takes time.
func (p *player) leaderOf(link unit.LinkID) (leader *world.Machine, books view.Link, ok bool) {
	var latest view.Steward
	for _, m := range p.Machines {
		if host, ok := m.Process.(stewardHost); ok && m.Running() {
			if v, ok := host.Steward(p.plan.Links[link].Steward, p.sides != nil); ok && v.Leading && v.Term > latest.Term {
				leader, latest = m, v
			}
		}
	}
	i := slices.IndexFunc(latest.Links, func(l view.Link) bool { return l.Link == link })
	if i < 0 {
		return nil, books, false
	}
	return leader, latest.Links[i], true
}
