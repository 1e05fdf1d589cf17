package cli

import (
	"bytes"
	"path/filepath"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// A change of the plan names the digest of the version before it, so only the very same bytes can take it.
func TestAnAddedNodesFolderHasThePlanJustAsTheClusterHasIt(t *testing.T) {
	const first = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges:\n- {id: e0, peer: '127.0.0.1:7100', api: '127.0.0.1:7200', paths: {p: [a]}}\n"
	const second = "- {id: e1, peer: '127.0.0.1:7101', api: '127.0.0.1:7201', paths: {p: [a]}}\n"
	e, a := newScriptedEdge(t)
	e.plan = placement.Found(parseTopology(t, first), "test")
	e.propose = func(next *plan.Plan) error { next.Author, e.plan = "alice", next; return nil }
	folder := foundSigned(t, e, a)
	twoEdges := parseTopology(t, first+second)
	_, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		next, _, err := placement.Change(old, twoEdges, plan.FirstFounding+1)
		return next, err
	})
	if err != nil {
		t.Fatal(err)
	}
	added, err := nodedir.OpenNode(filepath.Join(filepath.Dir(folder.NodeDir(0)), "e1"))
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(codec.Marshal(added.Plan), codec.Marshal(e.plan)) {
		t.Errorf("the folder has version %d by %q, and the cluster %d by %q", added.Plan.Version, added.Plan.Author, e.plan.Version, e.plan.Author)
	}
}
