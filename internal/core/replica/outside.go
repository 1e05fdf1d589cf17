package replica

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Members are spread over the regions, so a recovery probe normally needs an answer from outside the
// prober's own. A roster is insular if it does not: one region holds so many of the voters that they
// can satisfy each other's probes. Earlier releases founded regional stewards so. If that region's
// disks are put back to such a time, its replicas would start the group again beside the real one.
//
// The invariant is that an insular roster is never believed on its own region's word alone. Two rules keep it:
//  1. A leader takes the members that end an insular roster from its outside witnesses, which are the
//     backups that its members have in other regions. That takes two, and each of them holds a
//     replica or a tombstone from then on.
//  2. A replica that recovers in an insular roster must hear from all of those witnesses but one.

// anyReplicaOn addresses a node whose replica, if it has one, is not known.
func anyReplicaOn(node unit.NodeID) wire.ReplicaID { return wire.NewReplicaID(node, 0) }

// witnessesOutside lists the outside witnesses of some voters, if they are insular in a region.
func witnessesOutside(h *Host, region string, voters []wire.ReplicaID) (witnesses []unit.NodeID) {
	inside := slices.DeleteFunc(nodesOf(voters), func(n unit.NodeID) bool { return h.node(n).Region != region })
	if minority := len(voters) - majority(len(voters)); len(inside) < len(voters) && len(inside)-1 <= minority {
		return nil
	}
	for _, n := range inside {
		for _, backup := range h.node(n).Backups {
			if b := h.node(backup); b.Region != region && b.State == plan.Active && !slices.Contains(witnesses, backup) {
				witnesses = append(witnesses, backup)
			}
		}
	}
	return witnesses
}

// outsideWitnesses is what a probe still needs from other regions. The zero value needs nothing.
type outsideWitnesses struct {
	host   *Host
	silent []unit.NodeID
	needed int // So many of the silent ones must yet answer.
}

func newOutsideWitnesses(h *Host, voters []wire.ReplicaID) outsideWitnesses {
	all := witnessesOutside(h, h.node(h.Self).Region, voters)
	return outsideWitnesses{host: h, silent: all, needed: max(len(all)-1, min(len(all), 1))}
}

func (w *outsideWitnesses) satisfied() bool { return w.needed <= 0 }

func (w *outsideWitnesses) awaited() []unit.NodeID {
	if w.satisfied() {
		return nil
	}
	return w.silent
}

func (w *outsideWitnesses) replied(node unit.NodeID) {
	if i := slices.Index(w.silent, node); i >= 0 {
		w.silent, w.needed = slices.Delete(w.silent, i, i+1), w.needed-1
	}
}

// memberReplied needs no more witnesses if the member cannot have been put back along with this one.
func (w *outsideWitnesses) memberReplied(node unit.NodeID, recovered bool) {
	if !w.satisfied() && (recovered || w.host.node(node).Region != w.host.node(w.host.Self).Region) {
		w.needed = 0
	}
}
