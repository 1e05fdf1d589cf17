package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/pki"
	"headroom/verify/doors/rig"
)

// seed tells a gateway of one edge, which serves TLS on loopback. A topology cannot say that.
type seed struct {
	v1.UnimplementedDirectoryServiceServer
	url         string
	revocations atomic.Uint32
}

func (s *seed) GetDirectory(context.Context, *v1.GetDirectoryRequest) (*v1.GetDirectoryResponse, error) {
	edge := &v1.DirectoryNode{Id: "e1", Url: s.url, Subscribers: []string{"10.1.0.0/16"}, Revocations: s.revocations.Load()}
	return &v1.GetDirectoryResponse{Directory: &v1.Directory{Version: 1 + edge.Revocations, Nodes: []*v1.DirectoryNode{edge, {Id: "impostor", Url: s.url}}}}, nil
}

func TestAGatewayWithTLSPassesOnOnlyItsCallersTokens(t *testing.T) {
	t.Parallel()
	dir, files, edgeAddress, address := t.TempDir(), t.TempDir(), rig.FreeAddress(t), rig.FreeAddress(t)
	headroom := func(args ...string) string {
		t.Helper()
		out, err := rig.Run(rig.Binary, append(args, "--dir", dir)...)
		rig.Check(t, err)
		return out
	}
	headroom("init", "--topology", rig.WriteFile(t, "network.yaml", fmt.Sprintf(`
max_ttl: 1h
trust_disk: true
classes: [{id: tv}]
tenants: [{id: isp, classes: [tv]}]
links: [{id: up1, capacity: 1Gbps}]
edges: [{id: e1, region: a, peer: %q, api: "e1.example:7101", subscribers: [10.1.0.0/16], paths: {p: [up1]}}]`, rig.FreeAddress(t))))
	rig.Start(t, rig.Binary, "edge", "--dir", filepath.Join(dir, "nodes", "e1"), "--api-listen", edgeAddress).AwaitListening(edgeAddress)

	l, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Check(t, err)
	directory, server := &seed{url: "https://" + edgeAddress}, grpc.NewServer()
	v1.RegisterDirectoryServiceServer(server, directory)
	go func() { _ = server.Serve(l) }()
	defer server.Stop()

	host, _, _ := net.SplitHostPort(address)
	cert, url := filepath.Join(files, "gateway.pem"), "https://"+address
	headroom("cert", "gateway", host, "--out", cert)
	g := rig.Start(t, rig.Binary, "gateway", "--listen", address, "--cert", cert, "--api", l.Addr().String(), "--credential", filepath.Join(dir, "admin.json"))
	g.AwaitListening(address)
	own, err := pki.LoadCredential(filepath.Join(dir, "client.json"))
	rig.Check(t, err)
	_, err = rig.Connect(t, url, client.Options{TLS: own.TLS(), Token: own.Token, Edge: "e1", Patience: rig.Hung}).Reserve(t.Context(), reserveOf("ours"))
	rig.Check(t, err)
	headroom("token", "add", "isp", "--role", "reserve", "--tenant", "isp", "--out", filepath.Join(files, "isp.json"), "--api", url)
	tenant, err := pki.LoadCredential(filepath.Join(files, "isp.json"))
	rig.Check(t, err)

	web := &http.Client{Transport: &http.Transport{TLSClientConfig: own.TLS()}}
	const get, list = v1.AdmissionService_Get_FullMethodName, v1.AdmissionService_List_FullMethodName
	for _, c := range []struct {
		path, body, subscriber string
		want                   [4]string // With no token, a made-up one, the tenant's and the client token.
	}{
		{"/healthz", "", "", [4]string{"200", "200", "200", "200"}},
		{"/metrics", "", "", [4]string{"401 ", "401 ", "403 ", "headroom_gateway_certificate_expiry"}},
		{get, `{"id":"ours"}`, "10.1.0.7", [4]string{"401 ", "401 ", "404 ", "up1"}},
		{list, `{"owner":"home"}`, "", [4]string{"401 ", "401 ", `"reservations":[]`, "ours"}},
		{"/gate?id=v&path=p&kbps=1&ttl=30s", "", "10.1.0.7", [4]string{"401 ", "401 ", "204 ", "204 "}},
		{v1.AdminService_GetPlan_FullMethodName, "{}", "", [4]string{"401 ", "401 ", "403 ", "403 "}},
	} {
		for i, authorization := range []string{"", "Bearer made-up", "Bearer " + tenant.Token, "Bearer " + own.Token} {
			if err := has(fetch(web, url+c.path, c.body, "Authorization", authorization, api.SubscriberHeader, c.subscriber), c.want[i]); err != nil {
				t.Errorf("%s with token %d: %v", c.path, i, err)
			}
		}
	}
	getAt := func(edge string) string {
		return fetch(web, url+get, `{"id":"ours"}`, "Authorization", "Bearer "+own.Token, api.EdgeHeader, edge)
	}
	rig.Check(t, has(getAt("impostor"), "503", "e1 answers there"))

	shakeHands := func(name string) error {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: own.TLS().RootCAs, ServerName: name})
		if err != nil {
			return err
		}
		return conn.Close()
	}
	rig.Check(t, os.WriteFile(cert, []byte("-----BEGIN"), 0o600))
	rig.Eventually(t, func() error {
		rig.Check(t, shakeHands(host))
		return has(g.Output(), "keeping what the file last held")
	})
	headroom("cert", "gateway", host, "renewed.example", "--out", cert)
	rig.Eventually(t, func() error { return shakeHands("renewed.example") })

	directory.revocations.Add(1)
	rig.Eventually(t, func() error { return has(getAt("e1"), "503", "has been revoked") })
}

func TestAGatewayOpensNoClusterToStrangers(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	out, err := rig.Run(rig.Binary, "gateway", "--dir", c.Dir, "--listen", ":0")
	rig.Check(t, errors.Join(rig.Unless(err != nil, "it served plain text off loopback"), has(out, "give --cert")))

	address, cert := rig.FreeAddress(t), filepath.Join(t.TempDir(), "gateway.pem")
	host, _, _ := net.SplitHostPort(address)
	c.Headroom("cert", "gateway", host, "--out", cert)
	rig.Start(t, rig.Binary, "gateway", "--dir", c.Dir, "--listen", address, "--cert", cert).AwaitListening(address)
	own, err := pki.LoadCredential(filepath.Join(c.Dir, "client.json"))
	rig.Check(t, err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: own.TLS()}}
	rig.Check(t, has(fetch(web, "https://"+address+"/gate?id=v&path=p&kbps=1", "", "Authorization", "Bearer made-up", api.EdgeHeader, "e1"), "403", "checks no token"))
}
