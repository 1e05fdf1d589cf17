package cli

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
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
			orders = append(orders, &v1.AttestRequest{Edge: member, Disk: v1.Disk_DISK_INTACT})
		}
		return orders, nil
	case err != nil:
		return nil, fmt.Errorf("%w, or a steward", err)
	}
	var mu sync.Mutex
	_, err = forEach(edges, (*v1.EdgeSummary).GetId, func(e *v1.EdgeSummary) (err error) {
		order := &v1.AttestRequest{Edge: e.Id}
		order.GiveUpBackups, err = a.awaitedBackups(e)
		isWaitingMember := slices.ContainsFunc(cluster.Stewards, func(s *v1.Steward) bool { return slices.Contains(s.Waiting, e.Id) })
		if !isWaitingMember && len(order.GiveUpBackups) == 0 {
			return err
		}
		if isWaitingMember || intact {
			order.Disk = v1.Disk_DISK_INTACT
		}
		mu.Lock()
		defer mu.Unlock()
		orders = append(orders, order)
		return nil
	})
	if err != nil && isOneEdge(target) { // Of many, some are expected to be dark.
		return nil, err
	}
	slices.SortFunc(orders, func(a, b *v1.AttestRequest) int { return strings.Compare(a.Edge, b.Edge) })
	return orders, nil
}

// awaitedBackups asks an edge itself if the overview has not, since its stewards notice a reboot only after a while.
func (a *admin) awaitedBackups(e *v1.EdgeSummary) ([]string, error) {
	if asked := e.Answers || !e.Unasked && slices.Contains(unheard, e.Health); asked {
		return e.AwaitedBackups, nil
	}
	own, err := a.getEdge(e.Id)
	return own.GetAwaitedBackups(), err
}
