package verdict

import (
	"slices"

	"headroom/verify/audit/history"
)

// DetourAdmits is the evidence that room was kept for a silent edge where that mattered.
const DetourAdmits = "admits on a link that a silent edge's detour helps to fill"

// checkDetours holds the links that a change of paths gives a silent edge to having room for its traffic, which may take them unmoved.
func (j *judge) checkDetours() {
	for i, now := range j.plans[1:] {
		for _, f := range j.Faults {
			if !f.Silences() || losesDisk(f) || len(f.Edges) != 1 || now.from < f.Began || f.Ending < now.from {
				continue
			}
			edge, was := f.Edges[0], j.plans[i]
			for path := range j.edgeNamed(edge).Paths {
				before, after := was.Route(edge, path), now.Route(edge, path)
				stays := slices.IndexFunc(after, func(link string) bool { return j.alwaysOn(edge, path, link) })
				if stays < 0 || now.Protect[path] != nil {
					continue
				}
				unmoved := slices.DeleteFunc(slices.Clone(j.holds[after[stays]]), func(h hold) bool { return h.edge != edge || h.path != path })
				for _, link := range after {
					if !slices.Contains(before, link) {
						j.checkDetour(f, now, link, unmoved)
					}
				}
			}
		}
	}
}

// checkDetour wants nothing new and ordinary admitted on a link, unless it fits beside what a silent edge has yet to move there.
func (j *judge) checkDetour(f history.Fault, p plan, link string, unmoved []hold) {
	others := slices.DeleteFunc(slices.Clone(j.holds[link]), func(h hold) bool { return f.Hits(h.edge) })
	live, limit := sum(ordinaryOnes(slices.Concat(others, unmoved)), whenLive), p.Limit(link, history.Ordinary)
	until := min(f.Ending, p.to)
	for _, o := range j.Faults {
		if o.EndsFence() && o.Hits(f.Edges[0]) && o.Start > f.Start {
			until = min(until, o.Start)
		}
	}
	for _, op := range j.firsts(func(op *history.Op) bool { return op.Outcome == history.Live && p.from < op.Sent && op.Done < until }) {
		charged := op.Got.Group == "" && op.Got.Class != history.Urgent && slices.Contains(j.linksOf(op), link)
		if !charged || f.Hits(op.Edge) || j.firstDue(op) < slices.IndexFunc(j.eras[op.Edge], func(e era) bool { return e.from == p.from }) {
			continue
		}
		switch used := live.peak(span{op.Done, op.Done}).kbps; {
		case used > limit:
			j.violate(Overbooked, "%v: with its detour, %s had %d kbps live of %d, yet %s admitted %v", f, link, used, limit, op.Edge, op)
			return
		case 2*used > limit:
			j.Evidence[DetourAdmits]++
		}
	}
}
