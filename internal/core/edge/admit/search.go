package admit

import (
	"slices"

	"headroom/internal/core/call"
)

// Each part of an atomic batch takes its best option that fits beside the earlier parts. That may leave none for a later part,
// so the batch is then tried again, with a lesser option for an earlier one.

// A batch is one step, so all of its trials together decide about so many parts at most, and weigh about so many shares.
const mostSearchedParts, mostSearchedShares = 128, 2048

// search is which options the trials of one batch have got to.
type search struct {
	parts             []searched
	decided, weighed  int
	skipped, thorough bool // It has left out the options of a part that was no suspect, and has begun again to leave out none.
}

// searched is how many choices a part has, and how many of them it passes over.
type searched struct{ choices, passed int }

func (s *search) begin(parts int) {
	*s = search{parts: append(s.parts[:0], make([]searched, parts)...)}
}

// arrange puts last the choices that a part passes over. They are not dropped, since the others may all be barred.
func (s *search) arrange(part int, choices []choice) {
	p := &s.parts[part]
	if p.choices = max(p.choices, len(choices)); p.passed > 0 && p.passed < len(choices) {
		copy(choices, slices.Concat(choices[p.passed:], choices[:p.passed]))
	}
}

// next moves on after a trial that weighed so many shares and failed at some part, and reports whether another is to be made.
// If suspects is not nil, those parts are the likeliest to have been in its way, and their options are tried first.
func (s *search) next(failed int, suspects []int, weighed int) bool {
	s.decided, s.weighed = s.decided+len(s.parts), s.weighed+weighed
	if s.decided+len(s.parts) > mostSearchedParts || s.weighed+weighed > mostSearchedShares {
		return false
	}
	for i, p := range slices.Backward(s.parts[:failed]) {
		switch {
		case p.passed+1 >= p.choices:
		case s.thorough, suspects == nil, slices.Contains(suspects, i):
			s.parts[i].passed++
			clear(s.parts[i+1:])
			return true
		default:
			s.skipped = true
		}
	}
	if !s.skipped {
		return false
	}
	// Any part may hold a link that it could leave, or have pushed a later one onto the link that is named.
	s.skipped, s.thorough = false, true
	clear(s.parts)
	return true
}

// mayCure reports whether lesser options before some part might change its refusal. That speaks of only one of the part's own options.
func (s *search) mayCure(part int, a *call.Answer) bool {
	barred := a.Reason == call.LinkFull || a.Reason == call.LinkDown || a.Reason == call.Kept || a.Reason == call.CutOff
	return !neverFits(a) && (a.Reason == call.OverLimit || barred && s.parts[part].choices > 1)
}
