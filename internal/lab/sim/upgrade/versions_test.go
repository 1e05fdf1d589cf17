package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/migrate"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/lab/sim/world"
)

// Each of these archives has four edges and three steward machines, e4 to e6, on trusted disks. The edges took every kind of
// call, with groups and, from feature version 6, as two tenants. e1 holds 6 of the 10 Gbps of the link core, and e2 has a volume
// of older events, except in 6ead4b46-at-6. The topology was changed once. Then e3 died and an operator freed its quota, and e0
// lost its disk and has a fence. e2 and e6 were stopped cleanly, and the others were killed. Never write one again.
var versions = map[string]plan.Features{
	"207a44ba":      8, // Its logs have a journal, each edge has an id with a sequence, and it has the admin's key.
	"6ead4b46":      7,
	"6ead4b46-at-6": 6, // f3e7481d founded it, and nobody ran finish-upgrade.
	"6ead4b46-at-5": 5, // The same goes for 36f29d99.
	"f3e7481d":      6,
}

const (
	fenced, holder, busy, freed unit.NodeID = 0, 1, 2, 3
	aMachine                    unit.NodeID = 4
)

func atEachVersion(t *testing.T, test func(c *cluster, version plan.Features)) {
	for release, version := range versions {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := unpack(t, release)
			c.memory = 16 << 20 // The older events are then only in the volumes.
			test(c, version)
		})
	}
}

func (c *cluster) expectAllKept() {
	c.t.Helper()
	for _, id := range []unit.NodeID{fenced, holder, busy} {
		c.expectListed(id, id == fenced)
		if fences := c.node(id).Edge().Fences; (len(fences) == 1) != (id == fenced) {
			c.t.Errorf("e%d has the fences %+v", id, fences)
		}
	}
	c.expect(freed, call.Request{Op: call.Get, ID: "early-r0"}, call.NotFound)
	c.expect(busy, reserve("over", "p", 4*unit.Gbps), call.Rejected)
}

func (c *cluster) finishUpgrade() {
	c.t.Helper()
	next := placement.Amend(c.node(aMachine).Plan(), func(p *plan.Plan) { p.Features = plan.SupportedFeatures })
	if old := c.node(aMachine).Plan(); old.WantsSeal() {
		admin, err := pki.LoadCredential(filepath.Join(c.folders[0].Dir, "..", nodedir.AdminFile))
		check(c.t, err)
		next.Sign(old, admin.SigningKey)
	}
	for _, m := range c.Machines[aMachine:] {
		m.Do(func() { _ = c.node(m.ID).ProposePlan(next) }) // Only the leader takes it.
	}
	if c.Run(5 * time.Second); !c.node(holder).Plan().Allows(plan.SupportedFeatures) {
		c.t.Fatal("the upgrade is not finished")
	}
}

func TestTheFoldersOfEachFeatureVersionOpenWhole(t *testing.T) {
	atEachVersion(t, func(c *cluster, version plan.Features) {
		c.restart((*world.Machine).PowerOff)
		c.expectAllKept()
		for _, id := range []unit.NodeID{fenced, holder, busy} {
			c.expectEvents(id)
		}
		c.restart((*world.Machine).Kill)
		c.expectAllKept()
		c.finishUpgrade()
		c.restart((*world.Machine).PowerOff)
		c.expectAllKept()
		if version >= plan.GrowthFeatures {
			late := reserve("late-box", "p", 100)
			late.Op, late.Sequence = call.Ensure, 1
			c.expect(holder, late, call.Overtaken)
		}
		c.expect(holder, call.Request{Op: call.Release, ID: "big"}, call.OK)
		c.Run(2 * time.Second)
		c.expect(busy, reserve("moved", "p", 3*unit.Gbps), call.OK)
	})
}

func TestTheBackupsOfEachFeatureVersionRestoreAWipedEdge(t *testing.T) {
	for _, converted := range []bool{false, true} {
		atEachVersion(t, func(c *cluster, _ plan.Features) {
			if converted {
				c.restart((*world.Machine).PowerOff)
				c.Run(time.Minute)
			}
			c.Machines[busy].PowerOff()
			c.Machines[busy].Disk.Wipe()
			c.restart((*world.Machine).PowerOff)
			c.expectListed(busy, converted) // Until it has run again, its copies are closed.
			c.expectEvents(busy)
		})
	}
}

// Version 7 adds the links' names to the books, and gives each edge's copies a key that its backups do not have.
func TestAConvertedClusterGetsWhatVersion7NeedsWithoutAnOperator(t *testing.T) {
	atEachVersion(t, func(c *cluster, _ plan.Features) {
		c.restart((*world.Machine).PowerOff)
		c.Run(time.Minute)
		home, _ := c.node(holder).Plan().Home(holder)
		forgetful := *c.node(holder).Plan()
		forgetful.Links = slices.Repeat([]plan.Link{{Name: "another", Reuses: 1, Steward: home}}, len(forgetful.Links))
		for _, m := range c.Machines[aMachine:] {
			legacy := c.node(m.ID).Legacy(home, &forgetful)
			if len(legacy.Debts.Arrears) == 0 || len(legacy.Keys) != int(aMachine) {
				c.t.Errorf("the books on e%d name %d charges, and have %d keys", m.ID, len(legacy.Debts.Arrears), len(legacy.Keys))
			}
			for _, k := range legacy.Keys {
				if !k.Key.Covered && k.Key.From != (unit.Mark{}) {
					c.t.Errorf("a copy of e%d would still be taken without a proof", k.Node)
				}
			}
		}
	})
}

// The edge is killed and parted from its home after so many of its lists have got there. The third has the new key.
func TestCopiesAreGoodAtEachStepFromAKeyThatBackupsHad(t *testing.T) {
	for lists := range 4 {
		c := unpack(t, "f3e7481d")
		var seen []uint32
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			return from == holder && slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool {
				told, ok := part.(*wire.ListBackups)
				if ok && len(seen) < lists && !slices.Contains(seen, told.List.Change) {
					seen = append(seen, told.List.Change)
				}
				return ok && !slices.Contains(seen, told.List.Change)
			})
		}
		c.restart((*world.Machine).PowerOff)
		edge := c.Machines[holder]
		edge.Shuns = c.node(holder).Plan().Hosts()
		edge.Kill()
		check(t, edge.Start())
		c.Run(time.Second)
		c.expect(holder, reserve("last", "p", 1), call.OK)
		c.Run(2 * time.Second)
		edge.PowerOff()
		edge.Disk.Wipe()
		edge.Shuns, c.Net.Blocked = nil, nil
		check(t, edge.Start())
		c.Run(10 * time.Second)
		for _, id := range []string{"big", "last"} {
			c.expect(holder, call.Request{Op: call.Get, ID: id}, call.OK)
		}
		if len(seen) != lists {
			t.Errorf("home got %d lists, not %d", len(seen), lists)
		}
	}
}

func TestOnlyAFolderBelowTheLowestVersionWaitsForItsCluster(t *testing.T) {
	atEachVersion(t, func(c *cluster, version plan.Features) {
		for _, folder := range c.folders {
			old := migrate.OpenUnfinished(nodedir.LogDir(folder.Dir), folder.ID, folder.Plan)
			if (old != nil) != (version < plan.BaseFeatures) || old != nil && (old.Plan.Features != version || old.Plan.Version < 2) {
				c.t.Errorf("%s opens as %+v", folder.Name(), old)
			}
			emptied := filepath.Join(folder.Dir, "emptied")
			if check(c.t, os.Mkdir(emptied, 0o700)); migrate.OpenUnfinished(emptied, folder.ID, folder.Plan) != nil {
				c.t.Errorf("%s waits with nothing to lose", folder.Name())
			}
		}
	})
}
