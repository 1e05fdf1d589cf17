package start

import (
	"cmp"

	"headroom/internal/core/disk"
	"headroom/internal/core/edge/pair"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Disk is all that a start knows of its disk before it hears from any other node.
type Disk struct {
	disk.Binding

	Damaged  bool // The log was unreadable.
	Salvaged bool // It is what was sound of a damaged one, and so can only be taken for a break.
	Littered bool // It has frames of another log, which a start did not finish saving.
	Refuted  record.Refutation
	InPlace  bool // An earlier start has found it so, and no run has followed.
	Marked   bool // That start had the boot mark's word for the log.

	Followed  bool // This process has kept the log as a standby, since a leader found it to be part of its own.
	Overruled bool // This process has gone on alone with the log, and that has then failed its verdict.

	// The boot mark says these.
	Log          trail.Evidence
	PlanWentBack bool
	Contested    bool // Another process of this node is alive on the machine.
	Last         Run
	Secret       proof.Secret // It is that of the run's key, if the log lacks it.

	attested bool
}

// Run is the last run that served on this machine, as the boot mark has it.
type Run struct {
	Mark      unit.Mark `pb:"1"`
	Resumable bool      `pb:"2"` // Home has checked it in, and no other node has heard of anything that its disk may lack.

	Stance pair.Stance `pb:"3" since:"8"`
}

// Verdict is what a start has made of a log, with the reason in an operator's words.
type Verdict struct {
	Kind view.Verdict
	Why  string
}

// PutBack is an operator's word against a disk. The witnesses may have gone back with it, so not even a closed log outweighs it.
var PutBack = record.Refutation{Why: "an operator declared that the disk was put back", PutBack: true}

// Distrust says why a start after a power loss would not believe an edge's disk, or nothing if it would.
func Distrust(p *plan.Plan, edge unit.NodeID) string {
	switch p.Nodes[edge].TrustDisk {
	case plan.TrustAlways:
		return ""
	case plan.TrustNever:
		return "trust_disk is false"
	}
	return "the topology does not say trust_disk: true"
}

func (d *Disk) refutation() record.Refutation {
	if d.Origin == disk.PutBack {
		return PutBack
	}
	return d.Refuted
}

// Bind forgets what spoke against the disk. The Finding stays, since the host may fail to forget it.
func (d *Disk) Bind() { d.Binding = disk.Binding{Finding: d.Finding} }

// stayedUnder reports whether the disk is where a log's last run wrote to it.
func (d *Disk) stayedUnder(own *record.State) bool {
	return d.InPlace || d.Stayed() || d.Finding != 0 && d.Finding == own.Weighed
}

// unchanged reports whether the log is just as a process of this boot left it.
func (d *Disk) unchanged() bool {
	return d.Log == trail.Matches && !d.Salvaged && !d.Contested && (d.Stayed() || d.Origin == disk.Touched || d.Origin == disk.Foreign && d.Recalled)
}

func (d *Disk) resumes(own *record.State) bool {
	sameRun := d.Last.Resumable && d.Last.Mark.Run == own.Lineage.Head().Run
	if _, private := own.Backups.PrivateSecret(); private && d.Secret == (proof.Secret{}) {
		return false
	}
	return sameRun && d.unchanged() && !d.PlanWentBack && !own.Closed && d.Refuted.Why == ""
}

// judge gives the verdict on the disk's own log, as far as no witness objects.
func (d *Disk) judge(own *record.State, trusted bool) Verdict {
	empty := len(own.Lineage) == 0
	switch {
	case d.refutation().Why != "":
		return Verdict{view.Broke, d.refutation().Why}
	case d.Salvaged:
		return Verdict{view.Broke, "a part of the disk's log is unreadable"}
	case own.Lineage.Alone() > 0 && !trusted:
		return lostPower
	case own.Closed:
		return Verdict{view.ClosedLog, "the last run stopped cleanly"}
	case d.Contested:
		return Verdict{view.Broke, "another process of this edge is alive on this machine"}
	case empty && (d.Origin != disk.Founder || d.Damaged):
		return noLog
	case d.Log == trail.Contradicts:
		return Verdict{view.Broke, "the log is not as this machine's last process left it"}
	case empty:
		return Verdict{view.ClosedLog, "it was the first from this folder"}
	case d.Followed:
		return Verdict{view.Mirrored, "this machine has kept the log as the standby"}
	case d.unchanged(), d.Marked:
		return Verdict{view.MarkedLog, "the log is as the last process in this boot of the machine left it"}
	case d.attested:
		return Verdict{view.BoundDisk, "an operator attested that the disk has lost nothing"}
	case !d.stayedUnder(own):
		return Verdict{view.Broke, "the last run did not stop cleanly, and " + cmp.Or(d.Why, "the data folder is a copy")}
	case own.Trusted && trusted:
		return Verdict{view.BoundDisk, "the last run did not stop cleanly, but the disk is trusted"}
	}
	return lostPower
}

var (
	lostPower  = Verdict{view.Broke, "the last run did not stop cleanly, the boot mark is gone, and the disk is not trusted"}
	noLog      = Verdict{view.Broke, "the disk is empty or its log is unreadable"}
	homeForgot = Verdict{view.Broke, "its home was refounded, and cannot say that no other run followed this log"}
)

// outdatesMark reports whether a run has begun from the log since the boot mark was last kept, as with another folder for
// the mark. The log then differs from the mark because it is newer.
func (d *Disk) outdatesMark(runs lineage.Lineage) bool {
	last := d.Last.Mark
	return d.Log == trail.Contradicts && last != last.At(0) && !runs.Lacks(last) && runs.Head().Run != last.Run
}
