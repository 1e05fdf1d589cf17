package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/lab/sim/world"
)

// focus is a set of the areas in which bugs have turned up. Over half of the seeds keep to one, and
// strike there several times as often: those bugs needed three or four faults within a second.
type focus uint16

const (
	disks       focus = 1 << iota // lost disks, witnesses and fences
	clones                        // moves, clones whose originals go on, and the ending of doubt
	clocks                        // steps and suspensions
	members                       // replicas and plans
	refoundings                   // all that may befall one edge while its steward forgets it
	medleys                       // see medley.go
	vigil                         // one edge is alone for many minutes
	trusted                       // see trusted.go
	lists                         // see lists.go
	tails                         // see tails.go
	cabinets                      // see alone.go
	couples                       // see pairs.go
)

// drawFocus makes a seed's first draws.
func drawFocus(r *rand.Rand) focus {
	switch share := r.Float64(); {
	case share < 0.2:
		return trusted
	case share < 0.212:
		return vigil
	case share < 0.25:
		return tails
	case share < 0.32:
		return cabinets
	}
	return pick(r, 0, 0, 0, 0, 0, disks, disks, clones, clones, clocks, lists, members, members, refoundings, refoundings, refoundings, medleys, medleys, medleys, medleys)
}

// oneEdge reports whether the seed keeps to one edge, which holds no replica if that can be helped.
func (t *trial) oneEdge() bool { return t.focus&(refoundings|medleys|couples) != 0 }

// longTerms reports whether the seed plays one story in a small cluster, whose fences would outlast any patience.
func (t *trial) longTerms() bool { return t.focus.longTerms() }

func (f focus) longTerms() bool { return f == vigil || f == tails }

// fault is one kind of trouble. Its strike reports whether it found a way to happen.
type fault struct {
	name   string
	weight int
	focus  focus
	strike func(*trial) bool
}

// refoundingPlots also strike on a clock of their own, in every seed that has their focus.
var refoundingPlots = []fault{
	{"refounding behind an edge's back", 1, refoundings, (*trial).refoundBehindItsBack},
	{"refounding while a doubt is ended", 1, refoundings, (*trial).keepAcrossRefounding},
	{"start from an old sealed log", 3, clones | disks | refoundings, (*trial).restartFromSealed},
}

// cabinetPlots do so too.
var cabinetPlots = []fault{
	{"reboot while cut off", 4, cabinets | trusted | clocks, (*trial).rebootCutOff},
	{"disk lost while going on alone", 3, cabinets, (*trial).loseDiskAlone},
	{"dark cabinet replaced", 2, cabinets | clones, (*trial).replaceDarkCabinet},
	{"dead edge freed that boots cut off", 1, cabinets, (*trial).forfeitCutOff},
}

var faults = append([]fault{
	{"bad network", 3, clones | disks | clocks | members | refoundings | trusted | lists, (*trial).badNetwork},
	{"partition", 4, cabinets | clones | disks | clocks | members | refoundings | trusted, (*trial).partition},
	{"one-way partition", 3, clones | disks | members | refoundings | trusted | lists, (*trial).oneWayPartition},
	{"pause", 3, clocks | trusted, (*trial).pause},
	{"pause in mid-step", 3, members | trusted, (*trial).pauseInStep},
	{"crash", 4, clones | disks | clocks | members | refoundings | trusted | lists, (*trial).crash},
	{"crash in mid-step", 4, cabinets | clones | disks | members | trusted | lists, (*trial).crashInStep},
	{"crash of many", 1, disks | members | trusted, (*trial).crashMany},
	{"clean stop", 2, cabinets | clones | disks | members | refoundings | trusted | lists, (*trial).stop},
	{"power loss in a clean stop", 2, cabinets | clones | members | trusted, (*trial).cutStopShort},
	{"blackout", 2, cabinets | clocks | members | trusted, (*trial).blackout},
	{"stalled disk", 2, cabinets | members | trusted, func(t *trial) bool { return t.breakDisk(world.Stalled) }},
	{"full disk", 2, 0, func(t *trial) bool { return t.breakDisk(world.Full) }},
	{"corrupt log", 2, disks | members, (*trial).corrupt},
	{"wiped disk", 2, clones | disks | clocks | members | refoundings | lists, (*trial).wipe},
	{"old copy", 2, disks | members | refoundings, (*trial).restoreCopy},
	{"rollback in place", 4, cabinets | disks | members | refoundings | lists, (*trial).rollBack},
	{"zeroed tail", 3, clones | disks, (*trial).zeroTail},
	{"snapshot put back while cut off", 3, cabinets | clones | disks | refoundings, (*trial).undoUnheard},
	{"clone", 4, clocks | clones | members | refoundings, (*trial).clone},
	{"planned move", 2, clones | refoundings, (*trial).move},
	{"disk that dies", 2, cabinets | clones | disks | refoundings, (*trial).replaceDeadDisk},
	{"two starts from one closed disk", 3, clones | refoundings, (*trial).startTwice},
	{"crash behind a stalled disk", 4, clones | disks | members | trusted, (*trial).crashUnsynced},
	{"messages that outlive a run", 4, clones | disks | refoundings, (*trial).outliveRun},
	{"return that outlives a run", 3, cabinets | trusted, (*trial).returnLate},
	{"wipe while cut off", 2, disks | refoundings, (*trial).wipeUnshipped},
	{"disk lost in a rush", 1, disks, (*trial).loseDiskInRush},
	{"incarnations that backups miss", 2, disks | refoundings, (*trial).liveUnseen},
	{"rollback that changes sides", 3, members, (*trial).forgetCommits},
	{"rollback while cut off", 3, disks, (*trial).undoChanges},
	{"clock step", 3, cabinets | disks | clocks, (*trial).stepClock},
	{"clock slew", 3, clocks, (*trial).slewClock},
	{"sound clocks corrected", 2, clocks | trusted, (*trial).wander},
	{"lopsided delay", 3, clocks | trusted, (*trial).lopsidedDelay},
	{"boot before its connections open", 3, clocks | trusted, (*trial).bootUnconnected},
	{"suspension", 2, clocks, (*trial).suspend},
	{"suspension of many", 1, clocks, (*trial).suspendMany},
	{"freezes under a wrong clock", 3, clocks, (*trial).freezeOften},
	{"fibre cut", 6, disks | clones | members | refoundings | trusted, (*trial).cutFibre},
	{"plan change", 4, cabinets | disks | members | refoundings | trusted | lists, (*trial).changePlan},
	{"retirement", 3, members | refoundings, (*trial).retire},
	{"fence ended", 4, cabinets | clones | disks | members | refoundings | lists, (*trial).endFence},
	{"dead edge freed", 1, cabinets | clones | disks | refoundings, (*trial).forfeit},
	{"disks vouched for", 2, cabinets | disks | members, (*trial).vouchForDisks},
	{"dark backups given up", 3, clones | disks | refoundings | lists, (*trial).giveUpBackups},
	{"disk declared put back", 1, disks | members, (*trial).declarePutBack},
	{"refounding", 1, cabinets | disks | members | refoundings | lists, (*trial).destroyAndRefound},
	{"failover and back", 4, clones | refoundings, (*trial).failOverAndBack},
	{"failover that fails", 3, clones | refoundings, (*trial).failOverInVain},
	{"two runs with different witnesses", 3, clones | disks | refoundings, (*trial).splitWitnesses},
	{"monotonic clock shifted", 2, clocks, (*trial).shiftClock},
	{"backup that answers late", 2, disks | refoundings, (*trial).fetchLate},
	{"backup that is stopped", 8, lists, (*trial).outlastBackup},
	{"second loss after a fence's end", 3, disks | refoundings, (*trial).loseTwice},
	{"narrow line", 3, clones | disks | members | trusted, (*trial).narrowLine},
	{"copy over a narrow line", 2, clones | disks, (*trial).copyOverNarrowLine},
	{"copies that cannot be read", 3, clones | disks | lists, (*trial).failReads},
	{"plan that cannot be read", 1, members | refoundings, (*trial).failPlanReads},
	{"snapshot of many taken", 2, members, (*trial).putBackAmidFaults},
	{"many put back as declared", 1, members | refoundings, (*trial).putBackAsDeclared},
	{"restart with the log open", 1, cabinets | trusted, (*trial).restart},
}, slices.Concat(refoundingPlots, cabinetPlots)...)

// startFaults picks this run's kinds of fault, and lets them strike until the calm.
func (t *trial) startFaults() {
	r := t.rand
	if t.focus == medleys {
		t.every(700*time.Millisecond, &t.calm, t.orderImage)
		t.After(t.between(300*time.Millisecond, 2*time.Second), t.startMedleys)
		return
	}
	share, gap := pick(r, 0.15, 0.3, 0.3, 0.5, 1), t.millis(200, 500, 1000, 2000)
	if t.focus != 0 {
		share, gap = pick(r, 0.3, 0.5, 0.8), t.millis(60, 120, 250, 400)
	}
	if t.focus == lists {
		share, gap = 0.8, t.millis(700, 1500)
	}
	if t.focus == cabinets {
		share, gap = pick(r, 0.5, 0.8), t.millis(400, 800, 1500)
		t.every(3*time.Second, &t.calm, func() { t.inflict(pick(r, cabinetPlots...)) })
	}
	areas := t.focus
	if t.focus == couples {
		areas, gap = 0, t.millis(1000, 3000)
	}
	if t.focus == refoundings {
		areas = pick(r, refoundings, refoundings, refoundings, clocks, members, 0) // The plots meet the other kinds of fault too.
		share, gap = pick(r, 0.15, 0.3, 0.5), t.millis(200, 500, 1500, 4000)
		t.After(t.between(500*time.Millisecond, 2*time.Second), func() {
			t.every(t.millis(1000, 2000), &t.calm, func() { t.inflict(pick(r, refoundingPlots...)) })
		})
	}
	var mix []fault
	for len(mix) == 0 {
		for _, f := range faults {
			if f.focus&areas == areas && t.chance(share) {
				mix = append(mix, slices.Repeat([]fault{f}, f.weight)...)
			}
		}
	}
	t.every(min(2*gap, 700*time.Millisecond), &t.calm, t.orderImage)
	t.every(gap, &t.calm, func() { t.inflict(pick(r, mix...)) })
}

func (t *trial) inflict(f fault) bool {
	struck := t.Now() >= t.lullUntil && f.strike(t)
	if struck {
		t.Logf("FAULT %s", f.name)
		t.counts[faultPrefix+f.name]++
	}
	return struck
}
