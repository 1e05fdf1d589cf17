// Package start takes an edge from the log on its disk to one outcome: it continues a whole log, or it breaks, and
// goes on from one whole log as a new incarnation whose old quota the stewards fence. Nothing is ever merged.
//
//	resume?  --no-->  take a number  -->  judge the disk's log  --fails-->  choose a log  -->  save it
//	   | yes            (at home)               | passes                   (among the backups')    |
//	   v                                        v                                                  v
//	same run                                continue                    continue if it is closed, or else break
//
// Until the outcome the edge decides nothing, and its log gains no position. See journal/continue-or-break.md.
// The exception is a trusted disk, which may go on alone: see alone.go.
package start

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/env"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

const (
	// A log that nothing contradicts waits for the backups and the other stewards until witnessWait after the start.
	// The backups can be sealed only with a number, so they get leastWait at least.
	witnessWait = 2 * time.Second
	leastWait   = time.Second
	// maxUnsaved bounds the frames of a chosen log that wait for the disk.
	maxUnsaved = 16
)

// Config is what a start works with.
type Config struct {
	Self  unit.NodeID
	Run   unit.RunID
	Plan  *plan.Plan
	Env   env.Env
	Clock *clock.Clock
	Pacer *work.Pacer
	Rand  *rand.Rand

	SilentSince unit.Mono // No run has answered from this folder since.

	Disk  Disk
	Own   *durable.Replayed
	Empty func() *durable.Replayed

	Write      func(disk.Frame) // It appends to the edge's log.
	Unsaved    func() int       // So many frames of that log wait for the disk.
	PlanBehind func() bool      // A peer has a later plan.
	WentBack   func(why string) // It takes the news that a witness has heard past the disk.

	Ground func(newest unit.RunNumber) wire.Ground // It says why this machine is the one to take a number.
	Came   func() unit.Time                        // It says when the disk became the node's.

	Machine unit.NodeID // This is Self, or its standby.
	Partner Partner     // It is nil for an edge with one machine.
}

// Outcome is how a start has ended. The log's state already names the run.
type Outcome struct {
	Log *durable.Replayed
	Verdict
	From         unit.Mark // The log that was taken ended here.
	Rewritten    bool      // The disk has the start record. Otherwise that is the next frame.
	UndatedRun   bool      // A run has broken whose log does not say when it began.
	KeptReleases bool      // It is a break, but the log has every Release of the last minute.
	Resequenced  uint64    // Unless it is zero, the break has given the log's events from this one on new sequences.
	Standings    []Standing

	KeepsAccounts bool            // The run may spend the quota in the log, within its leases.
	Accounts      record.Accounts // The last run has left these.
	AloneAt       unit.Mono       // Such a run answers from then on, even if its home has not checked it in.
}

// Standing is the last word of one steward.
type Standing struct {
	From unit.NodeID
	*wire.Standing
}

type phase uint8

const (
	numbering phase = iota
	judging
	choosing
	reading
	saving
	done
	overruled // The edge has gone on alone, and its log has failed the verdict.
	superseded
	yielded // It could only break, and the edge's other machine may do better.
	ceded   // It has found that machine's log to be the best.
)

// Machine is one start.
type Machine struct {
	c     Config
	phase phase
	run   wire.Run
	began unit.Mono

	witnesses
	wentBack  bool      // A witness has heard past the disk.
	alone     bool      // The edge has gone on without a verdict.
	aloneFrom unit.Time // If the last runs of the disk's log or of the chosen one went on alone, they took it as it was then.
	chosen    backup.Copy
	job       work.Job // It saves the chosen log.
	out       Outcome
}

// New begins a start. One that resumes a run has its outcome at once.
func New(c Config) *Machine {
	own := c.Own.State
	if c.Partner == nil && c.Disk.outdatesMark(own.Lineage) { // A half's log also gains runs by following.
		c.Disk.Log = trail.Unmarked
	}
	m := &Machine{c: c, run: wire.Run{ID: c.Run}, began: c.Clock.Mono(), out: Outcome{Log: c.Own, From: own.Lineage.Head()}}
	m.witnesses = witnesses{waitUntil: c.Clock.Mono().Add(witnessWait), self: c.Self, env: c.Env, own: own, marked: c.Disk.Last.Mark, seen: max(m.out.From.Number, c.Disk.Last.Mark.Number)}
	if c.Partner != nil && m.out.From.Number > m.marked.Number {
		m.marked = m.marked.At(0) // That run confirmed none of the frames that the other machine lacked when it took over.
	}
	m.came = m.cameToBreak
	m.SetPlan(c.Plan)
	m.out.AloneAt = m.waitUntil
	m.early = map[unit.NodeID]unit.Mark{}
	m.reviewQuestions()
	m.noteAlone(own)
	own.Backups = own.Backups.WithPrivateSecret(c.Disk.Secret)
	awaitsNumber := m.home != nil && m.out.From.Number == 0
	if c.Disk.resumes(own) && !awaitsNumber {
		m.phase, m.out.Verdict = done, Verdict{view.Resumed, "the process was restarted within one boot of the machine"}
		m.noteVerdict()
	}
	if markObjects := c.Disk.Log == trail.Contradicts || c.Disk.Contested; markObjects && !own.Closed {
		m.refute(c.Disk.judge(own, false).Why)
	}
	return m
}

// Outcome returns the outcome, once there is one.
func (m *Machine) Outcome() (_ *Outcome, ok bool) { return &m.out, m.phase == done || m.alone }

// Superseded reports whether a later start has taken a number.
func (m *Machine) Superseded() bool { return m.phase == superseded }

// Attest takes an operator's word that the disk is bound, and reports whether that came before the verdict.
func (m *Machine) Attest() bool {
	if m.phase >= saving || m.alone {
		return false
	}
	m.c.Disk.attested, m.phase = true, min(m.phase, judging)
	return true
}

// AwaitsBinding reports whether the disk is a copy with a closed log. That is as good as the original, but only until the start record reopens it.
func (m *Machine) AwaitsBinding() bool {
	d := &m.c.Disk
	return m.phase <= judging && d.Origin == disk.Foreign && d.judge(m.own, true).Kind == view.ClosedLog
}

// Bound takes the news that later starts will find nothing against the disk.
func (m *Machine) Bound() {
	if m.AwaitsBinding() {
		m.c.Disk.Bind()
	}
}

// GiveUp takes an operator's word to do without a backup, and reports whether the start was waiting for it.
func (m *Machine) GiveUp(node unit.NodeID) bool {
	return slices.Contains(m.awaited(), node) && m.search.GiveUp(node)
}

func (m *Machine) awaited() []unit.NodeID {
	if m.phase != choosing || m.search == nil {
		return nil
	}
	return m.search.Awaited()
}

// Receive takes a message from a steward or a backup.
func (m *Machine) Receive(from unit.NodeID, message wire.Message) {
	m.noteRival(message)
	m.hear(m.c.Clock.Mono(), from, message, m.run.ID)
	if m.phase == numbering && m.register != nil {
		m.phase, m.run = judging, m.register.Newest
	}
	if m.register != nil && Supersedes(message, m.run) {
		m.phase = superseded
	}
	m.heedWitnesses()
}

// heedWitnesses acts on what they have said against the disk's log, if that cannot wait for the verdict.
func (m *Machine) heedWitnesses() {
	if own := m.own.Lineage; m.phase < saving && !m.wentBack && !m.c.Disk.Salvaged && len(own) > 0 && m.contradict(own) {
		switch m.wentBack = m.shouldHaveAll(); {
		case m.alone: // The run has the log, and must end before anything else is written to it.
			m.phase = overruled
		case m.wentBack:
			m.c.WentBack(Contradicted)
			m.refute(Contradicted)
		}
	}
	if m.alone && m.doubted && m.phase < saving {
		m.phase = overruled
	}
}

// Stop notes a disk that is in its place, which no start could tell once the folder has been moved, and what the boot mark
// proves, which none could after a reboot. A half's log may not grow after such a note, so only a half that needs one writes it.
func (m *Machine) Stop() {
	d, own := &m.c.Disk, m.c.Own.State
	switch kind := d.judge(own, true).Kind; {
	case m.phase > judging, m.c.Partner != nil && (m.trusted() || !m.plan.Allows(plan.MendedFeatures)):
	case kind == view.MarkedLog, kind == view.Mirrored:
		m.c.Write(record.Marked())
	case kind == view.BoundDisk && d.Stayed() && m.c.Partner == nil:
		m.c.Write(record.InPlace())
	}
}

// refute logs that a witness has spoken against the disk's log, since that one may be gone by the next start.
func (m *Machine) refute(why string) {
	if d := &m.c.Disk; d.Refuted.Why == "" {
		d.Refuted.Why = why
		m.c.Write(d.Refuted.Frame())
	}
}

// Flush goes as far as it can, and returns when to call it again.
func (m *Machine) Flush() unit.Mono {
	now := m.c.Clock.Mono()
	m.now = now
	m.reviewGround()
	m.reviewQuestions()
	for stuck := false; !stuck; {
		next := m.step()
		stuck, m.phase = next == m.phase, next
	}
	if m.phase >= saving {
		return unit.Never
	}
	if now >= m.aloneAt() {
		m.out.AloneAt = now
		m.goAlone()
	}
	if m.alone {
		m.c.Clock.Reckon(m.plan.Lease)
	}
	wake := m.ask(m.run.ID)
	if m.phase == choosing && now < m.breakAt() {
		wake = min(wake, m.breakAt())
	}
	return wake
}

// step does what the phase calls for, and returns the phase to be in.
func (m *Machine) step() phase {
	switch m.phase {
	case numbering:
		return m.number()
	case judging:
		return m.judge()
	case choosing:
		return m.choose()
	case reading:
		return m.read()
	case saving:
		return m.save()
	default:
		return m.phase
	}
}

// number lets an edge that has never had a link start alone, unless it may only be its plan that is old.
func (m *Machine) number() phase {
	if m.home == nil && m.c.Machine == m.self && m.seen == 0 && m.c.Clock.Trusted() && !m.c.PlanBehind() {
		return judging
	}
	return numbering
}

func (m *Machine) judge() phase {
	own, d := m.c.Own.State, &m.c.Disk
	m.out.Log, m.out.Verdict = m.c.Own, m.crossExamine(d.judge(own, m.trusted()), own)
	switch {
	case m.out.Kind == view.Broke && m.alone:
		return overruled
	case m.out.Kind == view.Broke && m.awaitsWord():
		return judging
	case m.out.Kind == view.Broke && m.mustYield():
		return yielded
	case m.out.Kind == view.Broke:
		m.chosen = backup.Copy{}
		return choosing
	case !m.heardEnough() && !d.Followed, !m.c.Clock.Trusted(), m.AwaitsBinding() && m.now < m.waitUntil:
		return judging
	case m.alone:
		return m.pass()
	}
	m.out.KeepsAccounts = m.keepsAccounts()
	return m.conclude(true)
}

// trusted reports whether the latest plan that is known of trusts the disk.
func (m *Machine) trusted() bool {
	return Distrust(m.plan, m.self) == "" && (m.register == nil || !m.register.DistrustedIn.After(m.plan.Rank()))
}

// crossExamine lets the witnesses overturn a verdict in a log's favour.
func (m *Machine) crossExamine(v Verdict, log *record.State) Verdict {
	switch {
	case v.Kind == view.Broke:
	case m.register != nil && m.register.Forgotten:
		return homeForgot
	case m.register != nil && !m.isHolder() && !log.Closed:
		return Verdict{view.Broke, "the edge's other machine has gone on without this one, and is lost"}
	case m.contradict(log.Lineage):
		return Verdict{view.Broke, Contradicted}
	}
	return v
}

// choose reads the best copy as soon as it has come, since a closed one need not wait for dark backups.
func (m *Machine) choose() phase {
	best, final := backup.Copy{}, true
	if m.search != nil {
		m.search.Recall(m.out.Log.State.Backups)
		best, final = m.search.Choose(m.c.Own.State.Lineage.Before(m.register.Heard))
	}
	switch {
	case best.Frames == nil:
		m.chosen, m.out.Log = backup.Copy{}, m.c.Own
	case best.End != m.chosen.End:
		m.chosen, m.out.Log = best, m.c.Empty()
		return reading
	}
	return m.weigh(final)
}

func (m *Machine) read() phase {
	var err error
	for turn := m.c.Pacer.Turn(); len(m.chosen.Frames) > 0 && err == nil; m.chosen.Frames = m.chosen.Frames[1:] {
		if !turn.Lasts() {
			return reading
		}
		m.c.Pacer.Spend(work.Glance)
		err = m.out.Log.Replay(m.chosen.Frames[0])
	}
	switch {
	case err != nil:
		m.env.Note("this release cannot read a backup's copy; install the cluster's release, or give the backup up with attest", "backup", m.name(m.chosen.From), "error", err)
		m.search.CannotReplay(m.chosen)
		m.chosen = backup.Copy{}
	case !m.out.Log.Whole() || m.out.Log.State.Lineage.Head() != m.chosen.End:
		m.env.Note("a backup's copy lacks its beginning or its end, and is done without", "backup", m.name(m.chosen.From))
		m.search.GiveUp(m.chosen.From)
		m.chosen = backup.Copy{}
	default:
		m.search.Learn(m.out.Log.State.Lineage)
	}
	return choosing
}

// weigh gives the verdict on the best log so far. A break waits until no better one can come.
func (m *Machine) weigh(final bool) phase {
	log, own := m.out.Log.State, m.c.Own.State
	inherited := m.crossExamine(Verdict{view.ClosedLog, "a backup holds the log of a run that stopped cleanly"}, log)
	inherits := log != own && log.Closed && !m.c.Disk.refutation().ForcesBreak() && inherited.Kind != view.Broke && (log.Lineage.Alone() == 0 || m.trusted())
	otherIsBetter, settled := m.weighOtherHalf(log.Lineage)
	otherSpares, heardHolder := m.weighHolder()
	if final = final && settled && heardHolder && m.now >= m.breakAt(); inherits {
		final = m.heardEnough()
	}
	if !final || !m.c.Clock.Trusted() || m.c.Unsaved() > 0 {
		return choosing
	}
	switch {
	case inherits:
		m.out.Verdict = inherited
	case otherSpares:
		return yielded
	case otherIsBetter:
		return ceded
	}
	return m.conclude(log == own)
}

// conclude makes the log's state the run's start record.
func (m *Machine) conclude(isOwn bool) phase {
	log, own, reaches := m.out.Log.State, m.c.Own.State, m.out.Log.Watermark
	m.c.Clock.NotBefore(reaches) // Whatever the log saw expire must not be live again, since its quota may have been returned.
	if m.noteAlone(log); !isOwn {
		log.Sightings = clock.Elsewhere(log.Sightings)
		m.c.Clock.TakeLog(m.out.Log.TimeAccount(), false)
	}
	m.out.From = log.Lineage.Head()
	m.out.Accounts, m.out.Log.Accounts = m.out.Log.Accounts, nil
	m.out.Rewritten = !isOwn || len(log.Lineage) == 0 || m.c.Disk.Littered || m.c.Disk.Salvaged
	m.out.KeptReleases = isOwn && m.aloneFrom == 0 && m.keptReleases()

	m.noteVerdict()

	head := unit.Mark{Incarnation: m.out.From.Incarnation, Number: m.run.Number, Run: m.run.ID}.At(log.Lineage.End())
	switch {
	case m.out.Kind == view.Broke:
		head.Incarnation = m.beginIncarnation()
	case head.Incarnation == 0:
		head.Incarnation = unit.FirstIncarnation(m.c.Rand.Uint64())
		m.out.Log.History.Found(m.c.Rand.Uint64(), m.firstSequence())
	}
	m.dateTaking(log, reaches)
	log.Lineage, log.Closed, log.Backups = log.Lineage.Begin(head), false, m.backups()
	log.Trusted, log.BeganAt = Distrust(m.plan, m.self) == "", m.c.Clock.Now()
	log.Weighed, log.Holders = m.c.Disk.Finding, m.holdersAfter(log.Holders)
	if own.Plan.After(log.Plan) {
		log.Plan = own.Plan
	}
	for _, w := range own.Witnessed {
		log.Witnessed.Take(w)
	}
	if !m.out.Rewritten {
		return m.finish()
	}
	log.Lineage.Reach(log.Lineage.End() + 1)
	m.c.Own, m.own, m.search = m.out.Log, log, nil // The other logs can leave memory.
	m.job = m.out.Log.Rewrite(m.c.Write)
	return saving
}

// dateTaking notes the time that a log has reached, before a run begins from it. Runs that went on alone have had no witness,
// so what may yet be found missing is as old as the log that the first of them took.
func (m *Machine) dateTaking(log *record.State, reaches unit.Time) {
	if log.Lineage.Alone() == 0 || m.out.Kind == view.Broke {
		log.TakenAt = reaches
	}
}

// firstSequence keeps an edge's events apart from those of a retired edge that had its id.
func (m *Machine) firstSequence() uint64 {
	if m.plan.ReusesID(m.self) {
		return uint64(unit.IncarnationAt(m.c.Clock.Now()))
	}
	return 1
}

// leastIncarnation keeps two incarnations' names apart by more than the events that the first can ever make.
const leastIncarnation = time.Second / 2

// timeOfBreak is the latest that the true time, or any sound clock, can be.
func (m *Machine) timeOfBreak() unit.Time {
	return m.c.Clock.Now().Add(m.c.Clock.Lag() + clock.MaxLead)
}

// lastBreak is the latest time by which the log or a witness names an incarnation, or zero.
func (m *Machine) lastBreak() (at unit.Time) {
	for _, earlier := range append(m.heard(), m.out.Log.State.Lineage.Head()) {
		at = max(at, earlier.Incarnation.Began())
	}
	return at
}

// breakAt is when the next incarnation may be named. Quick breaks would otherwise take the names ever further ahead of the clock,
// and a doubt may last until max_ttl after the name. The wait need be no longer than the step from one name to the next.
func (m *Machine) breakAt() unit.Mono {
	lead := max(0, m.lastBreak().Sub(m.timeOfBreak()))
	return min(m.now.Add(lead), m.began.Add(2*leastIncarnation))
}

// beginIncarnation records a break, and names what follows it.
func (m *Machine) beginIncarnation() unit.IncarnationID {
	log, refuted := m.out.Log.State, m.c.Disk.refutation()
	gap := lineage.Gap{Taken: m.out.From.Incarnation, From: m.out.Log.Watermark, To: m.timeOfBreak()}
	switch {
	case m.aloneFrom != 0: // Whichever log is taken, another may have been written beside it since.
		gap.From, m.out.UndatedRun = min(gap.From, m.aloneFrom), true
	case refuted.Late:
		gap.From, gap.Rejoined = log.TakenAt, log.BeganAt
		m.out.UndatedRun = log.BeganAt == 0
	}
	apart := leastIncarnation + time.Duration(m.c.Rand.Int64N(int64(leastIncarnation))) // An unheard start may have heard the same.
	gap.To = max(gap.To, m.lastBreak().Add(apart))
	name := unit.IncarnationAt(gap.To.Add(time.Duration(m.run.ID % unit.RunID(time.Millisecond)))) // Or it may have read the same time.
	gap.To = name.Began()

	b := &log.Breaks
	b.Gaps, b.InDoubt, b.Apart = b.Gaps.Add(gap), true, false
	m.out.Log.Book.Uncover()
	if refuted.PutBack {
		b.PutBackAt = gap.To
	}
	m.beginEvents(uint64(name))
	return name
}

func (m *Machine) noteVerdict() {
	event := "this start continues its log"
	if m.out.Kind == view.Broke {
		event = "this start is a break, so the old quota is fenced"
	}
	m.env.Note(event, "proof", string(m.out.Kind), "because", m.out.Why, "log", m.source())
}

func (m *Machine) source() string {
	switch {
	case m.chosen.Frames != nil:
		return "the copy of " + m.name(m.chosen.From)
	case m.out.From == unit.Mark{}:
		return "none"
	}
	return "the disk's own"
}

func (m *Machine) save() phase {
	for turn := m.c.Pacer.LongTurn(work.Change); m.job != nil && m.c.Unsaved() < maxUnsaved && turn.Lasts(); {
		m.c.Pacer.Spend(work.Glance)
		if finished := m.job(); finished {
			m.job = nil
		}
	}
	if m.job != nil || m.c.Unsaved() > 0 {
		return saving
	}
	return m.finish()
}

func (m *Machine) finish() phase {
	for _, s := range m.stewards {
		if s.said.Standing != nil {
			m.out.Standings = append(m.out.Standings, s.said)
		}
	}
	return done
}

// Describe says how far the start has got.
func (m *Machine) Describe(v *view.Edge) {
	v.Stage, v.Run, v.Awaited = view.Judging, m.run.Number, m.awaited()
	if m.phase > judging {
		v.Stage, v.Start = view.Restoring, m.out.Why
	}
	switch {
	case m.phase >= saving:
		v.Verdict, v.From, v.Written = m.out.Kind, m.out.From, m.out.Log.State.Lineage.Head()
		v.Resequenced = m.out.Resequenced
		v.Obstacle, v.Waiting = view.AwaitsDisk, "its disk to save the log that it has taken"
	case m.phase == numbering && (m.home == nil || m.seen.Generation() > m.home.Group.Generation):
		v.Obstacle, v.Waiting = view.AwaitsPlan, "the cluster's current plan"
	case m.AwaitsPartner():
		v.Stage, v.Obstacle, v.Waiting = view.StandingBy, view.AwaitsPartner, "its other machine, which may have a better log"
	case m.phase == numbering:
		v.Obstacle, v.Waiting = view.AwaitsHome, fmt.Sprintf("steward %s, its home, to check it in", m.plan.Stewards[m.home.Group.Steward].Name)
	case len(v.Awaited) > 0:
		v.Obstacle, v.Waiting = view.AwaitsBackups, fmt.Sprintf("backup %s, which may hold the best copy of its log", m.name(v.Awaited[0]))
	case m.phase == choosing, m.phase == reading:
		v.Obstacle, v.Waiting = view.AwaitsBackups, "a backup to restore its reservations"
	default:
		v.Obstacle, v.Waiting = view.AwaitsWitnesses, "its backups and stewards to confirm that its log is current"
	}
	v.Awaited = slices.DeleteFunc(v.Awaited, func(n unit.NodeID) bool { return int(n) >= len(m.plan.Nodes) }) // A view names only nodes of its plan.
}
