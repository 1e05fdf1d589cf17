package cli

import (
	"context"
	"net"
	"slices"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// movePatience allows for edges to find each other at new addresses, and then to elect leaders.
const movePatience = 45 * time.Second

// addressesOf lists where an edge may answer while a file that moves it is applied. One that has not
// heard of its move yet listens at its old port.
func (t *target) addressesOf(n *plan.Node) []string {
	addresses := []string{n.APIAddr}
	if t.moving == nil {
		return addresses
	}
	nodes := t.moving.Nodes()
	i := slices.IndexFunc(nodes, func(e topology.Edge) bool { return e.ID == n.Name && e.API != "" })
	if i < 0 || isLocal(n) {
		return addresses
	}
	moved := nodes[i].API
	return slices.Compact(append(addresses, net.JoinHostPort(hostOf(moved), portOf(n.APIAddr)), moved))
}

// edgeAt names the edge that the file being applied puts at a host, if there is just one.
func (t *target) edgeAt(host string) (name string) {
	if t.moving == nil {
		return ""
	}
	for _, e := range t.moving.Nodes() {
		if hostOf(e.API) != host {
			continue
		}
		if name != "" {
			return ""
		}
		name = e.ID
	}
	return name
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// suggestAddresses has the cluster try a file's peer addresses until stop is called. If they have
// all changed, no steward has a leader until then, and so no plan could be committed.
func (a *admin) suggestAddresses(t *topology.Topology) (stop func(), err error) {
	request := &v1.SuggestAddressesRequest{Peers: map[string]string{}}
	for _, e := range t.Nodes() {
		if e.Peer != "" {
			request.Peers[e.ID] = e.Peer
		}
	}
	ctx, stop := context.WithCancel(a.cmd.Context())
	suggest := func() (*v1.SuggestAddressesResponse, error) {
		return adminCall[v1.SuggestAddressesResponse](a, v1.AdminService_SuggestAddresses_FullMethodName, request)
	}
	if len(request.Peers) == 0 {
		return stop, nil
	}
	answer, err := suggest()
	if answer.GetMoved() == 0 {
		return stop, err
	}
	a.patience = movePatience
	go func() {
		for each := time.Tick(time.Second); ; {
			select {
			case <-each:
				_, _ = suggest() // Edges may start late. If this fails, so does the change itself.
			case <-ctx.Done():
				return
			}
		}
	}()
	return stop, nil
}
