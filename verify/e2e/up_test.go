package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
)

func up(t *testing.T, dir string, args ...string) (*background, []loopback.Edge) {
	t.Helper()
	return upWith(t, binary, dir, args...)
}

func upWith(t *testing.T, program, dir string, args ...string) (*background, []loopback.Edge) {
	t.Helper()
	b := spawnWith(t, func(b *background) { b.Path = program }, append([]string{"up", "--dir", dir}, args...)...)
	eventually(t, func() error { return logHas(b.log, "Live page") })
	edges, err := loopback.ReadEdges(dir)
	check(t, err)
	return b, edges
}

func request(id, path string) *v1.ReserveRequest {
	return &v1.ReserveRequest{Id: id, Path: path, Kbps: 8000, Ttl: durationpb.New(time.Hour)}
}

func listening(e loopback.Edge) bool {
	conn, err := net.Dial("tcp", strings.TrimPrefix(e.API, "http://"))
	return err == nil && conn.Close() == nil
}

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "network.yaml")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// oneLink is a network with an edge for each line of further keys.
func oneLink(edges ...string) string {
	text := "max_ttl: 1h\nlinks: [{id: l, capacity: 100Gbps}]\nedges:\n"
	for i, keys := range edges {
		text += fmt.Sprintf("  - {id: e%d, paths: {p: [l]}, %s}\n", i, keys)
	}
	return text
}

// A stopped cluster has no claim on its ports, so tests that resume one do not run beside others.
func TestUpStopsAndResumes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not yet made")
	first, edges := up(t, dir)
	for _, e := range edges {
		// The very first try is admitted, as the edges are listed only once they can admit.
		answer, err := connect(t, e.API, client.Options{}).Admission.Reserve(t.Context(), request("r1", "iptv"))
		check(t, errors.Join(err, unless(answer.GetAdmitted() != nil, "%s answered %v", e.ID, answer)))
	}
	fails(t, "in use by another", "up", "--dir", dir)
	fails(t, "in use by another", "edge", "--dir", filepath.Join(dir, "nodes", edges[0].ID))
	succeeds(t, "fault", "pause", edges[0].ID, "--dir", dir)
	check(t, first.stop(syscall.SIGINT))
	if _, err := loopback.ReadEdges(dir); err == nil || slices.ContainsFunc(edges, listening) {
		t.Error("edges, or their list, outlived up")
	}

	fails(t, "no local cluster is running", "fault", "kill", "all", "--dir", dir)
	fails(t, "has another topology", "up", "--dir", dir, "--topology", writeFile(t, oneLink("")))
	fails(t, "not a cluster's folder", "up", "--dir", filepath.Dir(dir))
	_, again := up(t, dir)
	if !slices.Equal(edges, again) {
		t.Errorf("the addresses changed from %v to %v", edges, again)
	}
	for _, e := range again {
		_, err := connect(t, e.API, client.Options{}).Get(t.Context(), "r1")
		check(t, err)
	}
}

func TestEdgesDieWithUp(t *testing.T) {
	dir := t.TempDir()
	parent, edges := up(t, dir, "--topology", writeFile(t, oneLink("", "")))
	succeeds(t, "fault", "pause", "e0", "--dir", dir)
	_ = parent.stop(syscall.SIGKILL)
	eventually(t, func() error { return unless(!slices.ContainsFunc(edges, listening), "an edge outlived up") })
	fails(t, "no local cluster is running", "fault", "kill", "all", "--dir", dir)
	up(t, dir)
}

func TestFaultCommand(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, edges := up(t, dir)
	fails(t, "unknown action", "fault", "explode", "edge-001", "--dir", dir)
	fails(t, "unknown target", "fault", "kill", "edge-999", "--dir", dir)
	fails(t, "kill it, stop it or power it off first", "fault", "wipe", "edge-001", "--dir", dir)
	succeeds(t, "fault", "kill", "region:north", "--dir", dir)
	for i, e := range edges {
		if north := i < 3; listening(e) == north {
			t.Errorf("%s: listening is %v once the north is killed", e.ID, north)
		}
	}
	fails(t, "no copy", "fault", "restore", "edge-001", "--dir", dir)

	squatter, err := net.Listen("tcp", strings.TrimPrefix(edges[0].API, "http://"))
	check(t, err)
	fails(t, "address already in use", "fault", "restart", "edge-001", "--dir", dir)
	allow := noForks() // A child that is being started holds the port too.
	err = squatter.Close()
	allow()
	check(t, err)
	succeeds(t, "fault", "restart", "region:north", "--dir", dir)
	for _, e := range edges {
		check(t, unless(listening(e), "%s does not listen once restart has returned", e.ID))
	}
	first := connect(t, edges[0].API, client.Options{})
	_, err = first.Reserve(t.Context(), request("r1", "iptv"))
	check(t, err)

	for action, proof := range map[string]string{"kill": "same-boot", "stop": "closed", "power-off": "trusted-disk"} {
		succeeds(t, "fault", action, "edge-001", "--dir", dir)
		check(t, unless(!listening(edges[0]), "the edge still listens after %s", action))
		succeeds(t, "fault", "restart", "edge-001", "--dir", dir)
		var state *v1.GetEdgeResponse
		eventually(t, func() (err error) {
			state, err = first.Status.GetEdge(t.Context(), &v1.GetEdgeRequest{})
			return errors.Join(err, unless(state.GetReady(), "it is not ready after %s", action))
		})
		check(t, unless(state.Proof == proof, "after %s its proof is %s", action, state.Proof))
	}
}

func TestUpFollowsApplyAndRetire(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, edges := up(t, dir, "--topology", writeFile(t, oneLink("", "", "")))
	awaitEdges := func(want int) {
		t.Helper()
		eventually(t, func() (err error) {
			edges, err = loopback.ReadEdges(dir)
			return errors.Join(err, unless(len(edges) == want, "cluster.json lists %v", edges))
		})
	}
	succeeds(t, "apply", writeFile(t, oneLink("", "", "", "")), "--dir", dir)
	awaitEdges(4)
	_, err := connect(t, edges[3].API, client.Options{}).Reserve(t.Context(), request("r1", "p"))
	check(t, err)

	retired := edges[1]
	succeeds(t, "retire", retired.ID, "--dir", dir)
	awaitEdges(3)
	folder := filepath.Join(dir, "nodes", retired.ID)
	eventually(t, func() error { return logHas(filepath.Join(folder, "edge.log"), "msg=stopped") })

	// Without its data it does not know that it was retired, so its peers must.
	eventually(t, func() error {
		lock, err := nodedir.Lock(nodedir.DataDir(folder))
		if err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(nodedir.DataDir(folder)), lock.Close())
	})
	spawn(t, "edge", "--dir", folder)
	eventually(t, func() error { return logHas(filepath.Join(dir, "nodes", edges[0].ID, "edge.log"), "e1 is retired") })
	// No backup restores it, so it cannot know of any id.
	stranger := connect(t, retired.API, client.Options{})
	eventually(t, func() error {
		answer, err := stranger.Admission.Reserve(t.Context(), request("r2", "p"))
		if err == nil && answer.GetRejected().GetReason() != v1.Reason_REASON_CATCHING_UP {
			t.Fatalf("a node that was turned away answered %v", answer)
		}
		_, err = stranger.Admission.Get(t.Context(), &v1.GetRequest{Id: "r2"})
		return unless(status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), "cannot know yet"), "got %v", err)
	})
}

func TestLogsNameNodesAndStewards(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up(t, dir, "--topology", writeFile(t, oneLink("")))
	eventually(t, func() error {
		return logHas(filepath.Join(dir, "nodes", "e0", "edge.log"), "msg=leading edge=e0 steward=default-s1")
	})
}
