package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

// These pass for as long as the issues in docs/known-issues.md show.

func TestKnownIssueATokensNameNeedNotBeUTF8(t *testing.T) {
	for name, passes := range map[string]bool{"m\nller": false, "m\xfcller": true} {
		var out strings.Builder
		code := Run(t.Context(), []string{"token", "add", name, "--role", "operate", "--dir", t.TempDir()}, nil, &out, &out)
		if strings.Contains(out.String(), "is not a cluster's folder") != passes { // It looks at the folder once it has taken the name.
			t.Errorf("%q gives the exit status %d: %s", name, code, &out)
		}
	}
}

// The edge's only circuit turns out to lie in a duct that is out. In the control the edge has a way round.
func TestKnownIssueApplyDoesNotRehearseAnInventoryThatCutsAnEdgeOff(t *testing.T) {
	const inventory = `max_ttl: 1h
nodes: [{id: head}, {id: far}, {id: e0, edge: true}]
services: [{id: tv, from: [head]}]
circuits:
  - {id: other, ends: [head, far], capacity: 1Gbps, ducts: [river]}
  - {id: A, ends: [head, e0], capacity: 1Gbps, ducts: [%s]}
%s`
	for wayRound, rehearsed := range map[string]bool{"": false, "  - {id: B, ends: [head, e0], capacity: 1Mbps, metric: 9}": true} {
		inDuct := func(duct string) *topology.Topology {
			return sure(routing.Parse("inventory", fmt.Appendf(nil, inventory, duct, wayRound)))
		}
		now := unit.TimeOf(time.Now())
		old, refused, err := placement.OrderOutages(placement.Found(inDuct("road"), "test"), []placement.OutageOrder{{Name: "river"}}, "", now)
		if err := cmp.Or(err, errors.Join(refused...)); err != nil {
			t.Fatal(err)
		}
		next, _, err := placement.Change(old, inDuct("river"), now)
		if err != nil || (len(placement.Isolated(next)) > 0) == rehearsed {
			t.Fatalf("the wrong edges are cut off: %v", err)
		}
		if p := (&proposal{old: old, next: next}); p.needsRehearsal() != rehearsed {
			t.Errorf("with the way round %q, it is not %t that the change is rehearsed", wayRound, rehearsed)
		}
	}
}

// A node's folder has the plan from when it was made, which lists no signer if that was before the upgrade.
// Every change that a command makes goes the same way, that of refound included.
func TestKnownIssueARescueOfAnUpgradedClusterDoesNotBelieveItsTopology(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		e, a := newEdgeToUpgrade(t)
		if e.plan = withAddresses(e.plan); upgraded {
			e.plan.Features = plan.BaseFeatures
		}
		node := sure(nodedir.OpenNode(foundSigned(t, e, a).NodeDir(0)))
		if upgraded {
			if err := a.finishUpgrade(true); err != nil {
				t.Fatal(err)
			}
		}
		a.to.dir = t.TempDir()
		if err := nodedir.BeginRescue(a.to.dir, node); err != nil {
			t.Fatal(err)
		}
		a.startAgainWith(filepath.Join(a.to.dir, nodedir.RescueCredential))
		if _, err := changeWait(a); (err != nil) != upgraded || upgraded && !strings.Contains(err.Error(), "cannot be believed") {
			t.Errorf("it is %t that the cluster was upgraded, and a change gives %v", upgraded, err)
		}
	}
}
