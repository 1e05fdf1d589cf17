package e2e

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/peer"
	"headroom/internal/host/pki"
	"headroom/internal/lab/workload"
)

// impostor stands in an edge's place with its key, and fails the test if it is sent a secret.
type impostor struct {
	t      *testing.T
	secret string
}

func (impostor) Receive(unit.NodeID, []wire.Message) {}

func (i impostor) ServePeer(_ context.Context, _ unit.NodeID, question []byte) ([]byte, error) {
	if bytes.Contains(question, []byte(i.secret)) {
		i.t.Error("a peer has passed the admin's token on")
	}
	return nil, errors.ErrUnsupported
}

func (i impostor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.Contains(r.Header.Get("Authorization"), i.secret) {
		i.t.Errorf("a command has sent the admin's token to %s", r.URL)
	}
	w.WriteHeader(http.StatusUnauthorized)
}

func TestOneEdgesKeyIsNotTheCluster(t *testing.T) {
	c := startConsoleOf(t, edgesOnOneLink(3, "10Gbps")+threeMachines)
	c.do(workload.Kill, "e1")
	p := siteOn(c.cluster).plan
	admin, err := pki.LoadCredential(filepath.Join(c.dir, nodedir.AdminFile))
	check(t, err)
	authority, err := os.ReadFile(filepath.Join(c.folderOf("e1"), "ca.crt"))
	check(t, err)
	quiet, thief := slog.New(slog.DiscardHandler), impostor{t, admin.Token}
	identity, err := pki.LoadIdentity(0, filepath.Join(c.folderOf("e1"), "node.pem"), authority, quiet)
	check(t, err)
	transport, err := peer.New(peer.Config{Identity: identity, Plan: p, Log: quiet})
	check(t, err)
	peers, err := net.Listen("tcp", p.Nodes[0].PeerAddr)
	check(t, err)
	transport.Start(peers, thief)
	defer transport.Close()
	callers, err := net.Listen("tcp", p.Nodes[0].APIAddr)
	check(t, err)
	api := &http.Server{Handler: thief, Protocols: new(http.Protocols), ReadHeaderTimeout: hung}
	api.Protocols.SetHTTP1(true)
	api.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = api.Serve(callers) }()
	defer api.Close()

	forged := placement.Amend(p, func(next *plan.Plan) { next.Tokens = []plan.Token{{Name: "thief", Role: plan.RoleAdmin}} })
	for _, id := range p.Unretired()[1:] {
		transport.Send(id, &wire.NewPlan{Plan: forged})
		_, err := transport.Call(t.Context(), id, nil) // Its answer shows that the plan has arrived.
		check(t, err)
	}
	fails(t, "but running", c.args("fence end e1 --yes")...)
	fails(t, "e1", c.args("put-back e1 --yes")...)
	if out := succeeds(t, c.args("token list")...); strings.Contains(out, "thief") {
		t.Errorf("the tokens are:\n%s", out)
	}
	succeeds(t, c.args("cert revoke e1")...)

	// The operator's own word still reaches an edge and its stewards, through any node.
	c.admits("kept", "e2", "1Gbps")
	succeeds(t, c.args("put-back e2 --yes --edge e3")...)
	c.advises("attest e2") // The stolen edge kept one of its copies.
	succeeds(t, c.args("attest e2 --yes")...)
	check(t, c.prints("have ended", c.fenceAdvice("status e2")+" --yes --edge e3"))
}

func TestEdgesLoseTheirAuthorityOnceNewStewardMachinesHaveTakenOver(t *testing.T) {
	network := edgesOnOneLink(3, "10Gbps")
	c := startConsoleOf(t, network)
	succeeds(t, c.args("apply --yes", writeFile(t, network+threeMachines))...)
	for _, edge := range c.names {
		eventually(t, func() error { return logHas(c.logOf(edge), "(the steward machines)") })
	}
	c.admits("after", "e1", "9Gbps")
}
