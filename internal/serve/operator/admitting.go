package operator

import (
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

// Hindrance is why an edge can admit nothing at all. The metrics show these names.
type Hindrance string

// The hindrances.
const (
	Unhindered Hindrance = ""
	ByDisk     Hindrance = "disk"
	ByClock    Hindrance = "clock"
	ByHome     Hindrance = "home"
	ByBackups  Hindrance = "backups"
	ByFence    Hindrance = "fence"
	BySteward  Hindrance = "steward" // Each path needs one that has not checked it in, or whose quota has lapsed, or is barred otherwise.
	ByLinks    Hindrance = "links"   // Each path crosses one that is down.
	ByPaths    Hindrance = "paths"   // It has none.
	ByLog      Hindrance = "log"
	ByMemory   Hindrance = "memory"
	ByStart    Hindrance = "start"       // It is in some other part of a start or a stop.
	StandingBy Hindrance = "standing_by" // The other half of its pair leads, which is no fault.
)

// Hindrances lists those that are faults.
var Hindrances = []Hindrance{ByDisk, ByClock, ByHome, ByBackups, ByFence, BySteward, ByLinks, ByPaths, ByLog, ByMemory, ByStart}

// NeedsCallers reports whether a balancer must still send a hindered edge its calls, since they renew, move or release.
func NeedsCallers(e *view.Edge) bool {
	h := HindranceOf(e)
	return h == ByLinks || h == ByLog || h == ByMemory || (h == ByPaths || e.Stage == view.Alone) && e.Live > 0
}

// HindranceOf finds none in an edge that is cut off or has a steward away, while that admits from what it holds.
func HindranceOf(e *view.Edge) Hindrance {
	switch {
	case e.DiskStalled && !e.DiskCrowded:
		return ByDisk
	case e.ClockSuspect():
		return ByClock
	case e.StandsBy():
		return StandingBy
	case e.Obstacle == view.AwaitsHome && !e.AdmitsInPart:
		return ByHome
	case len(e.Awaited) > 0:
		return ByBackups
	case !e.Ready && !e.AdmitsInPart, e.Pair != nil && !e.Pair.Leads:
		return ByStart
	case e.Pathless:
		return ByPaths
	case e.Unwitnessed, isAll(e.FencedPaths, e.Paths):
		return ByFence
	case isAll(e.DownPaths, e.Paths):
		return ByLinks
	case isAll(e.BarredPaths, e.Paths):
		return BySteward
	case e.DiskCrowded:
		return ByLog
	case e.MemoryFull:
		return ByMemory
	}
	return Unhindered
}

// DiskFails reports whether a node's disk is not saving or is full, as against a log that has only reached copy_size.
func DiskFails(e *view.Edge) bool { return e.DiskStalled && (!e.DiskCrowded || !e.OutgrowsCopies) }

func isAll(some, paths int) bool { return paths > 0 && some == paths }

// DiskNotSaving is ByDisk in words.
const DiskNotSaving = "the disk is not saving"

// WhyItAdmitsNothing gives an edge's hindrance in words, with the thing to do. It is empty if there is none.
func WhyItAdmitsNothing(p *plan.Plan, e *view.Edge) string {
	waiting, self := "not ready: it is waiting for "+e.Waiting, topology.TargetOf(nodeName(p, e.Node))
	switch HindranceOf(e) {
	case Unhindered:
		return ""
	case ByDisk:
		return DiskNotSaving
	case StandingBy:
		leader, _ := p.Partner(e.Node)
		return "standing by: " + nodeName(p, leader) + " leads"
	case ByHome:
		return waiting + whyNotAlone(e) + "; give that steward a majority by starting its members, and see that the edge can reach them"
	case ByBackups:
		return waiting + "; power up " + placement.SomeOf(nodeNames(p, e.Awaited)) + ", or else run 'headroom attest " + self + "'"
	case ByFence:
		return "fenced: it admits nothing new while its old quota is fenced; run 'headroom fence end " + self + "'"
	case BySteward:
		return "no path has quota that it may use; see that most members of its stewards run, and that the edge can reach them"
	case ByLinks:
		return "every path crosses a link that is down; mend it, and run 'headroom link-up'"
	case ByPaths:
		return "the topology gives it no path; apply one that does, or retire it"
	case ByLog:
		return "its log has filled the disk, or reached copy_size"
	case ByMemory:
		return "its memory is full; give it more, or wait for reservations to end"
	default:
		return waiting
	}
}

// whyNotAlone says why an edge that has gone on alone admits nothing.
func whyNotAlone(e *view.Edge) string {
	switch {
	case e.Stage != view.Alone:
		return ""
	case e.Unmeasured:
		return ", and only takes releases, since no peer or trusted battery clock has measured its downtime"
	}
	return ", and only takes releases, since its log has no lease left"
}

// awaitedHome names the steward without which an edge admits nothing, if it is waiting for that.
func awaitedHome(p *plan.Plan, e *view.Edge) string {
	if home, has := p.Home(e.Node); has && HindranceOf(e) == ByHome {
		return p.Stewards[home].Name
	}
	return ""
}
