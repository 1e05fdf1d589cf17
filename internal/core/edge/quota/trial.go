package quota

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Trial is use that the parts of an atomic batch take for a moment, so that each is weighed after those before it.
// Nothing else may look at the shares until Undo. The zero Trial has taken nothing.
type Trial struct {
	loads   []*trialLoad
	byShare map[*Share]*trialLoad
}

// trialLoad is what a batch would take of one share.
type trialLoad struct {
	share  *Share
	before unit.Kbps // This was the share's use.
	rank   int       // No part that takes any is of a later class,
	ahead  int       // or comes after the claims of more classes.
	totals []trialTotal
	total  unit.Kbps
	owed   unit.Kbps // It has freed this much of a draining link, which goes to the steward and not to its later parts.
	peak   unit.Kbps

	wasOverdrawn bool
}

// trialTotal is what the parts up to one take together.
type trialTotal struct {
	part  int
	total unit.Kbps
}

// Use changes what the batch takes of a share, for a part whose rank and ahead are as in AddNeed. What the quota
// lacks is left out of the share's use, which would otherwise read as overdrawn.
func (t *Trial) Use(s *Share, more unit.Kbps, part, rank, ahead int) {
	l := t.byShare[s]
	if l == nil {
		if t.byShare == nil {
			t.byShare = map[*Share]*trialLoad{}
		}
		l = &trialLoad{share: s, before: s.used, wasOverdrawn: s.Overdrawn()}
		t.loads, t.byShare[s] = append(t.loads, l), l
	}
	l.total += more
	switch needed := l.total + l.owed; {
	case more > 0:
		l.rank, l.ahead = max(l.rank, rank), max(l.ahead, ahead)
		l.peak, l.totals = max(l.peak, needed), append(l.totals, trialTotal{part, needed})
	case s.draining:
		l.owed -= more
	}
	s.used = min(l.before+l.total, max(l.before, s.quota()))
}

// Eased reports whether the batch has changed a share that was overdrawn.
func (t *Trial) Eased(s *Share) bool {
	l := t.byShare[s]
	return l != nil && l.wasOverdrawn
}

// Undo leaves the shares as they were.
func (t *Trial) Undo() {
	for _, l := range t.loads {
		l.share.used = l.before
	}
	for _, l := range t.loads {
		l.share.KeepStandby()
	}
}

// ListNeeds says what the whole batch takes of each share, as if it were one request. It follows Undo.
func (t *Trial) ListNeeds(w *Weighing) {
	w.Needs = w.Needs[:0]
	for _, l := range t.loads {
		w.AddNeed(l.share, l.peak, l.rank, l.ahead)
	}
}

// Blame returns the first part with which the batch needs too much of the share that its rejection names, and all that it needs there.
func (t *Trial) Blame(now unit.Mono, a *call.Answer) (part int, needed unit.Kbps) {
	l := t.loads[slices.IndexFunc(t.loads, func(l *trialLoad) bool { return l.share.Name == a.Link && l.share.class == a.Class })]
	for _, upTo := range l.totals {
		s := l.share
		part = upTo.part
		if upTo.total > s.Slack() && (a.Reason != call.LinkFull || s.used+upTo.total > s.Capacity || s.Hopeless(now, upTo.total)) {
			break
		}
	}
	return part, l.peak
}
