package backup

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps home's list of the nodes that may hold a copy, so that a start knows whom to wait for.
// The edge stops counting on a backup before it tells home, and begins only after home has answered.

const (
	stopAfter = 10 * time.Second // A backup that has been silent for so long is stopped.
	stopAsks  = 5                // It must have been asked so often meanwhile, or the silence may be a pause of this process.

	firstTelling = 100 * time.Millisecond
	slowTelling  = 800 * time.Millisecond
)

// List is what an edge's log says of its backups. A process that goes on with the same run ships by it, and not by the plan.
// Its slices are replaced, and never written to.
type List struct {
	Wanted  wire.BackupList `pb:"1"`
	Cleared []unit.NodeID   `pb:"2"` // Home lists these as not stopped, and has been told nothing else since.
}

// roll is a run's List, and how far that has got on its way to the log and then to home.
type roll struct {
	List
	changed  bool          // The log lacks the List.
	loggedIn unit.Position // This frame holds it.

	keptBy *wire.Group // This generation of home has committed the wanted list. It is nil if none has.
	tellAt unit.Mono
	pause  time.Duration
}

func (r *roll) agreed(home wire.Group) bool { return r.keptBy != nil && *r.keptBy == home }

// AgreedKey returns the log's key if home has committed it, or else nil.
func (s *Shipper) AgreedKey() *wire.LogKey {
	if key := s.roll.Wanted.Key; key != nil && s.roll.keptBy != nil {
		return key
	}
	return nil
}

func (r *roll) lists(node unit.NodeID) bool {
	return slices.ContainsFunc(r.Wanted.Backups, func(l wire.Listing) bool { return l.Node == node })
}

// homeLists reports whether every start will ask a node. One that was fed before it stopped has stayed on home's list, and no
// break takes less than that without it. One that was given up must be cleared first, since a break would take even an empty log.
func (r *roll) homeLists(node unit.NodeID) bool {
	hasStopped := func(l wire.Listing) bool { return l.Node == node && l.At != unit.Mark{} }
	return slices.Contains(r.Cleared, node) || slices.ContainsFunc(r.Wanted.Backups, hasStopped)
}

// notStopped names the backups that a list lets the edge count on.
func notStopped(list []wire.Listing) (nodes []unit.NodeID) {
	for _, l := range list {
		if !l.Stopped {
			nodes = append(nodes, l.Node)
		}
	}
	return nodes
}

// strike begins the next list, without a node.
func (r *roll) strike(node unit.NodeID) {
	backups := slices.DeleteFunc(slices.Clone(r.Wanted.Backups), func(l wire.Listing) bool { return l.Node == node })
	cleared := slices.DeleteFunc(slices.Clone(r.Cleared), func(n unit.NodeID) bool { return n == node })
	*r = roll{List: List{wire.BackupList{Change: r.Wanted.Change + 1, Backups: backups, Key: r.Wanted.Key}, cleared}, changed: true}
}

func (r *roll) set(l wire.Listing) {
	if i := slices.IndexFunc(r.Wanted.Backups, func(old wire.Listing) bool { return old.Node == l.Node }); i >= 0 {
		l.GivenUp = r.Wanted.Backups[i].GivenUp
	}
	r.strike(l.Node)
	r.Wanted.Backups = append(r.Wanted.Backups, l)
}

// List returns what the log must say of the backups.
func (s *Shipper) List() List { return s.roll.List }

// Changed reports whether the List must be logged again.
func (s *Shipper) Changed() bool { return s.roll.changed }

// Logged says which frame will hold the List. Home is told once that frame has been appended.
func (s *Shipper) Logged(frame unit.Position) {
	if s.roll.changed {
		s.roll.changed, s.roll.loggedIn = false, frame
	}
}

// reviewList brings the wanted list in line with the plan, and with who answers.
func (s *Shipper) reviewList(now unit.Mono) {
	for _, l := range s.roll.Wanted.Backups {
		t := s.target(l.Node)
		dropped := t == nil
		switch {
		case dropped && s.plan.Retired(l.Node), dropped && l.Stopped && s.covered(l.At):
			s.roll.strike(l.Node)
		case dropped:
		case t.outgoing && s.relieved(now):
			s.stop(t)
		case !l.Stopped && t.silent(now) && !t.suspect: // A stop that home cannot hear would gain nothing, and could not be taken back.
			t.suspect, s.roll.keptBy, s.roll.tellAt = true, nil, now
		case !l.Stopped && t.silent(now) && s.roll.agreed(s.homeGroup()):
			s.env.Note("a backup is silent, and is sent nothing until it answers", "backup", l.Node)
			s.stop(t)
		case l.Stopped && t.heard:
			s.roll.set(wire.Listing{Node: l.Node, At: l.At})
		}
	}
	for _, t := range s.targets {
		if !s.roll.lists(t.node) {
			s.roll.set(wire.Listing{Node: t.node})
		}
	}
}

// relieved reports whether the edge can do without its outgoing backups: one of the plan's keeps up, or it is to have none.
func (s *Shipper) relieved(now unit.Mono) bool {
	return len(s.Backups()) == 0 || slices.ContainsFunc(s.targets, func(t *target) bool { return !t.outgoing && s.settled(now, t) })
}

func (s *Shipper) stop(t *target) {
	stopped := wire.Listing{Node: t.node, Stopped: true}
	if s.roll.homeLists(t.node) { // Any other has been sent nothing.
		stopped.At = s.head
	}
	s.roll.set(stopped)
	t.heard, t.next = false, 0
	s.SetPlan(s.plan)
}

func (t *target) silent(now unit.Mono) bool {
	return t.asks >= stopAsks && now.Sub(t.askedAt) >= stopAfter
}

// covered reports whether a backup that stays listed has synced a whole copy which ranks as high as a mark.
func (s *Shipper) covered(m unit.Mark) bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool { return s.covers(t, m) })
}

func (s *Shipper) covers(t *target, m unit.Mark) bool {
	return !t.outgoing && s.holds(t, unit.Mark{}) && !t.absent(s.now) && t.synced.end.Compare(m) >= 0
}

// tellHome sends the wanted list until home has it, and returns when to do so again. A refounded home needs it anew.
func (s *Shipper) tellHome(now unit.Mono) unit.Mono {
	r := &s.roll
	home, leader := s.home()
	switch {
	case r.changed:
		return now // The edge logs it in its next step.
	case r.agreed(home), s.head.In(s.head.Run) < r.loggedIn:
		return unit.Never
	case now >= r.tellAt:
		s.env.Send(leader, &wire.ListBackups{Group: home, Run: s.head.Run, List: r.Wanted})
		r.pause = min(max(2*r.pause, firstTelling), slowTelling)
		r.tellAt = now.Add(r.pause)
	}
	return r.tellAt
}

func (s *Shipper) homeGroup() wire.Group {
	home, _ := s.home()
	return home
}

func (s *Shipper) hearHome(m *wire.BackupsListed) {
	r := &s.roll
	if m.Group != s.homeGroup() || m.Run != s.head.Run || m.Change != r.Wanted.Change {
		return
	}
	cleared := notStopped(r.Wanted.Backups)
	r.changed = r.changed || !slices.Equal(cleared, r.Cleared)
	r.keptBy, r.Cleared = &m.Group, cleared
}
