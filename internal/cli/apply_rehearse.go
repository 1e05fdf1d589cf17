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
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// whatIf is what a change would do to the live reservations.
type whatIf struct {
	rehearsal.Outcome
	Unheard []string `json:"edgesNotCounted,omitempty"`
}

// reroutes reports whether a change could strand a reservation.
func reroutes(old, next *plan.Plan) bool {
	return !slices.EqualFunc(old.Nodes, next.Nodes[:len(old.Nodes)], func(was, is plan.Node) bool {
		return !slices.ContainsFunc(was.Paths, func(p plan.Path) bool { return !keepsPath(is.Paths, p) })
	})
}

func keepsPath(paths []plan.Path, was plan.Path) bool {
	i, ok := plan.FindPath(paths, was.Name)
	return ok && slices.Equal(paths[i].Links, was.Links) && slices.Equal(paths[i].Protect, was.Protect)
}

// rehearse asks every edge what it uses, and works out what would not fit under next.
func (a *admin) rehearse(old, next *plan.Plan) (*whatIf, error) {
	cluster, err := widestView(a.cmd.Context(), a.lines, &v1.GetClusterRequest{Fresh: true})
	if err != nil {
		return nil, err
	}
	down := map[string]bool{}
	for _, l := range cluster.Links {
		down[l.Id] = l.Down
	}
	var mutex sync.Mutex
	uses := map[unit.NodeID]view.Uses{}
	edges := slices.DeleteFunc(old.Unretired(), func(id unit.NodeID) bool { return old.Nodes[id].StewardMachine })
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
	w := &whatIf{Outcome: rehearsal.Rehearse(next, uses, func(l unit.LinkID) bool { return int(l) < len(old.Links) && down[old.Links[l].Name] })}
	for _, id := range edges {
		if _, heard := uses[id]; !heard {
			w.Unheard = append(w.Unheard, old.Nodes[id].Name)
		}
	}
	return w, a.cmd.Context().Err()
}

func (a *admin) useOf(p *plan.Plan, edge unit.NodeID) (all view.Uses, _ error) {
	for {
		answer, err := adminCall[v1.GetUseResponse](a, v1.AdminService_GetUse_FullMethodName, &v1.GetUseRequest{Edge: p.Nodes[edge].Name, Cursor: uint32(all.Next)})
		if err != nil {
			return all, err
		}
		var page view.Uses
		if err := wire.Unmarshal(answer.Page, &page); err != nil {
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
	if total > 0 {
		hazards = append(hazards, fmt.Sprintf("About %d of the live reservations would be stranded, counting any that already are. They cannot be extended meanwhile, so their sessions end.", total))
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
	}
	if text.Len() == 0 {
		text.WriteString("The live reservations fit, and none would be stranded.\n")
	} else {
		text.WriteString("\n")
	}
	if len(w.Unheard) > 0 {
		fmt.Fprintf(&text, "That leaves out the reservations of %s, which did not answer.\n", someOf(w.Unheard))
	}
	return text.String()
}
