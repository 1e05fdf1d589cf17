package recovery

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A released id stays dead for a minute. A run whose log may lack releases cannot tell which ids those are, so it is
// blind for that minute, and takes any id for one of them. See journal/bug-released-id-revives.md.

// Blind returns for how long a Release that the log lacks may still keep its id dead.
func (m *Machine) Blind() time.Duration {
	switch r := &m.record; {
	case r.Blinded:
		return call.DeadTime
	case r.BlindUntil == 0:
		return 0
	default:
		return max(0, r.BlindUntil.Sub(m.clock.Earliest()))
	}
}

// MayLackReleases takes the news that a run which the log knows nothing of may have answered until this process began.
func (m *Machine) MayLackReleases() { m.blindFrom(m.lastUnseen) }

// FollowsAnswers reports whether the log that this run began with was that of a run which could answer, and has yet to be judged.
func (m *Machine) FollowsAnswers() bool { return m.followsAnswers }

// Judged takes the news that a steward has checked the run in. One that is new to the edge later on changes nothing of that.
func (m *Machine) Judged() { m.followsAnswers = false }

// blindFrom notes the last moment at which a run may have answered a Release that the log lacks.
func (m *Machine) blindFrom(last unit.Mono) {
	if m.stage != Closed {
		m.record.Blinded, m.lastUnseen = true, last
		m.save()
	}
}

// dateBlindness needs a trusted clock.
func (m *Machine) dateBlindness() {
	if r := &m.record; r.Blinded && m.stage != Closed {
		left := call.DeadTime - m.clock.Mono().Sub(m.lastUnseen)
		r.Blinded, r.BlindUntil = false, max(r.BlindUntil, m.clock.Now().Add(m.clock.Lag()+left))
		m.save()
	}
}

// mayLackRecords reports whether a start with no proof has more against it than a power loss, which loses no answer.
func (f *Facts) mayLackRecords() bool {
	return f.Record == nil || f.Copied || f.PlanLog == Contradicts || f.objection() != ""
}
