package cli

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
)

// waitingEdges lists the nodes of attest's target that wait for others to vouch for their disks.
func (a *admin) waitingEdges(cluster *v1.GetClusterResponse, target string) ([]string, error) {
	name, stewardMeant := strings.CutPrefix(target, topology.StewardPrefix)
	steward := slices.IndexFunc(cluster.Stewards, func(s *v1.Steward) bool { return s.Id == name })
	edges, err := selectEdges(cluster, target)
	switch {
	case steward >= 0 && !stewardMeant && err == nil:
		return nil, fmt.Errorf("both a node and a steward are named %s; give %s%[1]s or %[3]s%[1]s", name, topology.EdgePrefix, topology.StewardPrefix)
	case steward >= 0:
		return cluster.Stewards[steward].Waiting, nil
	case err != nil:
		return nil, fmt.Errorf("%w, or a steward", err)
	}
	var waiting []string
	var mu sync.Mutex
	_, err = forEach(edges, (*v1.EdgeSummary).GetId, func(e *v1.EdgeSummary) error {
		waits, err := a.isWaiting(cluster, e)
		if waits {
			mu.Lock()
			defer mu.Unlock()
			waiting = append(waiting, e.Id)
		}
		return err
	})
	if err != nil && isOneEdge(target) { // Of many, some are expected to be dark.
		return nil, err
	}
	slices.Sort(waiting)
	return waiting, nil
}

// isWaiting asks an edge itself if the overview has not, since its stewards notice a reboot only after a while.
func (a *admin) isWaiting(cluster *v1.GetClusterResponse, e *v1.EdgeSummary) (bool, error) {
	switch {
	case len(e.AwaitedBackups) > 0, slices.ContainsFunc(cluster.Stewards, func(s *v1.Steward) bool { return slices.Contains(s.Waiting, e.Id) }):
		return true, nil
	case e.Answers, e.Health == v1.Health_HEALTH_SILENT, e.Health == v1.Health_HEALTH_STOPPED:
		return false, nil
	}
	own, err := a.getEdge(e.Id)
	return len(own.GetAwaitedBackups()) > 0, err
}
