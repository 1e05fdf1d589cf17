package routing

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/graph/path"
	"gonum.org/v1/gonum/graph/simple"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// network is the circuits that are in service.
type network struct {
	circuits []topology.Circuit
	cut      outage
	graph    *simple.WeightedDirectedGraph
	into     [][]unit.LinkID // By site, the links that lead to it.
	visited  []int           // By site, the last walk that passed it.
	walks    int
}

func newNetwork(inv *topology.Inventory, cut outage) *network {
	n := &network{
		circuits: inv.Circuits, cut: cut, graph: simple.NewWeightedDirectedGraph(0, math.Inf(1)),
		into: make([][]unit.LinkID, len(inv.Sites)), visited: make([]int, len(inv.Sites)),
	}
	for i, c := range inv.Circuits {
		if cut.circuits[i] {
			continue
		}
		for _, l := range []unit.LinkID{unit.LinkID(2 * i), unit.LinkID(2*i + 1)} {
			from, to := n.tail(l), n.head(l)
			n.into[to] = append(n.into[to], l)
			// The graph has one edge for all parallel circuits.
			least, _ := n.graph.Weight(int64(from), int64(to))
			n.join(from, to, min(least, float64(c.Metric)))
		}
	}
	return n
}

func (n *network) join(from, to topology.SiteID, weight float64) {
	n.graph.SetWeightedEdge(simple.WeightedEdge{F: simple.Node(from), T: simple.Node(to), W: weight})
}

func opposite(l unit.LinkID) unit.LinkID { return l ^ 1 }

func (n *network) head(l unit.LinkID) topology.SiteID { return n.circuits[l/2].Ends[l%2] }
func (n *network) tail(l unit.LinkID) topology.SiteID { return n.head(opposite(l)) }

// tree is all the shortest paths from the nearest of some sites.
type tree struct {
	*network
	distance []float64 // By site. Sums of metrics are far below 2^53, so they compare exactly.
}

func (n *network) treeFrom(sources []topology.SiteID) tree {
	const origin topology.SiteID = -1 // One step before every source, so that one search finds the nearest.
	n.graph.AddNode(simple.Node(origin))
	defer n.graph.RemoveNode(int64(origin))
	for _, s := range sources {
		if !n.cut.sites[s] {
			n.join(origin, s, 0)
		}
	}
	shortest := path.DijkstraFrom(simple.Node(origin), n.graph)
	t := tree{n, make([]float64, len(n.into))}
	for site := range t.distance {
		t.distance[site] = shortest.WeightTo(int64(site))
	}
	return t
}

// linksTo returns every link on any shortest path to a site, in the order that traffic meets them.
// It walks back from the site, since the paths themselves can be exponentially many.
func (t tree) linksTo(site topology.SiteID) (links []unit.LinkID, reached bool) {
	if math.IsInf(t.distance[site], 1) {
		return nil, false
	}
	t.walks++
	for todo := []topology.SiteID{site}; len(todo) > 0; todo = todo[1:] {
		for _, l := range t.into[todo[0]] {
			from := t.tail(l)
			if t.distance[from]+float64(t.circuits[l/2].Metric) != t.distance[todo[0]] {
				continue
			}
			links = append(links, l)
			if t.visited[from] != t.walks {
				t.visited[from], todo = t.walks, append(todo, from)
			}
		}
	}
	slices.SortFunc(links, func(a, b unit.LinkID) int {
		return cmp.Or(cmp.Compare(t.distance[t.head(a)], t.distance[t.head(b)]), cmp.Compare(a, b))
	})
	return links, true
}
