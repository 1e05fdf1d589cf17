package pair

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"syscall"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/pki"
	"headroom/verify/doors/rig"
)

func TestATenantsClientFollowsTheLeadOverTLS(t *testing.T) {
	t.Parallel()
	dir, keys, listens := t.TempDir(), map[string]string{}, map[string]string{}
	for _, id := range []string{own, standby, "m"} {
		keys[id], listens[id+".example:7101"] = fmt.Sprintf(`id: %s, peer: %q, api: "%[1]s.example:7101"`, id, rig.FreeAddress(t)), rig.FreeAddress(t)
	}
	_, err := rig.Run(rig.Binary, "init", "--dir", dir, "--topology", rig.WriteFile(t, "network.yaml", fmt.Sprintf(`
max_ttl: 1h
trust_disk: false
tenants: [{id: isp}]
links: [{id: l, capacity: 1Gbps}]
edges: [{%s, paths: {p: [l]}, standby: {%s}}]
stewards: [{%s}]`, keys[own], keys[standby], keys["m"])))
	rig.Check(t, err)
	processes := map[string]*rig.Process{}
	for id := range keys {
		processes[id] = rig.Start(t, rig.Binary, "edge", "--dir", filepath.Join(dir, "nodes", id), "--api-listen", listens[id+".example:7101"])
	}
	connect := func(file string) *client.Client {
		credential, err := pki.LoadCredential(filepath.Join(dir, file))
		rig.Check(t, err)
		config := credential.TLS()
		config.ServerName = "e0.example"
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", listens[address])
		}
		return rig.Connect(t, "https://e0.example:7101", client.Options{TLS: config, Token: credential.Token, Dial: dial, Patience: rig.Hung})
	}
	operator := connect("client.json")
	rig.Eventually(t, func() error {
		e, err := operator.Status.GetEdge(t.Context(), &v1.GetEdgeRequest{})
		return errors.Join(err, rig.Unless(e.GetPair().GetPaired(), "the edge says %v", e))
	})
	_, err = rig.Run(rig.Binary, "token", "add", "isp", "--role", "reserve", "--tenant", "isp", "--out", filepath.Join(dir, "isp.json"), "--dir", dir, "--api", "https://"+listens["m.example:7101"])
	rig.Check(t, err)
	tenant := connect("isp.json")
	rig.Eventually(t, func() error { return once(tenant)(t.Context(), "kept") })
	stopped := make(chan error, 1)
	go func() { stopped <- processes[own].Stop(syscall.SIGTERM) }()
	for running := true; running; {
		running = processes[own].Running()
		_, err = tenant.Get(t.Context(), "kept")
		rig.Check(t, err)
	}
	rig.Check(t, <-stopped)
}
