package recovery

import "headroom/internal/core/unit"

// Evidence is what the boot mark says of a log.
type Evidence uint8

// The kinds of evidence. The values are stored in the boot mark.
const (
	Unmarked    Evidence = iota // The machine has rebooted, or the log's last writer had not proven it.
	Matches                     // The log is as a process of this boot left it.
	Contradicts                 // A process of this boot wrote what the log lacks, or ended its run.
)

// Facts is all that a start knows before it hears from any other node.
type Facts struct {
	Record  *Record   // Nil if the log is empty or unreadable.
	Reached unit.Time // The log's last frame was written then.
	Founder bool      // The folder is as init made it, and its log is not damaged.
	Copied  bool      // The folder is not the one that this node last wrote to.
	PutBack bool      // An operator has declared that the disk was put back.
	Trusted bool      // The disk is known never to be cloned or put back.

	Contested bool      // Another process of this node is alive on this machine.
	EdgeLog   Evidence  // The boot mark says this of the edge's log.
	PlanLog   Evidence  // The boot mark says this of the plan's log.
	Marked    unit.Mark // The boot mark says that a run on this machine got this far.
	Tip       unit.Mark // This is the second copy of the log's position.
}

// Proof is the reason for which a start believes its log.
type Proof uint8

// The proofs.
const (
	NoProof     Proof = iota // The start is in doubt, and the old quota is fenced.
	SameBoot                 // The process continues the run, and spends its quota at once.
	SealedLog                // A new run takes everything over once it has checked in.
	TrustedDisk              // The same holds, on the word of the topology.
)

func (p Proof) String() string { return [...]string{"none", "same-boot", "closed", "trusted-disk"}[p] }

// Verdict is a start's proof, with the reason in an operator's words.
type Verdict struct {
	Proof Proof
	Why   string
}

// DeclaredPutBack is the reason for a doubt that an operator has ordered.
const DeclaredPutBack = "an operator declared that the disk was put back"

func (f *Facts) record() Record {
	if f.Record == nil {
		return Record{}
	}
	return f.Record.migrated(f.Copied)
}

// objection names the evidence against the disk, or is empty if there is none.
func (f *Facts) objection() string {
	r := f.record()
	movedBack := r.Sealed && r.Lineage.Follows(f.Marked) // The edge may have run elsewhere since, and closed there.
	switch {
	case f.PutBack:
		return DeclaredPutBack
	case f.Contested:
		return "another process of this edge is alive on this machine"
	case f.EdgeLog == Contradicts && !movedBack:
		return "the log is not as this machine's last process left it"
	case !r.Lineage.Includes(f.Tip) && (f.Record == nil || f.Tip.Incarnation == r.Lineage.Head().Incarnation):
		return "the end of the log is missing"
	}
	return ""
}

// OnlyUntrusted reports whether a start with no proof lacks nothing but trust, as after a virtual
// machine's power loss. The history of such a disk goes on, so it still founds the stewards that it was to found.
func (f *Facts) OnlyUntrusted() bool {
	return !f.Trusted && !f.Copied && f.PlanLog != Contradicts && f.objection() == ""
}

// Judge gives the one verdict of a start. Evidence against the disk outranks every proof.
func Judge(f Facts) Verdict {
	switch r, objection := f.record(), f.objection(); {
	case objection != "":
		return Verdict{NoProof, objection}
	case f.Record == nil && f.Founder:
		return Verdict{SealedLog, "it was the first from this folder"}
	case f.Record == nil:
		return Verdict{NoProof, "the disk is empty or its log is unreadable"}
	case r.Stage == Restoring, r.Declared:
		return Verdict{NoProof, "the last start had not finished restoring"}
	case f.EdgeLog == Matches && f.PlanLog != Contradicts && !f.Copied && r.Stage != Closed:
		return Verdict{SameBoot, "the process was restarted within one boot of the machine"}
	case r.Sealed && r.Stage != Closed:
		return Verdict{SealedLog, "the last start had a proof, and admitted nothing"}
	case r.Sealed:
		return Verdict{SealedLog, "the last run stopped cleanly"}
	case f.Copied:
		return Verdict{NoProof, "the data folder is a copy of one that had not stopped cleanly"}
	case f.Trusted:
		return Verdict{TrustedDisk, "the last run did not stop cleanly, but the disk is trusted"}
	}
	return Verdict{NoProof, "the last run did not stop cleanly, the boot mark is gone, and the disk is not trusted"}
}
