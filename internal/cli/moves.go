package cli

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/host/loopback"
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
	if i < 0 || loopback.RunsIn(t.dir) {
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
	return stop, a.awaitMoved()
}

// awaitMoved waits for the Arbiter's leader. It gives up early if all members have found each other and still have
// none, since only an operator's word helps then. The suggestion outlasts this command, so that the word can reach them.
func (a *admin) awaitMoved() error {
	start := time.Now()
	return persist(a.cmd.Context(), movePatience, func() error {
		_, _, err := a.getPlan(false)
		if status.Code(err) != codes.Unavailable || time.Since(start) < adminPatience {
			return err
		}
		cluster, viewErr := a.getCluster()
		if viewErr != nil || cluster.Stewards[plan.Arbiter].Leader != "" {
			return err
		}
		arbiter := cluster.Stewards[plan.Arbiter]
		advice := fmt.Sprintf("%s. The nodes try the new addresses for ten minutes, but other commands find them only with --api %s beside --dir. %s Then apply the file again",
			status.Convert(err).Message(), topology.ShellWord(a.url), nextAfterMove(arbiter))
		if len(arbiter.Dark) == 0 && (len(arbiter.Waiting) > 0 || 2*len(arbiter.Lost) >= len(arbiter.Voters)) && !cluster.CutOff {
			return status.Error(codes.FailedPrecondition, advice)
		}
		return status.Error(codes.Unavailable, advice)
	}, codes.Unavailable)
}

func nextAfterMove(arbiter *v1.Steward) string {
	if len(arbiter.Waiting) > 0 {
		return fmt.Sprintf("These members wait for your word on their disks: %s. If you have only moved them, run 'headroom attest all' to say that they lost nothing.", someOf(arbiter.Waiting))
	}
	return "Do what 'headroom status' says."
}
