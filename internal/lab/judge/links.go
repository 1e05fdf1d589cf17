package judge

import (
	"cmp"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// Link is one link's figures. It refused the requests whose first answer named it.
type Link struct {
	Name         string    `json:"name"`
	CapacityGbps float64   `json:"capacity_gbps"`
	Thin         bool      `json:"thin"`
	Sharers      int       `json:"sharers"`
	PeakFill     float64   `json:"peak_fill"`
	IdealPeak    float64   `json:"ideal_peak_fill"`
	Refused      int64     `json:"refused"`
	RefusedRate  unit.Kbps `json:"refused_kbps"` // the sum of those requests' rates
	False        int64     `json:"false_rejects"`
	Full         int64     `json:"refused_as_full"`
}

func refusedByLink(r *record.Request) bool {
	return r.First == call.Rejected && r.Link != record.NoLink && !r.Standing()
}

// Refusals follows, while a run goes on, which link has refused most. The judge will focus on that
// link, so its books are worth sampling.
type Refusals struct {
	net   *record.Network
	rates []unit.Kbps // by link
	most  unit.LinkID
}

// NewRefusals returns an empty count.
func NewRefusals(net *record.Network) *Refusals {
	return &Refusals{net: net, rates: make([]unit.Kbps, len(net.Links))}
}

// Add counts a request that has just been answered.
func (f *Refusals) Add(r *record.Request) {
	if refusedByLink(r) && !r.Retried {
		if f.rates[r.Link] += r.Rate; f.rates[r.Link] > f.rates[f.most] {
			f.most = r.Link
		}
	}
}

// Candidates returns the link that a workload names, and the one that has refused most if that is another.
func (f *Refusals) Candidates(named string) []unit.LinkID {
	link, _ := f.net.FindLink(named)
	if f.rates[f.most] == 0 || f.most == link {
		return []unit.LinkID{link}
	}
	return []unit.LinkID{link, f.most}
}

// listLinks starts the table of links in the network's order, which the sweeps rely on.
func (t *trial) listLinks() {
	for i, l := range t.net.Links {
		t.res.PerLink = append(t.res.PerLink, Link{Name: l.Name, CapacityGbps: share(l.Capacity, unit.Gbps), Thin: l.Thin, Sharers: t.sharers[i]})
	}
	for i := range t.Requests {
		if r := &t.Requests[i]; refusedByLink(r) {
			t.res.PerLink[r.Link].Refused++
			t.res.PerLink[r.Link].RefusedRate += r.Rate
			if r.Reason == call.LinkFull {
				t.res.PerLink[r.Link].Full++
			}
		}
	}
}

// rankLinks puts the finished table in the order in which a planner would read it.
func (t *trial) rankLinks() {
	slices.SortStableFunc(t.res.PerLink, func(a, b Link) int {
		return cmp.Or(cmp.Compare(b.RefusedRate, a.RefusedRate), cmp.Compare(b.PeakFill, a.PeakFill))
	})
}
