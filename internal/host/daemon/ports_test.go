package daemon

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// A start ends with the error of opening the ports, which it does by the newest plan in its log.
func TestKnownIssueARevokedEdgeDoesNotStartAgain(t *testing.T) {
	first := &plan.Plan{Cluster: nodedir.NewClusterID(), Version: 1, Stewards: make([]plan.Steward, 1)}
	first.Nodes = []plan.Node{{Name: "a", PeerAddr: "127.0.0.1:0", APIAddr: "127.0.0.1:0"}}
	folder := must(nodedir.OpenNode(must(nodedir.Found(t.TempDir(), first, time.Hour)).NodeDir(0)))
	start := func(newest *plan.Plan) error {
		log := slog.New(slog.DiscardHandler)
		p := &ports{identity: must(folder.Identity(log)), log: log}
		defer p.close()
		return p.open(newest)
	}
	if err := start(folder.Plan); err != nil {
		t.Fatal("before the revocation:", err)
	}
	revoked := *folder.Plan
	revoked.Keys.Revocations = []plan.Revocation{{Node: 0, Count: 1}}
	err := start(&revoked)
	if err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Fatal("this is no longer a known issue:", err)
	}
	t.Log("expected to fail:", err)
}
