package stewards

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/replica"
)

// budget is the basis of what Memory last returned.
type budget struct {
	plan   *plan.Plan
	groups []*replica.Group
}

// Memory returns how many bytes the replicas would need to lead, if that may have changed.
func (r *Role) Memory() (bytes int, changed bool) {
	b, groups := &r.budget, r.Groups()
	if slices.Equal(b.groups, groups) && (b.plan == r.site.Plan || len(groups) == 0) {
		return 0, false
	}
	*b = budget{}
	if len(groups) > 0 {
		*b = budget{r.site.Plan, groups}
		needs := b.plan.StewardMemory()
		for _, g := range groups {
			bytes += int(needs[g.ID()])
		}
	}
	return bytes, true
}
