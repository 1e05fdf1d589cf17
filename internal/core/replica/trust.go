package replica

import "headroom/internal/core/unit"

// A recovery probe needs one member more than an election does, so three rebooted members of five
// would wait for an operator to say that their disks lost nothing. Of a trusted disk, the machine or the
// topology has said so already. A replica takes that word only as its edge does, and as a last resort:
//
//  1. A backup has vouched for the edge, so the disk reaches all that the backup has heard.
//  2. Nothing has spoken against the disk since the replica last recovered. Evidence begins a new
//     history of the disk, and the replica's log names the history in which it was whole.
//  3. A majority has answered the probe, and the rest have had time to. Their answers set the vote floor.

// noteTrust saves the trusted history of the disk, or that it has none. The replica must have recovered.
func (g *Group) noteTrust() {
	var born unit.Time
	if past := g.host.Past; past.Trusted && past.Born != Unborn {
		born = past.Born
	}
	g.setWholeIn(born)
}

func (g *Group) setWholeIn(born unit.Time) {
	if g.store.recovery.WholeIn != born {
		g.store.recovery.WholeIn = born
		g.store.recoveryChanged()
	}
}

// mayTrustDisk reports whether a recovery probe may end without the members that are still silent.
func (p *probe) mayTrustDisk(count answers) bool {
	g, past := p.g, p.g.host.Past
	whole := g.store.recovery.WholeIn != 0 && g.store.recovery.WholeIn == past.Born
	return past.Trusted && past.Vouched && whole && count.electing && g.since(p.heardAt) >= waitForLast
}

// endOnWord ends a recovery probe on someone's word that the disk has lost nothing. The floor of an
// earlier probe then still holds.
func (p *probe) endOnWord(note string) {
	g := p.g
	g.host.Env.Note(note, "steward", g.ID(), "silent", g.Awaited())
	floor, earlier := p.floor(), g.store.recovery.Floor
	if floor.Term = max(floor.Term, earlier.Term); compareLogs(earlier.Log, floor.Log) > 0 {
		floor.Log = earlier.Log
	}
	p.end(floor)
}
