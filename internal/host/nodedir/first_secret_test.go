package nodedir

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

func TestOnlyANewClustersStewardMachinesShareASecret(t *testing.T) {
	p := &plan.Plan{Cluster: NewClusterID(), Version: 1, Features: plan.SupportedFeatures, MachinesOnly: true, Nodes: []plan.Node{named("a"), named("m1"), named("m2")}, Stewards: make([]plan.Steward, 1)}
	p.Nodes[1].StewardMachine, p.Nodes[2].StewardMachine = true, true
	c, another := must(Found(t.TempDir(), p, time.Hour)), must(Found(t.TempDir(), p, time.Hour))
	of := func(c *Cluster, id unit.NodeID) proof.Secret {
		return must(must(OpenNode(c.NodeDir(id))).FirstSecret())
	}
	if of(c, 0) != (proof.Secret{}) || of(c, 1) != of(c, 2) || of(c, 1) == of(another, 1) {
		t.Errorf("the edge has %x, the machines %x and %x, and another cluster's %x", of(c, 0), of(c, 1), of(c, 2), of(another, 1))
	}
	if mode := must(os.Stat(filepath.Join(c.NodeDir(1), secretFile))).Mode(); mode != private {
		t.Errorf("its file has the mode %v", mode)
	}
}
