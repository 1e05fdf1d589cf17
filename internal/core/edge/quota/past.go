package quota

import (
	"slices"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// SurelyPast reports whether a request that lacks quota needs more of a link that is known to be past the promised fill.
// Rejecting it then breaks no promise, whichever link lacks the quota.
func SurelyPast(now unit.Mono, needs []Need) bool {
	lacks := slices.ContainsFunc(needs, func(n Need) bool { return n.Verdict == policy.Short })
	return lacks && slices.ContainsFunc(needs, func(n Need) bool {
		s := n.Share // A steward that is silent could not say that its link has emptied.
		return n.More > 0 && !s.account.end.Silent(now) && s.gauge.SurelyPast(now, s.taken(), n.More)
	})
}
