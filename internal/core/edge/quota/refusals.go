package quota

import (
	"iter"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/policy"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
)

// This file keeps the latest refusals in the boot mark. The next process would otherwise renew them all,
// since their callers try again before any steward can be heard.

// mostMarkedRefusals bounds the boot mark, which is written afresh now and then.
const mostMarkedRefusals = 4096

// mostMarkedLots bounds each entry. While more lots have yet to go, a new leader has enough to choose from.
const mostMarkedLots = 32

// Tenure is a reservation until it is next renewed.
type Tenure struct {
	Key     book.Key
	Expires unit.Time
}

// MarkedRefusal is a refused Tenure as the boot mark holds it.
type MarkedRefusal struct {
	KeyHigh uint64         `pb:"1" since:"6"`
	KeyLow  uint64         `pb:"2" since:"6"`
	Expires unit.Time      `pb:"3" since:"6"`
	By      []markedRelief `pb:"4" since:"6"`
}

// markedRelief is enough of a share's relief to refuse the same again.
type markedRelief struct {
	Link unit.LinkID `pb:"1" since:"6"`
	Term unit.Term   `pb:"2" since:"6"`
	Kept int         `pb:"3" since:"6"`
	Cut  *policy.Cut `pb:"4" since:"7"` // The leader that chose it may end with this process.
}

// refusalMarks is which tenures the boot mark has, each in one of a ring of entries.
type refusalMarks struct {
	ring []Tenure
	has  map[Tenure]bool
	next int
}

func refusalKey(place int) disk.LogID { return disk.LogID{Kind: disk.Refusal, N: uint32(place)} }

// add gives a tenure the next entry.
func (m *refusalMarks) add(l Tenure) disk.LogID {
	place := m.next
	if m.has == nil {
		m.has = map[Tenure]bool{}
	}
	if place == len(m.ring) {
		m.ring = append(m.ring, l)
	}
	delete(m.has, m.ring[place])
	m.ring[place], m.has[l], m.next = l, true, (place+1)%mostMarkedRefusals
	return refusalKey(place)
}

// MarkRefusal tells the next process of a tenure that GiveWay has refused.
func (q *Accounts) MarkRefusal(shares []*Share, g Giver, l Tenure) {
	if q.markedRefusals.has[l] {
		return
	}
	m := MarkedRefusal{KeyHigh: l.Key[0], KeyLow: l.Key[1], Expires: l.Expires}
	for _, s := range shares {
		if q.Refusal(s, g) == nil {
			continue
		}
		by := markedRelief{Link: s.Link, Term: s.yielding.askedIn, Kept: s.relief().Kept}
		if cut := s.chosen(); cut != nil && len(cut.Lots) <= mostMarkedLots {
			by.Cut = cut
		}
		m.By = append(m.By, by)
	}
	q.env.Remember(q.markedRefusals.add(l), codec.Marshal(&m))
}

// MarkedRefusals yields what earlier processes of this boot have refused.
func MarkedRefusals(b disk.Boot) iter.Seq2[Tenure, MarkedRefusal] {
	return func(yield func(Tenure, MarkedRefusal) bool) {
		for place := 0; place < mostMarkedRefusals && b.Marks[refusalKey(place)] != nil; place++ {
			m := trail.Recall[MarkedRefusal](b, refusalKey(place))
			if !yield(Tenure{book.Key{m.KeyHigh, m.KeyLow}, m.Expires}, m) {
				return
			}
		}
	}
}

// RefuseAgain puts the refusal of a tenure that still stands back in force. It is marked afresh, so that the ring begins with those that matter.
func (q *Accounts) RefuseAgain(shares []*Share, g Giver, rate unit.Kbps, l Tenure, m MarkedRefusal) {
	if g.rank < policy.FirstToGiveWay(len(q.plan.Classes)) {
		return
	}
	for _, by := range m.By {
		if s := q.shares[by.Link]; slices.Contains(shares, s) && s.account != nil {
			s.yielder().ask(q.clock.Mono(), &policy.Relief{Excess: true, Kept: by.Kept}, by.Term)
			s.yielding.recalled = by.Cut
			q.Refuse(s, g, rate)
		}
	}
	q.MarkRefusal(shares, g, l)
}
