package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/serve/operator"
)

// draftAttestations makes an order for each node of attest's target that waits for members or backups.
func (a *admin) draftAttestations(cluster *v1.GetClusterResponse, target string, intact bool) (orders []*v1.AttestRequest, _ error) {
	name, stewardMeant := strings.CutPrefix(target, topology.StewardPrefix)
	steward := slices.IndexFunc(cluster.Stewards, func(s *v1.Steward) bool { return s.Id == name })
	edges, err := selectEdges(cluster, target)
	switch {
	case steward >= 0 && !stewardMeant && err == nil:
		return nil, fmt.Errorf("both a node and a steward are named %s; give %s%[1]s or %[3]s%[1]s", name, topology.EdgePrefix, topology.StewardPrefix)
	case steward >= 0:
		for _, member := range cluster.Stewards[steward].Waiting {
			orders = append(orders, operator.AttestChoice{Members: true, DiskIntact: intact}.Order(member, nil, true))
		}
		return orders, nil
	case err != nil:
		return nil, fmt.Errorf("%w, or a steward", err)
	}
	var mu sync.Mutex
	awaited := map[string][]string{}
	_, err = forEach(edges, (*v1.EdgeSummary).GetId, func(e *v1.EdgeSummary) error {
		backups, err := a.awaitedBackups(e)
		mu.Lock()
		defer mu.Unlock()
		if len(backups) > 0 {
			awaited[e.Id] = backups
		}
		return err
	})
	oneEdge := isOneEdge(target) && !edges[0].StewardMachine
	if err != nil && oneEdge && len(edges) == 1 { // Of many, or of a pair, some are expected to be dark.
		return nil, err
	}
	// Whoever means the members, or repeats the command that has vouched for them, must lose no backup by it.
	if !oneEdge && !intact && len(awaited) > 0 {
		return nil, fmt.Errorf("%s includes edges that wait for their backups, so nothing was changed; "+
			"to give up backups, name each edge (%s); to vouch for members, name their steward, which 'headroom status' gives", target, someOf(slices.Sorted(maps.Keys(awaited))))
	}
	choice := operator.AttestChoice{Members: !oneEdge, DiskIntact: intact}
	for _, e := range edges {
		if order := choice.Order(e.Id, awaited[e.Id], waitsAsMember(cluster, e.Id)); order != nil {
			orders = append(orders, order)
		}
	}
	slices.SortFunc(orders, func(a, b *v1.AttestRequest) int { return strings.Compare(a.Edge, b.Edge) })
	return orders, nil
}

func waitsAsMember(cluster *v1.GetClusterResponse, node string) bool {
	return slices.ContainsFunc(cluster.Stewards, func(s *v1.Steward) bool { return slices.Contains(s.Waiting, node) })
}

// awaitedBackups asks an edge itself if the overview has not, since its stewards notice a reboot only after a while.
func (a *admin) awaitedBackups(e *v1.EdgeSummary) ([]string, error) {
	if asked := e.Answers || !e.Unasked && slices.Contains(unheard, e.Health); asked {
		return e.AwaitedBackups, nil
	}
	own, err := a.getEdge(e.Id)
	return own.GetAwaitedBackups(), err
}
