package backup

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

const (
	confirmPeriod = 500 * time.Millisecond
	askEarly      = confirmPeriod / 3 // A shipment asks for a receipt that is due so soon, which saves a message.
	idlePeriod    = 5 * time.Second   // A quiet backup is asked this often whether it still has its copy.
	firstProbe    = 50 * time.Millisecond
	absentAfter   = 2 * time.Second

	// TailBytes is how much of the log's end is kept in memory for backups that are away, and how much may be on its way to one.
	TailBytes = 4 << 20
	tailParts = 1 << 13
	shipBytes = 128 << 10
)

// Shipper streams an edge's synced frames to its backups.
type Shipper struct {
	env    env.Env
	self   unit.NodeID
	plan   *plan.Plan
	home   func() (wire.Group, unit.NodeID)
	events Events

	begun   bool
	alone   bool      // Home has not checked the run in, so the list stays as it is.
	head    unit.Mark // No backup has been sent anything past this.
	roll    roll
	tagging tagging
	targets []*target // These are the plan's backups, and then the outgoing ones. Only the copy of a cleared one is counted on.

	tail   work.Queue[tailPart] // These are the log's last frames, with no gap.
	total  int
	before unit.Mark // The log stood here before the tail's first frame.

	room    int           // The tail may be this much longer for a backup that is answering.
	trimmed unit.Position // The last trim is in this frame.

	sending wire.Ship   // Each shipment is made in this,
	parts   []wire.Part // with these.

	now      unit.Mono // It is the time of the last Flush.
	hurrying bool
	sounding sounding
	stalled  bool // The edge's own disk is not saving, and may have lost the log.
	finished bool // The log has its last frame.
}

// Events is what a Shipper asks about its edge's older events.
type Events interface {
	HasAll(backup unit.NodeID) bool
	HasItsFill(backup unit.NodeID) bool // It has all that it has room for, and that the edge can give it.
	Succeeds(backup, former unit.NodeID) bool
	Awaited() []unit.NodeID // The edge may yet have to fetch some from these.
}

// target is the stream to one backup.
type target struct {
	node        unit.NodeID
	outgoing    bool // The plan has dropped it, and no backup has taken its place yet.
	attempt     uint32
	heard       bool // The backup has answered this run, and has not been stopped since.
	stale       bool // What it has said may no longer hold, and it has been asked again.
	suspect     bool // It is silent, and home has been asked for a sign of life since.
	full        bool // It takes nothing until its disk has saved more.
	forgot      bool // It has been seen to lose all of its copy.
	has         unit.Mark
	unreadable  *unit.Mark // It cannot read its copy, which ends no later than here.
	synced      extent
	savingSince unit.Mono // Its disk has had something to save, and saved nothing, since then.
	heardAt     unit.Mono
	answeredFor unit.Mono // The latest shipment that it has answered left then.
	lagsAt      unit.Mono // It counts as lagging from then on. It is zero while it keeps up.
	pace        pace
	backlog     backlog

	partial bool          // The copy is not whole even if all has arrived.
	gap     bool          // The next shipment does not follow the copy's end.
	sent    unit.Mark     // The copy ends here if all has arrived.
	next    unit.Position // This frame is sent next. It is zero while the stream waits for a base.
	start   unit.Position // This attempt began with this frame.

	askAt       unit.Mono
	askedAt     unit.Mono // The oldest unanswered request for a receipt left then. It is Never if there is none.
	asks        int       // So many of those requests were made because the time for one had come.
	calledUntil unit.Mono // Shipments answer a backup that is leaving until then.
	probe       time.Duration
}

// NewShipper returns a shipper with an empty tail. The function names the edge's home, and the node that is likely to lead it.
func NewShipper(e env.Env, self unit.NodeID, p *plan.Plan, events Events, home func() (wire.Group, unit.NodeID)) *Shipper {
	return &Shipper{env: e, self: self, plan: p, events: events, home: home}
}

// Begin starts the streams of a run that home has checked in, from the log's synced end and the last List that the run has logged.
func (s *Shipper) Begin(head unit.Mark, l List) {
	s.begun, s.alone, s.head, s.roll, s.targets = true, false, head, roll{List: l}, nil
	s.tagging = beginTagging(head, l.Wanted)
	if n := s.tail.Len(); n > 0 && s.tail.All()[n-1].End.Compare(head) > 0 {
		s.head = s.tail.All()[n-1].End
	}
	s.SetPlan(s.plan)
}

// BeginAlone is Begin for a run that answers before its home has checked it in. Begin follows once that has.
// It does nothing without the secret of the log's key, since the next start would call the copies forged.
func (s *Shipper) BeginAlone(head unit.Mark, l List) {
	if secret, private := l.PrivateSecret(); !s.begun && (!private || secret != proof.Secret{}) {
		s.Begin(head, l)
		s.alone = true
	}
}

// Begun reports whether the streams have.
func (s *Shipper) Begun() bool { return s.begun }

// SetPlan changes the backups, and leaves every stream as it is. Only reviewList ends one.
func (s *Shipper) SetPlan(p *plan.Plan) {
	if s.plan = p; !s.begun {
		return
	}
	planned := s.Backups()
	outgoing := slices.DeleteFunc(notStopped(s.roll.Wanted.Backups), func(node unit.NodeID) bool { return slices.Contains(planned, node) || p.Retired(node) })
	var targets []*target
	for i, node := range slices.Concat(planned, outgoing) {
		t := cmp.Or(s.target(node), &target{node: node, probe: firstProbe, askedAt: unit.Never})
		t.outgoing, targets = i >= len(planned), append(targets, t)
	}
	s.targets = targets
}

// Backups lists the nodes that the plan asks to copy the log.
func (s *Shipper) Backups() []unit.NodeID { return s.plan.Nodes[s.self].Backups }

func (s *Shipper) target(node unit.NodeID) *target {
	if i := slices.IndexFunc(s.targets, func(t *target) bool { return t.node == node }); i >= 0 {
		return s.targets[i]
	}
	return nil
}

// Receive takes what backups and home say of the copies. Whatever a receipt describes will be written over,
// so the edge must first have found that it does not contradict the log.
func (s *Shipper) Receive(now unit.Mono, from unit.NodeID, m wire.Message) {
	if !s.begun {
		return
	}
	switch m := m.(type) {
	case *wire.Receipt:
		s.hearReceipt(now, from, m)
	case *wire.FormerCopy:
		s.hearFormer(from, m)
	case *wire.BackupsListed:
		s.hearHome(m)
	}
}

func (s *Shipper) hearReceipt(now unit.Mono, from unit.NodeID, r *wire.Receipt) {
	t := s.target(from)
	if t != nil && r.Leaving {
		t.askAt, t.calledUntil = now, now.Add(absentAfter)
	}
	if t == nil || r.Attempt != (wire.Attempt{Run: s.head.Run, N: t.attempt}) || r.Seal > s.head.Number {
		return
	}
	if !t.stale && t.heard && r.Has.Compare(t.has) < 0 { // It may only have been overtaken, and the tail has dropped what would follow it.
		s.Retry(from)
		return
	}
	if t.has == t.synced.end || r.Synced != t.synced.end {
		t.savingSince = now
	}
	if r.Has == t.has && r.Synced.Compare(t.synced.end) < 0 { // If it was only overtaken, no other is on its way.
		t.askAt = min(t.askAt, now.Add(firstProbe))
	}
	unconfirmed := s.unconfirmed(t)
	t.forgot = t.forgot || t.has != unit.Mark{} && r.Heard == unit.Mark{}
	t.has, t.synced, t.full, t.stale = r.Has, extent{end: r.Synced, whole: r.SyncedWhole && !r.Unreadable}, r.Full, false
	s.noteUnreadable(t, r.Unreadable)
	t.answeredFor = max(t.answeredFor, r.SentAt)
	t.heardAt, t.askedAt, t.asks, t.probe, t.suspect = now, unit.Never, 0, firstProbe, false
	if t.full && t.saving() { // It will have room after one sync.
		t.askAt = min(t.askAt, now.Add(firstProbe))
	}
	if r.SentAt != 0 {
		trip, bytes := now.Sub(r.SentAt), max(unconfirmed-s.unconfirmed(t), 0)
		t.pace.confirm(trip, queueTime, bytes, unconfirmed)
		t.backlog.confirm(trip, backlogQueueTime, bytes, unconfirmed)
		s.sound(now, t, r.SentAt)
	}
	if r.Refused || !t.heard {
		t.heard, t.sent, t.next, t.partial, t.gap = true, r.Has, 0, !r.Whole, false
		t.attempt++
	}
}

// Retry asks a backup again at once, and believes nothing that it has said until it answers.
func (s *Shipper) Retry(node unit.NodeID) {
	if t := s.target(node); t != nil {
		t.askAt, t.probe, t.stale = 0, firstProbe, true
		if t.heard {
			t.attempt++
		}
	}
}

// RetryAll is Retry for every backup.
func (s *Shipper) RetryAll() {
	for _, t := range s.targets {
		s.Retry(t.node)
	}
}

// AskAll asks every backup for a receipt at once.
func (s *Shipper) AskAll() {
	for _, t := range s.targets {
		t.askAt = 0
	}
}

// Vouch reports whether a backup has answered a shipment that left at a time or later, or all are among some absent nodes.
// One that has lost its copy may have lost word of a later run with it, and so counts only if there is no other.
func (s *Shipper) Vouch(since unit.Mono, absent []unit.NodeID) bool {
	answered := func(t *target) bool { return t.answeredFor >= since }
	present := slices.DeleteFunc(slices.Clone(s.targets), func(t *target) bool { return !answered(t) && slices.Contains(absent, t.node) })
	if slices.ContainsFunc(present, func(t *target) bool { return !t.forgot }) {
		present = slices.DeleteFunc(present, func(t *target) bool { return t.forgot })
	}
	return len(present) == 0 || slices.ContainsFunc(present, answered)
}

// Unanswered counts the backups that have not answered since Retry, and might yet.
func (s *Shipper) Unanswered(now unit.Mono) (count int) {
	for _, t := range s.targets {
		if t.stale && !t.absent(now) {
			count++
		}
	}
	return count
}

// feeds reports whether a backup may be sent frames.
func (s *Shipper) feeds(t *target) bool { return t.heard && s.roll.homeLists(t.node) && s.mayRisk(t) }

// countsOn reports whether every break will also wait for that backup.
func (s *Shipper) countsOn(t *target) bool {
	return slices.Contains(s.roll.Cleared, t.node) && s.feeds(t)
}

func (t *target) absent(now unit.Mono) bool { return now.Sub(t.askedAt) > absentAfter }

// taking reports whether frames that are sent to the backup are likely to be stored.
func (t *target) taking(now unit.Mono) bool { return !t.absent(now) && !t.full }

// NeedsBase reports whether a backup that takes frames can be served only by restating the log.
func (s *Shipper) NeedsBase(now unit.Mono) bool {
	return s.tagging.stage == awaitsBase || slices.ContainsFunc(s.targets, func(t *target) bool { return s.feeds(t) && t.next == 0 && t.taking(now) })
}

// NeedsTrim reports whether such a backup's copy is incomplete until the log has been restated to the end.
func (s *Shipper) NeedsTrim() bool {
	return s.tagging.stage == awaitsTrim || slices.ContainsFunc(s.targets, func(t *target) bool { return t.partial && t.next > s.trimmed && t.taking(s.now) })
}

// SetStalled says whether the edge's disk has ceased to save.
func (s *Shipper) SetStalled(stalled bool) { s.stalled = stalled }

// Finish says that the log has its last frame, which the backups are to sync at once.
func (s *Shipper) Finish() { s.finished = true }

// holds reports whether a backup has said that it has synced a whole copy of this incarnation's log, up to a mark at least.
// An earlier run's copy may be the longer, with frames that a stalled stop shipped and the disk never had.
func (s *Shipper) holds(t *target, upTo unit.Mark) bool {
	return t.synced.whole && s.countsOn(t) && !t.stale && t.synced.end.Incarnation == s.head.Incarnation && t.synced.end.Reaches(upTo)
}

// Complete reports whether every backup has synced a whole copy. After Finish, each must have the last frame too.
func (s *Shipper) Complete() bool {
	return s.begun && !slices.ContainsFunc(s.targets, func(t *target) bool { return !s.holds(t, s.last()) })
}

// Secured is Complete for one backup at least.
func (s *Shipper) Secured() bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool { return s.holds(t, s.last()) })
}

// Securing reports whether a backup that has answered since a time is on its way to a whole copy.
func (s *Shipper) Securing(now, since unit.Mono) bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool {
		return t.heardAt > since && t.next != 0 && t.taking(now) && t.saving() && (!t.partial || t.next <= s.trimmed)
	})
}

// last is the end of the log's last frame, or zero while it has none.
func (s *Shipper) last() unit.Mark {
	if !s.finished {
		return unit.Mark{}
	}
	return s.tail.All()[s.tail.Len()-1].End
}

// saving reports whether the backup's disk syncs what it is given.
func (t *target) saving() bool { return t.heardAt.Sub(t.savingSince) <= absentAfter }

// Flush sends what is due, and returns when more will be.
func (s *Shipper) Flush(now unit.Mono) unit.Mono {
	s.now = now
	wake := unit.Never
	if s.begun && !s.alone && !s.finished {
		s.reviewList(now)
		wake = s.tellHome(now)
	}
	s.Ship(now)
	for _, t := range s.targets {
		s.noteLag(now, t)
		if now >= t.askAt {
			t.asks++
			s.send(now, t, nil, true)
		}
		wake = min(wake, t.askAt)
	}
	return wake
}

// Ship sends each backup the frames that it lacks, as far as its line has room. It waits for nothing.
func (s *Shipper) Ship(now unit.Mono) {
	s.now = now
	for _, t := range s.targets {
		if s.feeds(t) && s.tail.Len() > 0 {
			s.ship(now, t)
		}
	}
}

func (s *Shipper) ship(now unit.Mono, t *target) {
	if t.next == 0 || s.index(t.next) < 0 {
		s.resume(t)
	}
	s.judgeBacklog(now, t)
	// A backup that seems absent is sent frames too, since it may be only its receipts that are held up.
	for t.next != 0 && !t.full && s.index(t.next) < s.tail.Len() && s.inFlight(t) < t.backlog.limit() {
		bulk := s.bytesFrom(t.next) >= shipBytes || s.hurrying && s.unconfirmed(t) >= t.pace.window()/2 || s.unconfirmed(t) >= t.backlog.limit()
		t.askAt = min(t.askAt, now.Add(confirmPeriod))
		due := t.askAt.Sub(now) < askEarly
		if due {
			t.asks++
		}
		s.send(now, t, s.gather(t), bulk || s.finished || due)
	}
}

// resume finds where in the tail a backup's stream can go on: right after its copy's end,
// or else at a base of the present incarnation. That waits for an absent backup to answer: it would get
// only the start of one base after another, and would have to store them all until a trim.
func (s *Shipper) resume(t *target) {
	t.next = 0
	pos := t.sent.In(t.sent.Run)
	i := s.index(pos)
	if t.sent.Incarnation == s.head.Incarnation && (i == -1 && t.sent == s.before || i >= 0 && i < s.tail.Len() && t.sent == s.tail.All()[i].End) {
		t.next = pos + 1
	} else if base, trimmed := s.bestBase(); base != 0 && (s.finished && trimmed || !s.finished && !t.absent(s.now)) {
		t.next, t.partial, t.gap = base, true, true
	}
	t.start, t.backlog = t.next, backlog{behind: true}
}

// bestBase finds the incarnation's last base in the tail that a trim has followed, or else its last of all, or else zero.
func (s *Shipper) bestBase() (base unit.Position, trimmed bool) {
	for _, p := range slices.Backward(s.tail.All()) {
		switch {
		case !p.Frame.Base || p.End.Incarnation != s.head.Incarnation:
		case p.Position() <= s.trimmed:
			return p.Position(), true
		case base == 0:
			base = p.Position()
		}
	}
	return base, false
}

func (s *Shipper) send(now unit.Mono, t *target, parts []wire.Part, confirm bool) {
	s.sending = wire.Ship{
		Attempt: wire.Attempt{Run: s.head.Run, N: t.attempt}, Prev: t.sent, Parts: parts, SentAt: now, Gap: t.gap, Confirm: confirm, Sync: s.finished,
		Number: s.head.Number, Fed: t.heard && !s.finished && !s.stalled, Called: now < t.calledUntil, Overwrite: t.unreadable != nil,
	}
	s.env.Send(t.node, &s.sending)
	for _, p := range parts {
		t.sent, t.gap, t.partial = p.End, false, t.partial && !p.Frame.Trim
	}
	if clear(parts); !confirm {
		return
	}
	switch {
	case !t.heard, t.stale:
		t.askAt, t.probe = now.Add(t.probe), min(2*t.probe, confirmPeriod)
	case t.synced.end == t.sent && t.askedAt == unit.Never && s.sounding.of != t:
		t.askAt = now.Add(idlePeriod)
	default:
		t.askAt = now.Add(confirmPeriod)
	}
	t.askedAt = min(t.askedAt, now)
}

// View describes the plan's backups.
func (s *Shipper) View(now unit.Mono) (backups []view.Backup) {
	for _, t := range s.targets {
		if !t.outgoing {
			backups = append(backups, view.Backup{Node: t.node, Has: t.has, CaughtUp: s.caughtUp(now, t)})
		}
	}
	return backups
}
