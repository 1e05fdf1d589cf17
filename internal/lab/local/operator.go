package local

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/host/names"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/lab/workload"
)

// An operator's command is repeated while it finds no edge, no leader or an edge that is still starting, as a person would repeat it.
const (
	operatorPatience = 30 * time.Second
	operatorTry      = 10 * time.Second
	operatorPause    = 50 * time.Millisecond
)

// NeedsAdmin reports whether an event is an operator's command, which needs the cluster's admin credential.
func NeedsAdmin(e workload.Event) bool { return e.Action.OnLink() || e.Action == workload.Unfence }

// setLink does what 'headroom link-down' and 'headroom link-up' do, through any of the edges that run here.
func (c *Cluster) setLink(ctx context.Context, link string, down bool) error {
	request := &v1.SetLinkStateRequest{Link: link, Down: down}
	return command[v1.SetLinkStateResponse](ctx, c, slices.Sorted(maps.Keys(c.processes)), v1.AdminService_SetLinkState_FullMethodName, request)
}

// endFences does what 'headroom fence end --keep-restored --never-again' does. Each edge has only one folder here.
func (c *Cluster) endFences(ctx context.Context, ids []unit.NodeID) error {
	return nodedir.EachNode(ids, func(id unit.NodeID) error {
		request := &v1.EndFencesRequest{Edge: c.folder.Plan.Nodes[id].Name, KeepRestored: true, NeverAgain: true}
		return command[v1.EndFencesResponse](ctx, c, []unit.NodeID{id}, v1.AdminService_EndFences_FullMethodName, request)
	})
}

// command makes one call of the admin service, trying some edges in turn.
func command[A, Q any](ctx context.Context, c *Cluster, through []unit.NodeID, method string, request *Q) error {
	credential, err := pki.LoadCredential(filepath.Join(c.folder.Dir, nodedir.AdminFile))
	if err != nil {
		return err
	}
	client := &http.Client{Transport: &http.Transport{DialContext: names.DialContext, TLSClientConfig: credential.TLS()}, Timeout: operatorTry}
	defer client.CloseIdleConnections()
	for try, began := 0, time.Now(); ; try++ {
		address, scheme := c.folder.Plan.Nodes[through[try%len(through)]].APIAddr, "https"
		if nodedir.IsLoopback(address) {
			scheme = "http"
		}
		r := connect.NewRequest(request)
		r.Header().Set("Authorization", "Bearer "+credential.Token)
		_, err := connect.NewClient[Q, A](client, fmt.Sprintf("%s://%s%s", scheme, address, method)).CallUnary(ctx, r)
		passing := slices.Contains([]connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeFailedPrecondition}, connect.CodeOf(err))
		if err == nil || !passing || ctx.Err() != nil || time.Since(began) > operatorPatience {
			return err
		}
		time.Sleep(operatorPause)
	}
}
