package chaos

import (
	"slices"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Some seeds are in the middle of an upgrade. Their nodes move between two releases, either way, until an operator
// finishes it.
const newerRelease = plan.SupportedFeatures

// olderRelease is the version that such a seed begins at. It is the last release's twice as often as the lowest that runs.
func olderRelease(seed uint64) plan.Features {
	if seed%11 < 4 {
		return plan.BaseFeatures
	}
	return newerRelease - 1
}

// upgrade is how far that has got.
type upgrade struct {
	from      plan.Features                 // The cluster is founded at this version.
	installed map[unit.NodeID]plan.Features // The node's next process is of this release.
	finishing bool                          // An operator has proposed the newer version, so no node goes back.
}

// beginsGrown reports whether the first plan may have what plan.GrowthFeatures adds.
func (t *trial) beginsGrown() bool { return t.upgrade.from >= plan.GrowthFeatures }

// release implements rig.Cluster.Release.
func (t *trial) release(id unit.NodeID) plan.Features {
	if t.upgrade.finishing {
		return newerRelease
	}
	return max(t.upgrade.installed[id], t.first.Features)
}

// moveUpgrade restarts a node on the other release, or finishes the upgrade once all run the newer one.
func (t *trial) moveUpgrade() {
	behind := slices.DeleteFunc(t.Others(), func(id unit.NodeID) bool { return t.Node(id) != nil && t.Node(id).Features() == newerRelease })
	switch {
	case t.Plan().Features == newerRelease:
	case t.upgrade.finishing || len(behind) == 0 && !slices.ContainsFunc(t.Originals, (*world.Machine).Up):
		t.upgrade.finishing = true
		t.propose(placement.Amend(t.Plan(), func(next *plan.Plan) { next.Features = newerRelease }))
	case len(behind) > 0 && t.chance(0.85):
		t.install(pick(t.rand, behind...), newerRelease)
	default:
		t.install(t.anyMachine().ID, t.first.Features)
	}
}

func (t *trial) install(id unit.NodeID, release plan.Features) {
	if t.Now() < t.lullUntil {
		return
	}
	t.Logf("n%d gets the release with feature version %d", id, release)
	t.counts[rolledBack] += count(release < t.upgrade.installed[id])
	t.upgrade.installed[id] = release
	t.stopThen(t.Machines[id], func() {})
}

// checkVersion fails a message that a node of the older release could not read, while one may still come back.
func (t *trial) checkVersion(from unit.NodeID, message wire.Message) {
	if t.uses(mixedReleases) && !t.upgrade.finishing && wire.Needs(message) > t.first.Features {
		t.Check.Fail(check.TooNew, "n%d has sent a %T that needs feature version %d", from, message, wire.Needs(message))
	}
}
