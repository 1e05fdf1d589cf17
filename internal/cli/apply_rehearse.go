package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/rehearsal"
	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// whatIf is what a change would do to the live reservations.
type whatIf struct {
	rehearsal.Outcome
	Unheard []string `json:"edgesNotCounted,omitempty"`

	moves     bool     // The change takes away a path, alters one, or gives one to reservations that have none.
	uncounted []string // These edges' paths would change, and they have not said how much those carry.
	shared    []string // Reservations would move to these links, of which an unheard edge may hold any part.
	demotion  string   // It warns of reservations that would join a new last class.

	uses     map[unit.NodeID]view.Uses
	silentOn map[unit.LinkID]bool
	unsure   []string // These links would carry a path that is altered, and may be down.
}

// changesPaths reports whether a change could strand a reservation. A new path can, if it has the name of one that was removed.
func (p *proposal) changesPaths() bool {
	return !slices.EqualFunc(p.old.Nodes, p.next.Nodes[:len(p.old.Nodes)], func(was, is plan.Node) bool {
		return len(pathsBeyond(was.Paths, is.Paths))+len(pathsBeyond(is.Paths, was.Paths)) == 0
	})
}

// pathsBeyond lists the paths that others lack, or have with different links.
func pathsBeyond(paths, others []plan.Path) []plan.Path {
	return slices.DeleteFunc(slices.Clone(paths), func(p plan.Path) bool {
		i, ok := plan.FindPath(others, p.Name)
		return ok && slices.Equal(others[i].Links, p.Links) && slices.Equal(others[i].Protect, p.Protect)
	})
}

// needsRehearsal reports whether a change could end sessions in a way that the plans alone do not show.
func (p *proposal) needsRehearsal() bool {
	return p.changesPaths() || len(p.newlyLimited())+len(p.lowered()) > 0 || p.movesDefaultClass()
}

// isDown reports whether a link of the next plan is down.
func (p *proposal) isDown(l unit.LinkID) bool {
	return p.next.IsOut(l) || slices.Contains(p.down, l) && p.keepsBooks(l)
}

// keepsBooks reports whether a link of the next plan is one of the old plan's. One that has taken a forgotten link's number is not.
func (p *proposal) keepsBooks(l unit.LinkID) bool {
	return int(l) < len(p.old.Links) && p.old.Links[l].Reuses == p.next.Links[l].Reuses
}

// returningDown warns of the removed links that a change brings back as they were left, and so down.
func (p *proposal) returningDown() (hazards []string) {
	for _, l := range p.down {
		if p.isDown(l) && p.old.Links[l].Capacity == 0 && p.next.Links[l].Capacity > 0 {
			name := p.next.Links[l].Name
			hazards = append(hazards, fmt.Sprintf("Link %s was down when it was removed, and comes back down. If it is mended, run 'headroom link-up %s' first.", name, topology.ShellWord(name)))
		}
	}
	return hazards
}

// frozenIn returns how much of each link is frozen, so that no reservation can move to it.
func (a *admin) frozenIn(p *plan.Plan) (map[unit.LinkID]unit.Kbps, error) {
	cluster, err := widestView(a.cmd.Context(), a.lines, &v1.GetClusterRequest{Fresh: true})
	if err != nil {
		return nil, err
	}
	return frozenByLink(p, cluster)
}

func frozenByLink(p *plan.Plan, cluster *v1.GetClusterResponse) (map[unit.LinkID]unit.Kbps, error) {
	isFrozen := func(l *v1.Link) bool { return l.FrozenKbps > 0 }
	if slices.ContainsFunc(cluster.GetLinks(), isFrozen) && plan.Version(cluster.PlanVersion) < p.Version { // Its names may be other links'.
		return nil, hasOldTopology(cluster)
	}
	byName, frozen := map[string]unit.Kbps{}, map[unit.LinkID]unit.Kbps{}
	for _, l := range cluster.GetLinks() {
		byName[l.Id] = unit.Kbps(l.FrozenKbps)
	}
	for id := range p.Links {
		frozen[unit.LinkID(id)] = byName[p.Links[id].Name]
	}
	return frozen, nil
}

// askForUses asks all of a plan's edges what they have booked, and returns the answers of those that give one.
func (a *admin) askForUses(old *plan.Plan) (edges []unit.NodeID, uses map[unit.NodeID]view.Uses) {
	var mutex sync.Mutex
	uses = map[unit.NodeID]view.Uses{}
	edges = slices.DeleteFunc(old.Unretired(), func(id unit.NodeID) bool { return !old.Nodes[id].IsEdge() })
	// An edge that does not answer is named in the result, since a cut is rehearsed most when something is wrong.
	_, _ = forEach(edges, func(id unit.NodeID) string { return old.Nodes[id].Name }, func(id unit.NodeID) error {
		use, err := a.useOf(old, id)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			uses[id] = use
		}
		return err
	})
	return edges, uses
}

// rehearse works out what would not fit under the next plan.
func (a *admin) rehearse(p *proposal) (*whatIf, error) {
	edges, uses := a.askForUses(p.old)
	w := &whatIf{Outcome: rehearsal.Rehearse(p.old, p.next, uses, p.frozen, p.isDown), uses: uses, silentOn: linksOfTheUnheard(p.old, uses)}
	for _, id := range edges {
		w.weigh(p, id)
	}
	slices.Sort(w.unsure)
	slices.Sort(w.shared)
	w.unsure, w.shared, w.demotion = slices.Compact(w.unsure), slices.Compact(w.shared), p.demotedByDefault(w)
	return w, a.cmd.Context().Err()
}

// weigh notes what the rehearsal could not tell of one edge.
func (w *whatIf) weigh(p *proposal, id unit.NodeID) {
	use, heard := w.uses[id]
	was, is := &p.old.Nodes[id], &p.next.Nodes[id]
	loses, gains := len(pathsBeyond(was.Paths, is.Paths)) > 0, pathsBeyond(is.Paths, was.Paths)
	w.moves = w.moves || loses
	if !heard {
		w.Unheard = append(w.Unheard, was.Name)
	}
	restored := func(u view.Use) bool {
		_, altered := plan.FindPath(gains, u.Path)
		return altered && u.Plain+u.Streams == 0
	}
	if !heard && (loses || len(gains) > 0) || slices.ContainsFunc(use.Routes, restored) { // Only the edge knows whether a new path's name is in use.
		w.uncounted = append(w.uncounted, was.Name)
	}
	for _, path := range gains {
		if !slices.ContainsFunc(use.Routes, func(u view.Use) bool { return u.Path == path.Name }) {
			continue
		}
		w.moves = true
		for _, l := range slices.Concat(path.Links, path.Current(p.isDown)) {
			if slices.Contains(p.unheard, p.next.Links[l].Steward) {
				w.unsure = append(w.unsure, p.next.Links[l].Name)
			}
		}
		for _, l := range path.Current(p.isDown) {
			arrives := func(u view.Use) bool { return u.Path == path.Name && !slices.Contains(u.Links, l) }
			if w.silentOn[l] && p.keepsBooks(l) && slices.ContainsFunc(use.Routes, arrives) {
				w.shared = append(w.shared, p.next.Links[l].Name)
			}
		}
	}
}

// linksOfTheUnheard returns the links on which an edge that has not answered may hold quota.
func linksOfTheUnheard(p *plan.Plan, uses map[unit.NodeID]view.Uses) map[unit.LinkID]bool {
	links := map[unit.LinkID]bool{}
	for id := range p.Links {
		for _, edge := range p.Links[id].Holders() {
			if _, heard := uses[edge]; !heard && p.Nodes[edge].State != plan.Retired {
				links[unit.LinkID(id)] = true
			}
		}
	}
	return links
}

func (a *admin) useOf(p *plan.Plan, edge unit.NodeID) (all view.Uses, _ error) {
	for {
		answer, err := adminCall[v1.GetUseResponse](a, v1.AdminService_GetUse_FullMethodName, &v1.GetUseRequest{Edge: p.Nodes[edge].Name, Cursor: uint32(all.Next)})
		if err != nil {
			return all, err
		}
		var page view.Uses
		if err := codec.Skim(answer.Page, &page); err != nil {
			return all, err
		}
		for _, u := range page.Routes {
			if slices.ContainsFunc(u.Links, func(l unit.LinkID) bool { return int(l) >= len(p.Links) }) {
				return all, fmt.Errorf("edge %q has a newer topology", p.Nodes[edge].Name)
			}
		}
		page.Routes = append(all.Routes, page.Routes...)
		all = page
		if all.Next == 0 {
			return all, nil
		}
	}
}

// hazards are the parts that an operator must confirm.
func (w *whatIf) hazards() (hazards []string) {
	total := 0
	for _, s := range w.Stranded {
		total += s.Reservations
	}
	if total > 0 && w.moves {
		hazards = append(hazards, fmt.Sprintf("About %d of the live reservations would be stranded, counting any that already are. They cannot be extended meanwhile, so their sessions end.", total))
	}
	if len(w.Limited) > 0 && w.moves {
		hazards = append(hazards, fmt.Sprintf("It moves reservations of %s to links on which a tenant or an owner may then be past its limit. Those would be stranded, and their sessions end.", someOf(w.Limited)))
	}
	if len(w.uncounted) > 0 {
		hazards = append(hazards, fmt.Sprintf("It changes paths of %s, which did not answer or has unconfirmed reservations, so some may be stranded and their sessions end.", someOf(w.uncounted)))
	}
	if len(w.shared) > 0 {
		hazards = append(hazards, fmt.Sprintf("It moves reservations to %s, where an edge that did not answer may hold the room, so they may be stranded and their sessions end.", someOf(w.shared)))
	}
	if w.demotion != "" {
		hazards = append(hazards, w.demotion)
	}
	if len(w.unsure) > 0 {
		hazards = append(hazards, fmt.Sprintf("It moves reservations to %s, whose steward has no leader, so they may be stranded and their sessions end.", someOf(w.unsure)))
	}
	return hazards
}

func (w *whatIf) String() string {
	const shown = 30
	var text strings.Builder
	if len(w.Overfilled) > 0 {
		text.WriteString("\n")
		t := newTable(&text, "OVERFILLED", "CLASS", "WANTED", "CAPACITY")
		for _, o := range w.Overfilled[:min(len(w.Overfilled), shown)] {
			t.row(o.Link, cmp.Or(o.Class, "all"), roundedRate(float64(o.Wanted)), roundedRate(float64(o.Capacity)))
		}
		_ = t.end() // A strings.Builder does not fail.
	}
	if more := len(w.Overfilled) - shown; more > 0 {
		fmt.Fprintf(&text, "and %d more, which --json lists\n", more)
	}
	if len(w.Stranded) > 0 {
		text.WriteString("\n")
		t := newTable(&text, "STRANDED", "BANDWIDTH", "RESERVATIONS")
		for _, s := range w.Stranded {
			t.row(cmp.Or(s.Class, "all"), roundedRate(float64(s.Kbps)), strconv.Itoa(s.Reservations))
		}
		_ = t.end()
		text.WriteString("That is the bandwidth which lacks room. A reservation is stranded whole, so the real figure can be higher.\n")
	}
	switch {
	case text.Len() > 0:
		text.WriteString("\n")
	case len(w.Limited)+len(w.uncounted)+len(w.shared) == 0:
		text.WriteString("The live reservations fit, and none would be stranded.\n")
	}
	if len(w.Limited) > 0 {
		fmt.Fprintf(&text, "At %s, edge_limit or owner_limit may strand reservations that the links have room for.\n", someOf(w.Limited))
	}
	if len(w.Unheard) > 0 {
		fmt.Fprintf(&text, "That leaves out the reservations of %s, which did not answer.\n", someOf(w.Unheard))
	}
	return text.String()
}
