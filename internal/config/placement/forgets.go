package placement

import (
	"slices"

	"headroom/internal/core/plan"
)

// Forgets reports whether next lacks something of old's past that a plan must carry on: former backups, addresses and
// names, and when a longer max_ttl lapses. A command from before plan.MachineFeatures neither keeps nor records those.
func Forgets(old, next *plan.Plan) bool {
	due := newDraft(next)
	due.old = old
	due.noteFormerBackups()
	for id, was := range old.Nodes {
		is := next.Nodes[id]
		moveNode(&was, is.PeerAddr, is.APIAddr)
		sameAddresses := slices.Equal(was.FormerPeers, is.FormerPeers) && slices.Equal(was.FormerAPIs, is.FormerAPIs)
		if is.State != plan.Retired && (!sameAddresses || len(is.FormerBackups) < len(due.next.Nodes[id].FormerBackups)) {
			return true
		}
	}
	for id, was := range old.Links {
		is := next.Links[id]
		if was.Name != is.Name {
			rename(&was, is.Name)
		}
		if sameLink(was, is) && len(is.Between) < len(was.Between) {
			return true
		}
	}
	return old.ReachEnds != 0 && next.ReachEnds == 0 && next.MaxTTL+next.Lease == old.MaxTTL+old.Lease
}
