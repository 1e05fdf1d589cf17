package backup

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// stoppedWait is how long a break waits for a backup that home lists as stopped. It is asked four times meanwhile.
const stoppedWait = 700 * time.Millisecond

// Search is what one start asks of the backups that home lists. It seals them all, unless told only to ask, and on request fetches the best whole copy.
type Search struct {
	env     env.Env
	plan    *plan.Plan
	run     unit.RunNumber
	key     *wire.LogKey
	sources []*source
	sealAt  unit.Mono
	probe   time.Duration
	now     unit.Mono // It is the time of the last Flush or Receive.

	seals     unit.RunNumber // It is the run, or zero while the backups are only asked.
	waitUntil unit.Mono
	forks     map[unit.RunID]unit.Mark // See Learn.
	choosing  bool
	best      unit.Mark // The highest whole log that is known ends here, the disk's own included.
	fetch     *fetcher  // It gets that log, unless that is the disk's own.
}

// source is one listed backup.
type source struct {
	wire.Listing
	said    *wire.Sealed // It is nil until the backup has answered.
	shown   *wire.Sealed // It answered so before it was sealed.
	saidAt  unit.Mono
	stuck   bool // It has left a fetch unanswered, and said nothing since.
	givenUp bool
	obscure bool // This program cannot replay its copy.
	back    bool // A log says that it has returned since the stop that home lists.
}

// Copy is a whole log. One without frames is the disk's own, or the empty log if it ends at the zero mark.
type Copy struct {
	From   unit.NodeID
	End    unit.Mark
	Frames []disk.Frame
}

// NewSearch begins the search of the run that a register has just numbered.
func NewSearch(now unit.Mono, e env.Env, p *plan.Plan, r *wire.Register) *Search {
	s := &Search{env: e, plan: p, waitUntil: now.Add(stoppedWait), run: r.Newest.Number, seals: r.Newest.Number, key: r.Key, probe: firstProbe, forks: map[unit.RunID]unit.Mark{}}
	for _, l := range r.Backups {
		s.sources = append(s.sources, &source{Listing: l})
	}
	return s
}

// OnlyAsk leaves the backups unsealed until Choose, if it comes before the first Flush. It is for a disk that may go on alone: if that start does not finish,
// the next run has only the log's number to ship under. A start that continues never depends on a seal, since it does without dark backups.
func (s *Search) OnlyAsk() {
	if s.sealAt == 0 && !s.choosing {
		s.seals = 0
	}
}

// seal ends that. No copy is chosen by what a backup has said while an earlier run could add to it.
func (s *Search) seal() {
	s.seals, s.sealAt, s.probe, s.waitUntil = s.run, 0, firstProbe, s.now.Add(stoppedWait)
	for _, b := range s.sources {
		b.said, b.shown = nil, b.said
	}
}

// SetPlan adopts a plan, which may have retired a backup.
func (s *Search) SetPlan(p *plan.Plan) { s.plan = p }

func (s *Search) counts(b *source) bool { return !b.givenUp && !s.plan.Retired(b.Node) }

func (s *Search) source(node unit.NodeID) *source {
	if i := slices.IndexFunc(s.sources, func(b *source) bool { return b.Node == node }); i >= 0 {
		return s.sources[i]
	}
	return nil
}

// Receive takes a backup's answer. One that a later run has sealed tells this one nothing.
func (s *Search) Receive(now unit.Mono, from unit.NodeID, m wire.Message) {
	s.now = now
	switch m := m.(type) {
	case *wire.Sealed:
		if b := s.source(from); b != nil && m.Number == s.seals && m.Seal <= s.run {
			b.said, b.saidAt = m, now
		}
	case *wire.Chunk:
		if s.fetch != nil && s.fetch.From == from {
			s.fetch.hear(now, m)
			s.source(from).stuck = s.fetch.stuck(now)
			s.dropForgery()
		}
	}
}

// Flush sends what is due, and returns when more will be.
func (s *Search) Flush(now unit.Mono) unit.Mono {
	s.now = now
	if now >= s.sealAt {
		s.sealAt, s.probe = now.Add(s.probe), min(2*s.probe, confirmPeriod)
		for _, b := range s.sources {
			if (b.said == nil || b.said.Unsynced) && s.counts(b) {
				s.env.Send(b.Node, &wire.Seal{Number: s.seals})
			}
		}
	}
	wake := s.sealAt
	if now < s.waitUntil {
		wake = min(wake, s.waitUntil)
	}
	if s.fetch == nil {
		return wake
	}
	return min(wake, s.fetch.flush(now, s.env))
}

// Witnesses returns how far the backups have said that the log got, and whether all have that are not stopped.
func (s *Search) Witnesses() (heard []unit.Mark, all bool) {
	all = true
	if s.key != nil { // A backup cannot prove an earlier mark.
		heard = append(heard, s.key.From)
	}
	for _, b := range s.sources {
		switch said := cmp.Or(b.said, b.shown); {
		case !s.counts(b):
		case said != nil:
			heard = append(heard, said.Heard)
		case !b.Stopped:
			all = false
		}
	}
	return heard, all
}

// complete reports whether no backup is left to wait for. A stopped one gets a little time, since it may have returned while home was away.
func (s *Search) complete() bool {
	unheard := func(b *source) bool { return b.said == nil && s.counts(b) }
	return len(s.Awaited()) == 0 && (s.now >= s.waitUntil || !slices.ContainsFunc(s.sources, unheard))
}

// Choose returns the whole log that ranks highest so far, once that has come. It is done when no backup that may have a higher one is left to wait for.
// It is given the lineage of the disk's own log, which is empty if that is not whole. A Flush must follow until it is done.
func (s *Search) Choose(runs lineage.Lineage) (c Copy, done bool) {
	if s.seals == 0 {
		s.seal()
	}
	s.Learn(runs)
	own := runs.Head()
	best := tip{own, own}
	s.choosing, s.best = true, own
	consider := func(among func(*source) bool) {
		for _, b := range s.sources {
			if b.said != nil && s.counts(b) && among(b) && s.outranks(b.tip(), best) && (runs.Alone() == 0 || runs.Lacks(b.said.Heard)) {
				best, s.best = b.tip(), b.said.Whole
			}
		}
	}
	consider(func(b *source) bool { return !b.hasLostTail() })
	sound := s.best
	consider(func(b *source) bool { return b.GivenUp.From.Compare(sound) > 0 })
	if s.best == own {
		s.fetch = nil
		return Copy{End: own}, s.complete()
	}
	s.aim()
	if s.fetch == nil || !s.fetch.done || s.lastResort() {
		return Copy{}, false
	}
	return s.fetch.Copy, s.complete()
}

// hasLostTail reports whether a copy has records that were called lost. It is taken only if no other has all that was kept then.
func (b *source) hasLostTail() bool {
	return b.said.Whole.Number < b.GivenUp.By && b.said.Whole.Compare(b.GivenUp.From) > 0
}

// aim points the fetch at a backup that has the best copy. If several do, they take turns until one answers.
func (s *Search) aim() {
	holders := slices.DeleteFunc(slices.Clone(s.sources), func(b *source) bool { return b.said == nil || !s.counts(b) || b.obscure || b.said.Whole != s.best })
	if len(holders) == 0 {
		s.fetch = nil
		return
	}
	asked := slices.IndexFunc(holders, func(b *source) bool { return s.fetch != nil && s.fetch.From == b.Node && s.fetch.End == s.best })
	stuck := asked >= 0 && s.fetch.stuck(s.now)
	if stuck {
		holders[asked].stuck = true
	}
	if asked < 0 || stuck && len(holders) > 1 {
		s.fetch = newFetcher(s.now, s.run, holders[(asked+1)%len(holders)].Node, s.best)
		s.fetch.audit = newAudit(s.now, s.key, s.best)
	}
}

// Recall takes what a log says of the backups. That is later than home's word if one has returned while home was away.
func (s *Search) Recall(logged List) {
	for _, l := range logged.Wanted.Backups {
		if b := s.source(l.Node); b != nil && !l.Stopped && l.At == b.At && l.At != (unit.Mark{}) {
			b.back = true
		}
	}
}

// Awaited lists the backups without which Choose cannot finish.
func (s *Search) Awaited() (nodes []unit.NodeID) {
	for _, b := range s.sources {
		unknown := b.said == nil || b.said.Unsynced && s.now.Sub(b.saidAt) > unsyncedFor
		mayHaveMore := unknown && (!b.Stopped || b.back || b.At.Compare(s.numbered(s.best)) > 0)
		if s.choosing && s.counts(b) && (mayHaveMore || s.withholds(b)) {
			nodes = append(nodes, b.Node)
		}
	}
	return nodes
}

// withholds reports whether the best copy is still missing, and a backup has it but has fallen silent or cannot be understood.
func (s *Search) withholds(b *source) bool {
	if s.fetch == nil {
		return b.obscure && b.said.Whole == s.best
	}
	return !s.fetch.done && b.stuck && b.said.Whole == s.best
}

// CannotReplay sets aside the copy that Choose has returned. A later release may have written it, so no lesser log is
// chosen in its place until its backup is given up.
func (s *Search) CannotReplay(c Copy) { s.source(c.From).obscure, s.fetch = true, nil }

// GiveUp does without a backup's copy, and reports whether the node is listed.
func (s *Search) GiveUp(node unit.NodeID) bool {
	b := s.source(node)
	if b != nil {
		b.givenUp, b.Listing = true, wire.Listing{Node: node, Stopped: true, GivenUp: b.GivenUp}
	}
	return b != nil
}

// List returns the list that the run begins with. A backup that was given up is stopped at the zero mark,
// so no later start waits for it unless it has been sent something again.
func (s *Search) List() List {
	var backups []wire.Listing
	for _, b := range s.sources {
		l := b.Listing
		unheard := b.said == nil && l.At.Number >= l.GivenUp.By // An earlier word stands until the backup has been fed again.
		if (b.givenUp || unheard) && s.choosing {
			l.GivenUp = wire.GivenUp{By: s.run, From: s.best}
		}
		backups = append(backups, l)
	}
	return List{Wanted: wire.BackupList{Backups: backups, Key: s.key}, Cleared: notStopped(backups)}
}
