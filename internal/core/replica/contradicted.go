package replica

// A replica whose log the boot mark contradicts is known to be old. A recovery probe alone will not do,
// since a majority that was put back together would pass each other's, so as a rule it is discarded.
// In a cluster of two that would stop the steward, and there the replica is kept on trial instead.
//
// The invariant is that such a replica recovers only from members that need no recovery themselves, and
// that none recovers from it. At the first sign of anything else, it is discarded after all.

const contradiction = "its log is older than what this boot had saved"

// failsTrial discards a contradicted replica if a member is recovering or too few have data, and reports whether it did.
func (g *Group) failsTrial(inDoubt bool) bool {
	if g.store.recovery.Suspicion != contradicted || !inDoubt {
		return false
	}
	g.slot.discard(contradiction, g.settled())
	return true
}
