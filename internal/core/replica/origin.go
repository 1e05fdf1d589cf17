package replica

import (
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
)

// A replica judges its own log at a start, from its disk's Origin and the boot mark. It never waits for its node's edge.
//
//	The log is                       The replica
//	proven by the boot mark          goes on at once.
//	on a Bound disk                  probes, and makes do with a bare majority after waitForAll.
//	on a disk that has Stayed        probes until enough others have answered to block every majority.
//	Overwritten, or Foreign          is set aside.
//	PutBack, contradicted or damaged is known to lack something, and is discarded.
//
// A bound replica has forgotten nothing, and so needs no probe. It makes one in case the operator's trust is misplaced.

// Origin is what the verdict on the disk means for a replica, given the plan's trust in that disk.
type Origin uint8

// The origins of a disk.
const (
	Stayed      Origin = iota // Nothing speaks against it, but it is not trusted.
	Bound                     // It is trusted, and nothing speaks against it.
	Overwritten               // Its files were written over in place, so it has no original that could be running.
	Foreign                   // It is a copy, or has changed machines.
	PutBack                   // An operator has declared that it was put back.
)

func (o Origin) copied() bool { return o == Overwritten || o == Foreign }

// OriginOf reads a verdict.
func OriginOf(v trail.Verdict, trust plan.Trust) Origin {
	switch {
	case v.Origin == disk.PutBack:
		return PutBack
	case v.Origin == disk.Foreign:
		return Foreign
	case v.Overwritten():
		return Overwritten
	}
	return inPlace(trust)
}

// waitForAll is how long a bound replica tries for the answers that one which is not bound would need.
const waitForAll = time.Second

const contradiction = "its log is older than what this boot had saved"

func logOf(id unit.StewardID) disk.LogID { return disk.LogID{Kind: disk.Replica, N: uint32(id)} }

// mark matches if the log is just as the last process of this boot left it, while that had it as Recovered.
func (h *Host) mark(id unit.StewardID) trail.Evidence {
	if h.markOutdated {
		return trail.Unmarked
	}
	return h.Disk.Logs[logOf(id)]
}

// A declaration stands until the node's edge has judged its log, which can take until its home is refounded. The replicas
// obey it once, or a restart meanwhile would discard those of the stewards that have been refounded since.

func (h *Host) noteObedience() {
	if s := &h.hosting; h.Origin == PutBack && s.Obeyed != h.Disk.Declaration && h.plan.Allows(plan.GrowthFeatures) && !h.Opening() {
		s.Obeyed, s.dirty = h.Disk.Declaration, true
	}
}

func (h *Host) recallObedience() {
	if h.Origin == PutBack && h.Disk.Declaration != 0 && h.hosting.Obeyed == h.Disk.Declaration {
		h.Origin = inPlace(h.node(h.Self).TrustDisk)
	}
}

// inPlace is the origin of a disk against which nothing speaks.
func inPlace(trust plan.Trust) Origin {
	if trust == plan.TrustAlways {
		return Bound
	}
	return Stayed
}

// judge decides what becomes of a replica or a tombstone that was found on disk.
func (s *slot) judge(d *durable) {
	h, r, last := s.host, &d.recovery, settledIn(&d.snapshot)
	old := r.Suspicion == contradicted || h.mark(s.steward) == trail.Contradicts
	switch {
	case h.Origin == PutBack:
		if s.disown(last); d.id != 0 {
			s.putBackTo = d.log.last().Index
		}
	case d.id == 0:
		s.tombstone, s.putBack = last, r.Suspicion == declared
	case h.Origin.copied() && (!s.current() || r.Suspicion == contradicted || r.Suspicion == unchosen):
		s.discard("its data folder is a copy", last) // No operator could vouch for it.
	case h.Origin.copied():
		if r.Suspicion != aside {
			s.knewAtCopy = r.Incarnations
		}
		r.Overwritten = h.Origin == Overwritten && (r.Suspicion != aside || r.Overwritten)
		s.arrived, r.Suspicion = true, aside
	case old && (!h.pair() || r.Suspicion == unchosen):
		s.discard(contradiction, last)
	case old:
		r.Suspicion = contradicted
	case r.Suspicion == unsuspected && h.Origin == Stayed && h.mark(s.steward) != trail.Matches:
		r.Suspicion = unproven
	}
}

// current reports whether the replica starts at once, and so saves what this start has found out about it.
func (s *slot) current() bool {
	stewards := s.host.plan.Stewards
	return int(s.steward) < len(stewards) && stewards[s.steward].Generation == s.generation
}

// intact reports whether the log holds all that the replica has ever acknowledged, if its disk deserves the trust.
// A binding speaks only for the time since the last start, and so does not settle what an earlier one left in doubt.
func (g *Group) intact() bool {
	r := &g.store.recovery
	return g.bound && r.Suspicion == unsuspected && compareLogs(g.store.log.last(), r.Owed) >= 0
}

// doubtDisk takes evidence that any trust in the disk is misplaced, as when another process has run this replica.
func (g *Group) doubtDisk() {
	if r := &g.store.recovery; r.Suspicion == unsuspected && g.state != Blank {
		r.Suspicion = unproven
		g.store.recoveryChanged()
	}
}

// followTrust unbinds a disk that its own plan trusts, if a later one does not. The disk may have gone back to its plan.
func (h *Host) followTrust(distrustedIn plan.Rank) {
	if h.Origin != Bound || !distrustedIn.After(h.plan.Rank()) || h.node(h.Self).TrustDisk != plan.TrustAlways {
		return
	}
	h.Origin = Stayed
	for _, g := range h.groups {
		if g.bound = false; g.state == Recovering {
			g.doubtDisk()
		}
	}
}

// contradicted reports whether the log is known to be old. Only one of a pair is kept in that state, since the other could not replace it.
// It recovers only from a member that needs no recovery, and none recovers from it, or two that went back together would pass.
func (g *Group) contradicted() bool { return g.store.recovery.Suspicion == contradicted }
