package cli

import (
	"fmt"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
)

// isTrial reports whether 'headroom up' runs the cluster, which then stays on loopback whatever a file says.
func (a *admin) isTrial(p *plan.Plan) bool {
	if !loopback.RunsIn(a.to.dir) {
		return false
	}
	folder, err := nodedir.OpenCluster(a.to.dir)
	return err == nil && folder.Plan.Cluster == p.Cluster
}

func (p *proposal) noteIgnoredAddresses() {
	remote := func(address string) bool { return address != "" && !nodedir.IsLoopback(address) }
	if slices.ContainsFunc(p.wanted.Nodes(), func(e topology.Edge) bool { return remote(e.Peer) || remote(e.API) }) && p.admin.isTrial(p.old) {
		p.admin.cmd.PrintErrln("Note: 'headroom up' runs this cluster, so the file's addresses off loopback are ignored.")
	}
}

// loopbackHazards asks about what applying a trial's file to a real cluster would do, or the reverse.
func loopbackHazards(old, next *plan.Plan) (hazards []string) {
	var onto []string
	for _, id := range old.Unretired() {
		if !nodedir.IsLoopback(old.Nodes[id].PeerAddr) && nodedir.IsLoopback(next.Nodes[id].PeerAddr) {
			onto = append(onto, old.Nodes[id].Name)
		}
	}
	if len(onto) > 0 {
		hazards = append(hazards, fmt.Sprintf("It gives these nodes peer addresses on loopback, where no other machine reaches them: %s.", someOf(onto)))
	}
	if loopback.IsLocal(old) && !loopback.IsLocal(next) {
		hazards = append(hazards, "It takes the cluster off loopback, so 'headroom up' cannot run it. A node that was started with its API on loopback needs a restart to serve it elsewhere.")
	}
	return hazards
}
