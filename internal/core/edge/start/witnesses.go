package start

import (
	"fmt"
	"maps"
	"slices"

	"headroom/internal/core/backup"
	"headroom/internal/core/edge/contact"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/env"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Contradicted is the reason for a break that a witness has forced.
const Contradicted = "another node has heard from this edge what its log lacks"

// Testimony returns how far a message says that the edge's log has got. It is the zero Mark for any message but a witness's.
func Testimony(message wire.Message) unit.Mark {
	switch m := message.(type) {
	case *wire.Standing:
		return m.Mark.Heard(m.Mark.Run, m.Heard)
	case *wire.Receipt:
		return m.Heard
	case *wire.FormerCopy:
		return m.Heard
	}
	return unit.Mark{}
}

// Supersedes reports whether a message tells of a later run than one that has its number.
func Supersedes(message wire.Message, run wire.Run) bool {
	var newest wire.Run
	switch m := message.(type) {
	case *wire.Register:
		newest = m.Newest
	case *wire.Standing:
		newest = m.Newest
	case *wire.Sealed:
		newest.Number = m.Seal
	case *wire.Receipt:
		newest.Number = m.Seal
	}
	return newest.Number > run.Number && newest.ID != run.ID
}

// witnesses is what a start asks of other nodes, and what they have said.
type witnesses struct {
	self unit.NodeID
	plan *plan.Plan
	env  env.Env
	own  *record.State // It has what the disk remembers of the stewards.
	now  unit.Mono

	stewards []*steward
	home     *steward       // It is nil for an edge that has never had a link.
	marked   unit.Mark      // A run got this far on this machine, in this boot.
	seen     unit.RunNumber // This is the highest that is known to have been given.
	told     unit.Mark      // Home has heard of this much, as it said with that.
	outrun   bool           // It has heard past the disk's log, as the start knows.
	ground   wire.Ground
	came     func() unit.Time // See wire.TakeNumber.
	answer   *wire.Register   // This is home's last.
	holders  *wire.Halves     // It has named these since the ground last changed.

	// The backups of a disk that may go on alone are asked before the run has a number, since that may never come.
	asksEarly bool
	early     map[unit.NodeID]unit.Mark
	earlyAt   unit.Mono
	doubted   bool // One has spoken against the log, and only home could check its word.

	// So is the other half of a pair.
	asksOtherHalf, heardOtherHalf bool
	otherHalf                     unit.Mark

	// These come with the run's number.
	register  *wire.Register
	search    *backup.Search
	waitUntil unit.Mono
}

type steward struct {
	contact.Contact
	said Standing
}

// SetPlan adopts a plan, in which the edge's home must be as it was.
func (w *witnesses) SetPlan(p *plan.Plan) {
	w.plan = p
	w.stewards = slices.DeleteFunc(w.stewards, func(s *steward) bool { return s.Group.Generation != p.Stewards[s.Group.Steward].Generation })
	if home, ok := p.Home(w.self); ok {
		w.home = w.meet(home)
	}
	for i := range p.Links {
		if l := &p.Links[i]; contact.MayHold(l, w.self) {
			w.meet(l.Steward)
		}
	}
	if w.search != nil {
		w.search.SetPlan(p)
	}
}

func (w *witnesses) meet(id unit.StewardID) *steward {
	s := w.steward(wire.Group{Steward: id, Generation: w.plan.Stewards[id].Generation})
	if s == nil {
		s = &steward{Contact: contact.New(w.plan, w.self, id, w.own.With(id).Leader)}
		w.stewards = append(w.stewards, s)
	}
	return s
}

func (w *witnesses) steward(g wire.Group) *steward {
	if i := slices.IndexFunc(w.stewards, func(s *steward) bool { return s.Group == g }); i >= 0 {
		return w.stewards[i]
	}
	return nil
}

// Members lists the nodes that may be members of a steward, if the edge deals with it.
func (w *witnesses) Members(g wire.Group) []unit.NodeID {
	if s := w.steward(g); s != nil {
		return s.Members(w.plan)
	}
	return nil
}

func (w *witnesses) hear(now unit.Mono, from unit.NodeID, message wire.Message, run unit.RunID) {
	switch m := message.(type) {
	case *wire.Redirect:
		if s := w.steward(m.Group); s != nil {
			s.Redirect(w.plan, m.Leader)
		}
	case *wire.Standing:
		w.hearStanding(from, m, run)
	case *wire.Register:
		w.answer, w.holders = m, &m.Holders
		w.hearRegister(now, from, m, run)
	case *wire.Receipt:
		w.hearEarly(from, m.Heard, m.Proof)
	default:
		if w.search != nil {
			w.search.Receive(now, from, m)
		} else if said, ok := m.(*wire.Sealed); ok && slices.Contains(w.unheardBackups(), from) {
			w.hearEarly(from, said.Heard, said.Proof)
		}
	}
}

// hearEarly takes a backup's word to a start that may go on alone. Where backups must prove their word and the disk
// lacks the key, it can only make the edge wait for home.
func (w *witnesses) hearEarly(from unit.NodeID, heard unit.Mark, tag proof.Tag) {
	if !w.asksEarly {
		return
	}
	switch key := w.own.Backups.Wanted.Key; {
	case !w.plan.WantsProof():
	case key == nil || key.Secret == proof.Secret{}:
		if !w.doubted && w.own.Lineage.Lacks(heard) {
			w.doubted = true
			w.env.Note("a backup says that this disk's log is old, so the edge waits for its home", "backup", w.name(from))
		}
		heard = unit.Mark{}
	case !backup.Proves(key, heard, tag):
		heard = unit.Mark{}
	}
	if !w.own.Lineage.Lacks(w.early[from]) {
		w.early[from] = heard
	}
}

// unheardBackups lists those that are to be asked early.
func (w *witnesses) unheardBackups() []unit.NodeID {
	if !w.asksEarly || w.search != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(w.plan.Nodes[w.self].Backups), func(n unit.NodeID) bool {
		_, heard := w.early[n]
		return heard
	})
}

// askEarly sends a seal with no number, which shuts no run out, and returns when to send it again.
func (w *witnesses) askEarly() unit.Mono {
	const period = witnessWait / 8
	unheard := w.unheardBackups()
	if len(unheard) == 0 {
		return unit.Never
	}
	if w.now >= w.earlyAt {
		w.earlyAt = w.now.Add(period)
		for _, n := range unheard {
			w.env.Send(n, &wire.Seal{})
		}
	}
	return w.earlyAt
}

func (w *witnesses) hearStanding(from unit.NodeID, m *wire.Standing, run unit.RunID) {
	s := w.steward(m.Group)
	if s == nil || m.Void {
		return
	}
	if s.said.Standing == nil || Testimony(m).Compare(Testimony(s.said.Standing)) >= 0 {
		s.said = Standing{from, m}
	}
	if m.Term > s.Term {
		s.Follow(from, m.Term, m.Voters)
		if s == w.home && w.register == nil {
			w.takeNumber(from, run)
		}
	}
}

func (w *witnesses) hearRegister(now unit.Mono, from unit.NodeID, m *wire.Register, run unit.RunID) {
	switch {
	case w.register != nil, w.home == nil, m.Group != w.home.Group:
	case m.Newest.ID == run:
		w.register, w.search, w.waitUntil = m, backup.NewSearch(now, w.env, w.plan, m), max(w.waitUntil, now.Add(leastWait))
	case m.Newest.Number > w.seen:
		w.home.Follow(from, m.Term, m.Voters)
		w.seen, w.told, w.outrun = m.Newest.Number, m.Heard, w.lacks(m.Heard)
		w.takeNumber(from, run)
	case !w.outrun && w.lacks(m.Heard):
		w.outrun = true
		w.takeNumber(from, run)
	}
}

func (w *witnesses) lacks(heard unit.Mark) bool { return heard.Compare(w.own.Lineage.Head()) > 0 }

func (w *witnesses) takeNumber(at unit.NodeID, run unit.RunID) {
	last := w.own.Witnessed.Of(w.home.Group)
	m := &wire.TakeNumber{Group: w.home.Group, Run: run, Seen: w.seen, Ground: w.ground, Promise: last.Promise, Proof: last.PromiseProof}
	if w.plan.Allows(plan.MendedFeatures) {
		m.Came = w.came()
	}
	// Two replaced halves may agree, so neither gets a number before it knows that its log is out of date, and has asked for a twin.
	if (w.ground == wire.OtherSilent || w.ground == wire.OtherAgrees && !w.outrun) && w.plan.Allows(plan.MendedFeatures) {
		m.End = new(w.own.Lineage.Head())
	}
	w.env.Send(at, m)
}

// ask sends the questions that are due, and returns when there is more to do.
func (w *witnesses) ask(run unit.RunID) unit.Mono {
	wake := w.askEarly()
	for _, s := range w.stewards {
		switch {
		case s == w.home && w.register == nil:
			wake = min(wake, s.Greet(w.now, w.plan, func(to unit.NodeID) { w.takeNumber(to, run) }))
		case w.unheard(s):
			last := w.own.Witnessed.Of(s.Group)
			hello := &wire.Hello{Group: s.Group, Promise: last.Promise, Proof: last.PromiseProof}
			wake = min(wake, s.Greet(w.now, w.plan, func(to unit.NodeID) { w.env.Send(to, hello) }))
		}
	}
	if w.search != nil {
		wake = min(wake, w.search.Flush(w.now))
	}
	if w.now < w.waitUntil {
		wake = min(wake, w.waitUntil)
	}
	return wake
}

func (w *witnesses) unheard(s *steward) bool { return s != w.home && s.said.Standing == nil }

// heardEnough reports whether every witness has spoken, or has had its time to.
func (w *witnesses) heardEnough() bool {
	if w.search == nil || w.now >= w.waitUntil {
		return true
	}
	_, all := w.search.Witnesses()
	return all && w.asksOtherHalf == w.heardOtherHalf && !slices.ContainsFunc(w.stewards, w.unheard)
}

// heard lists how far each witness says that the log got.
func (w *witnesses) heard() (marks []unit.Mark) {
	if w.register != nil {
		marks, _ = w.search.Witnesses()
		marks = append(marks, w.register.Heard)
	}
	for _, s := range w.stewards {
		if s.said.Standing != nil {
			marks = append(marks, Testimony(s.said.Standing))
		}
	}
	return append(slices.AppendSeq(marks, maps.Values(w.early)), w.marked, w.told, w.otherHalf)
}

func (w *witnesses) contradict(log lineage.Lineage) bool {
	return slices.ContainsFunc(w.heard(), log.Lacks)
}

// backups returns the list that the run begins with.
func (w *witnesses) backups() backup.List {
	if w.search == nil {
		return backup.List{}
	}
	return w.search.List()
}

// name allows for a backup that joined in a later plan than this one.
func (w *witnesses) name(node unit.NodeID) string {
	if int(node) >= len(w.plan.Nodes) {
		return fmt.Sprint("number ", node)
	}
	return w.plan.Nodes[node].Name
}
