package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// startEdge runs a node with its API on any free port, and returns that host:port.
func startEdge(t *testing.T, folder string, args ...string) (*background, string) {
	t.Helper()
	return startEdgeWith(t, nil, folder, args...)
}

func startEdgeWith(t *testing.T, env []string, folder string, args ...string) (*background, string) {
	t.Helper()
	b := spawnWith(t, func(b *background) { b.Env = append(os.Environ(), env...) }, append([]string{"edge", "--dir", folder, "--api-listen", "127.0.0.1:0", "--log-format", "json"}, args...)...)
	eventually(t, func() error { return logHas(b.log, `"msg":"listening"`) })
	log, err := os.ReadFile(b.log)
	check(t, err)
	return b, string(regexp.MustCompile(`"api":"([^"]+)"`).FindSubmatch(log)[1])
}

// spareAddresses returns nodes whose ports stay free until the test ends. Nothing claims the ports
// of edges that are started by hand, so these come from the block that a running cluster holds.
func spareAddresses(t *testing.T, nodes int) []plan.Node {
	t.Helper()
	network, err := topology.Parse("holder", []byte(oneLink("")))
	check(t, err)
	holder, err := nodedir.OpenCluster(startCluster(t, network).dir)
	check(t, err)
	grown := &plan.Plan{Nodes: slices.Concat(holder.Plan.Nodes, make([]plan.Node, nodes))}
	check(t, loopback.AssignAddresses(holder.Plan, grown))
	return grown.Nodes[len(holder.Plan.Nodes):]
}

func TestDeployFromInit(t *testing.T) {
	t.Parallel()
	// The API's addresses are off loopback, which is what turns on TLS. Nothing connects to them.
	var keys []string
	for i, n := range spareAddresses(t, 3) {
		keys = append(keys, fmt.Sprintf("peer: %q, api: 'e%d.example:7101'", n.PeerAddr, i))
	}
	dir, file := t.TempDir(), writeFile(t, trusted+"\n"+oneLink(keys...))
	fails(t, "does not state trust_disk", "init", "--dir", dir, "--topology", writeFile(t, oneLink(keys...)))
	fails(t, "needs both a peer and an api address", "init", "--dir", dir, "--topology", writeFile(t, oneLink(keys[0], "")))
	succeeds(t, "init", "--dir", dir, "--topology", file)
	fails(t, "not empty", "init", "--dir", dir, "--topology", file)
	fails(t, "edges on other machines", "up", "--dir", dir)

	var first *background
	var address string
	for i := 2; i >= 0; i-- {
		machine := t.TempDir()
		check(t, os.CopyFS(machine, os.DirFS(filepath.Join(dir, "nodes", fmt.Sprint("e", i)))))
		first, address = startEdge(t, machine)
	}
	fails(t, "no local cluster is running", "fault", "kill", "e0", "--dir", dir)
	credential, err := pki.LoadCredential(filepath.Join(dir, nodedir.ClientFile))
	check(t, err)
	trusted := client.Options{TLS: credential.TLS(), Token: credential.Token}
	_, err = connect(t, "https://"+address, trusted).Reserve(t.Context(), request("r1", "p"))
	check(t, err)
	_, err = connect(t, "https://"+address, client.Options{TLS: credential.TLS()}).Admission.Reserve(t.Context(), request("r2", "p"))
	if status.Code(err) != codes.Unauthenticated {
		t.Errorf("without a token: got %v", err)
	}
	if _, err = connect(t, "http://"+address, trusted).Admission.Reserve(t.Context(), request("r2", "p")); err == nil {
		t.Error("the API answered without TLS")
	}

	// The machine is lost, and another takes its place.
	check(t, first.stop(syscall.SIGTERM))
	spare := t.TempDir()
	succeeds(t, "cert", "issue", "e0", spare, "--dir", dir)
	_, address = startEdge(t, spare)
	_, err = connect(t, "https://"+address, trusted).Reserve(t.Context(), request("r3", "p"))
	check(t, err)
}

func TestForeignNodeIsTurnedAway(t *testing.T) {
	t.Parallel()
	network, err := topology.Parse("ours", []byte(oneLink("", "", "")))
	check(t, err)
	ours := startCluster(t, network)
	folder, err := nodedir.OpenCluster(ours.dir)
	check(t, err)

	// Another cluster, founded with the very same names and addresses.
	var keys []string
	for _, n := range folder.Plan.Nodes {
		keys = append(keys, fmt.Sprintf("peer: %q, api: %q", n.PeerAddr, n.APIAddr))
	}
	theirs := t.TempDir()
	succeeds(t, "init", "--dir", theirs, "--topology", writeFile(t, oneLink(keys...)))
	_, stranger := startEdge(t, filepath.Join(theirs, "nodes", "e1"), "--peer-listen", "127.0.0.1:0")
	eventually(t, func() error { return logHas(ours.logOf("e0"), "turned a peer away") })
	answer, err := connect(t, stranger, client.Options{}).Admission.Reserve(t.Context(), request("r2", "p"))
	if answer.GetRejected().GetReason() != v1.Reason_REASON_CATCHING_UP {
		t.Errorf("a node that was turned away answered %v, %v", answer, err)
	}
	_, err = ours.clients["e1"].Reserve(t.Context(), request("r1", "p"))
	check(t, err)
}
