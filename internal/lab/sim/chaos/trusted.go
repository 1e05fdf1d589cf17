package chaos

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Some seeds trust every disk, and draw only cuts, pauses, stalls, crashes, clean reboots and power losses. No mix of those
// may lose a record, fence anything or need a command, and a majority of each steward must be enough to go on.

// bareMajorityPatience covers a start, its probes, an election and a check-in, on the slowest network and disks.
const bareMajorityPatience = 10 * time.Second

// blackout cuts the power of the whole fleet, whose network may have died before.
func (t *trial) blackout() bool {
	var unheard time.Duration
	if t.chance(0.5) {
		unheard = t.spell()
		t.saw(partitioned)
		t.later(unheard+pick(t.rand, 0, t.spell()), t.Cut(t.Others(), t.Others()))
	}
	t.later(unheard, func() {
		dark := t.spell()
		for _, m := range t.Machines {
			t.end(m, t.mayReboot(m))
			t.startAfter(m, dark+t.between(time.Millisecond, 2*time.Second))
		}
	})
	return true
}

// leaveMinorityDark ends the faults with a blackout, from which as many of the stewards' members stay away as can be spared.
func (t *trial) leaveMinorityDark() {
	hosts := slices.Clone(t.Plan().Hosts())
	t.rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	for s := range t.Plan().Stewards { // A new one has had no leader to name its voters.
		t.fewestVoters = min(t.fewestVoters, len(t.voters(unit.StewardID(s))))
	}
	t.dark = hosts[:survivorsAllowed(min(len(hosts), t.fewestVoters))]
	t.Logf("FAULT the fleet loses power, and %v stay dark", t.dark)
	t.counts[darkMinorities] += count(len(t.dark) > 0)
	for _, m := range t.Machines {
		t.end(m, true)
	}
	t.mendAll()
	t.RunUntil(t.Net.LastArrival)
	t.await(bareMajorityPatience, "the nodes that have power", func() string {
		for _, id := range t.Active() {
			if e := t.Check.View(t.Serving(id)); !e.Ready && !slices.Contains(t.dark, t.Plan().EdgeOf(id)) {
				return fmt.Sprintf("n%d is not ready: %s", id, e.Waiting)
			}
		}
		return ""
	})
	t.dark = nil
}

// start runs a node, unless it is to stay dark.
func (t *trial) start(id unit.NodeID) {
	if !slices.Contains(t.dark, id) {
		t.Start(id)
	}
}

func (t *trial) demandNoBreak() {
	if seen := t.Check.Counts; seen.Breaks+seen.Fences > 0 {
		t.Check.Fail(check.NeedlessBreak, "faults that trusted disks ride out have cost %d breaks and %d fences", seen.Breaks, seen.Fences)
	}
}

func (t *trial) watchSeats(m *world.Machine) {
	if t.focus != trusted || t.calm {
		return
	}
	for _, s := range t.Node(m.ID).Hosted() {
		if _, index := t.Node(m.ID).Applied(s); index > 0 && m.Disk.Unsynced(disk.LogID{Kind: disk.Replica, N: uint32(s)}) == 0 {
			t.seated[replica{s, m.ID}] = true
		}
	}
}
