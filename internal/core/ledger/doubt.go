package ledger

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file counts operators' declarations that members' disks were put back. Whoever joins a steward has only the word of
// the voters of that time. So declarations count against every recent set of voters, and in turn is the same as at once.
// Clones of the ledger share these lists, so none is ever written to. See journal/bugs/slow-put-back-is-not-counted.md.

// Seating is who the voters are.
type Seating struct {
	Voters []unit.NodeID `pb:"1"`
	Lasts  time.Duration `pb:"2"` // Whatever a disk has forgotten by now has expired after this long.
}

// Disowning is an operator's word that the disk of a present or former voter was put back.
type Disowning struct {
	Node    unit.NodeID `pb:"1"`
	Seating `pb:"2"`
}

// Doubt follows a set of voters, from when it changed or one of them was disowned.
type Doubt struct {
	Believed []unit.NodeID `pb:"1"` // These have not been disowned.
	Needed   int           `pb:"2"` // So many share a member with every majority of the set.
	Until    time.Duration `pb:"3"` // The doubt ends when the stopwatch reads this.
}

// Believed lists the nodes whose declarations would still count when the stopwatch has some reading.
func (l *Ledger) Believed(stopwatch time.Duration) (nodes []unit.NodeID) {
	for _, d := range l.doubtsAt(stopwatch) {
		nodes = append(nodes, d.Believed...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (l *Ledger) doubtsAt(stopwatch time.Duration) []Doubt {
	return slices.DeleteFunc(slices.Clone(l.Doubts), func(d Doubt) bool { return d.Until <= stopwatch })
}

func (l *Ledger) doubtOf(voters []unit.NodeID, lasts time.Duration) Doubt {
	return Doubt{Believed: voters, Needed: (len(voters) + 1) / 2, Until: l.Stopwatch + lasts}
}

// implies reports whether d voids the ledger no later than other would, for as long as it lasts.
func (d Doubt) implies(other Doubt) bool {
	return d.Needed >= other.Needed && among(d.Believed, other.Believed)
}

func among(some, all []unit.NodeID) bool {
	return !slices.ContainsFunc(some, func(n unit.NodeID) bool { return !slices.Contains(all, n) })
}

// strike stops believing a node, and reports whether it was believed.
func (d *Doubt) strike(node unit.NodeID) bool {
	i := slices.Index(d.Believed, node)
	if i >= 0 {
		d.Believed = slices.Concat(d.Believed[:i], d.Believed[i+1:])
	}
	return i >= 0
}

func (l *Ledger) seat(s *Seating) bool {
	l.Doubts = l.doubtsAt(l.Stopwatch)
	if len(l.Voters) > 0 && !slices.Equal(l.Voters, s.Voters) {
		left := l.doubtOf(l.Voters, s.Lasts)
		l.Doubts = append(slices.DeleteFunc(l.Doubts, func(d Doubt) bool { return left.implies(d) && d.Until <= left.Until }), left)
	}
	l.Voters = s.Voters
	return true
}

func (l *Ledger) disown(d *Disowning) (news bool) {
	doubts := l.doubtsAt(l.Stopwatch)
	for i := range doubts {
		news = doubts[i].strike(d.Node) || news
	}
	present := l.doubtOf(d.Voters, d.Lasts)
	if voted := present.strike(d.Node); voted && !slices.ContainsFunc(doubts, func(old Doubt) bool { return old.implies(present) }) {
		doubts, news = append(doubts, present), true
	}
	if news {
		l.Doubts, l.Void = doubts, slices.ContainsFunc(doubts, func(d Doubt) bool { return len(d.Believed) < d.Needed })
	}
	return news
}
