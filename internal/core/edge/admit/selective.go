package admit

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
)

// decideFirst gives a request its first decision, and reports whether it is to wait for another.
//
// The topology's wait is there to prevent false rejects. Two thirds of the requests that lack quota cross a link that is past
// the promised fill, where no reject is false, so those are answered at once. See journal/a-selective-wait.md.
func (d *Desk) decideFirst(r *call.Request) (a *call.Answer, waits bool) {
	patient := r.Wait > 0 && d.waits.hasRoom(r)
	a = d.decide(r, patient)
	switch {
	case !willWait(patient, a):
		return a, false
	case !r.Selective || offersOtherRoutes(r) || !quota.SurelyPast(d.Clock.Mono(), d.waits.lacking):
		return a, true
	case r.Op == call.Reserve && len(r.Options) <= 1:
		return a, false
	}
	return d.decide(r, false), false // It may yet take a lesser option, as at the end of a wait.
}

// offersOtherRoutes reports whether a later option may avoid the links that an earlier one has found full.
func offersOtherRoutes(r *call.Request) bool {
	for o := range operations(r) {
		if slices.ContainsFunc(o.Options, func(other call.Option) bool {
			return other.Path != o.Options[0].Path || !slices.Equal(other.Links, o.Options[0].Links)
		}) {
			return true
		}
	}
	return false
}
