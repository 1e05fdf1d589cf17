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
	ByStart    Hindrance = "start" // It is in some other part of a start or a stop.
)

// Hindrances lists all but Unhindered.
var Hindrances = []Hindrance{ByDisk, ByClock, ByHome, ByBackups, ByFence, ByStart}

// HindranceOf finds none in an edge that is cut off or has a steward away, since that admits from what it holds.
func HindranceOf(e *view.Edge) Hindrance {
	switch {
	case e.DiskStalled && !e.DiskCrowded: // Callers must still reach a crowded edge, to renew and to make room.
		return ByDisk
	case !e.Clock.Trusted:
		return ByClock
	case e.Obstacle == view.AwaitsHome:
		return ByHome
	case len(e.Awaited) > 0:
		return ByBackups
	case !e.Ready && !e.AdmitsInPart:
		return ByStart
	case e.Unwitnessed, isFencedIn(e.FencedPaths, e.Paths):
		return ByFence
	}
	return Unhindered
}

// DiskFails reports whether a node's disk is not saving or is full, as against a log that has only reached copy_size.
func DiskFails(e *view.Edge) bool { return e.DiskStalled && (!e.DiskCrowded || !e.OutgrowsCopies) }

func isFencedIn(fencedPaths, paths int) bool { return paths > 0 && fencedPaths == paths }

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
	case ByHome:
		return waiting + "; give that steward a majority, and the edge a way to it"
	case ByBackups:
		return waiting + "; power up " + placement.SomeOf(nodeNames(p, e.Awaited)) + ", or else run 'headroom attest " + self + "'"
	case ByFence:
		return "fenced: it admits nothing new while its old quota is fenced; run 'headroom fence end " + self + "'"
	default:
		return waiting
	}
}

// awaitedHome names the steward without which an edge answers nothing, if it is waiting for that.
func awaitedHome(p *plan.Plan, e *view.Edge) string {
	if home, has := p.Home(e.Node); has && HindranceOf(e) == ByHome {
		return p.Stewards[home].Name
	}
	return ""
}
