package client

import (
	"context"
	"strings"
)

// If all steward machines move at once, only the edges know where they are. An edge is not trusted to speak for the cluster,
// so a fleet takes nothing from one but addresses to try. Whoever answers there must prove to be a machine that the fleet knows.

// movedMachines asks the edges where the steward machines are, and returns those that are said to be somewhere else.
func (f *Fleet) movedMachines(ctx context.Context, have *Directory) (moved []*Node) {
	if len(have.speakers) == len(have.byID) {
		return nil // The edges have been asked already.
	}
	hearsay, _ := f.firstAnswer(ctx, someOf(have.edges, mostAsked), have) // The machines' failure is the one to report.
	if hearsay == nil {
		return nil
	}
	for _, known := range have.speakers {
		said := hearsay.byID[known.ID]
		switch {
		case said == nil, said.URL == known.URL:
		case known.hasTLS() && !said.hasTLS(): // It could prove nothing there.
		default:
			moved = append(moved, &Node{ID: known.ID, URL: said.URL, StewardMachine: true, Revocations: max(known.Revocations, said.Revocations), hearsay: true})
		}
	}
	return someOf(moved, mostAsked)
}

func (n *Node) hasTLS() bool { return strings.HasPrefix(n.URL, "https:") }
