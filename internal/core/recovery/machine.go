package recovery

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/invariant"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	// witnessWait is how long a start waits for the other backups once one has answered.
	witnessWait = 250 * time.Millisecond

	// maxTried bounds Record.Tried through a loop of reboots. A run that is forgotten can only cost a fence.
	maxTried = 16

	// ancient is the birth time of a disk that init made, which is before any steward was founded.
	ancient = plan.FirstFounding - 1
)

// Machine is the recovery state machine of one process.
type Machine struct {
	record  Record
	stage   Stage // It differs from the record's only once the run has ended without a close record.
	verdict Verdict

	clock *clock.Clock
	rand  *rand.Rand
	save  func()

	reached   unit.Time // The log's last frame from a run that could admit was written then.
	attested  bool      // An operator has said that the disk lost nothing, which stands in for the backups.
	startedAt unit.Mono // The run began then, and no other incarnation is known to be later.
	vouchAt   unit.Mono // The wait for more backups ends then. It is zero until one has answered.

	followsAnswers bool
	lastUnseen     unit.Mono // A run whose releases the log may lack answered until then at the latest.
}

// Start begins or continues a run. The caller must log the first Record itself. After that the
// machine calls save whenever the Record has changed.
func Start(f Facts, c *clock.Clock, rng *rand.Rand, save func()) *Machine {
	m := &Machine{record: Record{Format: Format}, verdict: Judge(f), clock: c, rand: rng, save: func() {}, reached: f.Reached, startedAt: c.Mono(), lastUnseen: c.Mono()}
	if f.Record != nil {
		m.record = f.Record.migrated(f.Copied)
	}
	m.followsAnswers = m.verdict.Proof != SameBoot && m.HoldsAnswers()
	switch r := &m.record; {
	case m.verdict.Proof == SameBoot:
	case m.verdict.Proof == NoProof:
		born := r.Born
		if f.PutBack && r.Unconfirmed {
			r.belie(m.Head().Incarnation)
		}
		m.beginIncarnation()
		if f.OnlyUntrusted() {
			r.Born = born
		}
		r.Blinded = r.Blinded || f.mayLackRecords()
		r.Declared = r.Declared || f.PutBack
	case f.Record == nil:
		r.Stage, r.Sealed, r.Unconfirmed, r.Born = Unvouched, true, true, ancient
		m.beginRun(lineage.Undated(rng.Uint64()))
	default:
		r.mayPart(f.Reached)
		r.Stage, r.Unconfirmed = Unvouched, true
		r.Sealed = true // Until the run is vouched for, its proof goes with the folder, whichever proof it was.
		r.OnTrust = r.OnTrust || m.verdict.Proof == TrustedDisk
		if f.Copied {
			r.Born = 0 // The original disk may have founded stewards since the copy was made.
		}
		m.beginRun(m.Head().Incarnation)
	}
	m.stage, m.save = m.record.Stage, save
	return m
}

// Record returns what the log must say. The caller must not modify it.
func (m *Machine) Record() Record { return m.record }

// Verdict returns why the run believes its log, or why it does not.
func (m *Machine) Verdict() Verdict { return m.verdict }

// Resumed reports whether this process took up a crashed one's run, less than some time ago.
func (m *Machine) Resumed(within time.Duration) bool {
	return m.verdict.Proof == SameBoot && m.clock.Mono().Sub(m.startedAt) < within
}

// Head returns the run and the position that its log has reached.
func (m *Machine) Head() unit.Mark { return m.record.Lineage.Head() }

// Reach notes that the log has been written up to a position.
func (m *Machine) Reach(pos unit.Position) { m.record.Lineage.Reach(pos) }

// Stamp is for a reservation that is being changed now.
func (m *Machine) Stamp() lineage.Stamp { return m.record.Lineage.Next() }

// Back takes the news of how many backups have synced the run.
func (m *Machine) Back(b Backing) {
	if m.stage == CheckingIn && b > m.record.Backing {
		m.record.Backing = b
		m.save()
	}
}

// Known reports whether any later start from the same log must hear of this run before it is Confirmed.
func (m *Machine) Known() bool {
	return m.stage == Serving || m.stage == CheckingIn && m.record.Backing >= OneBackup
}

// Confirmed reports whether no other run that was Known can have followed the log that this one began with.
// Such a run has reached a steward and a backup, or else every steward.
func (m *Machine) Confirmed() bool { return m.record.Confirmed() }

// Unconfirmed reports whether some steward has yet to confirm the run's proof.
func (m *Machine) Unconfirmed() bool { return m.record.Unconfirmed }

// Confirms reports whether no other run can have changed or ended a reservation since it was stamped.
func (m *Machine) Confirms(s lineage.Stamp) bool { return m.Confirmed() || s.Of(m.Head().Run) }

// Stage returns how far the run has got.
func (m *Machine) Stage() Stage {
	if m.stage == Serving && m.Doubtful() {
		return InDoubt
	}
	return m.stage
}

// CanAdmit reports whether a backup has vouched for the run, so that its frames may hold answers.
func (m *Machine) CanAdmit() bool { return m.record.Vouched == m.Head().Run }

// HoldsAnswers reports whether the log has anything of a run that could admit.
func (m *Machine) HoldsAnswers() bool { return m.record.Vouched != 0 || m.record.Basis != unit.Mark{} }

// Doubtful reports whether a reservation that this log knows nothing of may still be live.
func (m *Machine) Doubtful() bool {
	r := &m.record
	return r.Lost && (r.LostAt == 0 || m.clock.Now() < r.DoubtUntil)
}

// EverRestored reports whether the book may hold traces of an earlier incarnation.
func (m *Machine) EverRestored() bool {
	return m.record.Lost || m.record.Basis != unit.Mark{} || lineage.DatedAfter(m.Head().Incarnation, 0)
}

func (m *Machine) enter(next Stage) {
	invariant.Check(m.stage.leadsTo(next), "a run follows the table of stages")
	m.stage = next
}

// advance enters a stage and logs it.
func (m *Machine) advance(next Stage) {
	m.enter(next)
	m.record.Stage = next
	m.save()
}

func (m *Machine) beginRun(incarnation unit.IncarnationID) {
	var pos unit.Position
	if len(m.record.Lineage) > 0 {
		pos = m.Head().Pos
	}
	m.record.Backing = NoBackup
	m.record.Lineage = m.record.Lineage.Begin(unit.Mark{Incarnation: incarnation, Run: m.record.Lineage.NewRun(m.rand.Uint64), Pos: pos})
	if r := &m.record; m.followsAnswers { // No backup gets the frames of a start from an empty disk or a first folder.
		r.Tried = append(slices.Clone(r.Tried[max(0, len(r.Tried)-maxTried+1):]), m.Head().Run)
	}
}

// beginIncarnation gives up the claim to the old quota. The incarnation has a provisional name,
// which no witness hears, until Vouch dates it.
func (m *Machine) beginIncarnation() {
	r := &m.record
	if i := slices.IndexFunc(r.Lineage, func(run unit.Mark) bool { return run.Run == r.Vouched }); i >= 0 {
		r.Basis = r.Lineage[i]
	}
	if r.Stage != Restoring && m.HoldsAnswers() { // A first start that nobody vouched for left nothing, and must not pass for the earliest incarnation.
		r.narrowDoubt(r)
		r.extend(r.ownExtent(m.reached))
	}
	r.Stage, r.Sealed, r.Unconfirmed, r.Born, r.Vouched = Restoring, false, false, 0, 0
	r.ForgotEnds, r.Bounded, r.Read = r.lacksEnds(), false, nil
	r.Lost, r.LostAt, r.RanOut, r.OnTrust = true, 0, false, false
	m.beginRun(lineage.Undated(m.rand.Uint64()))
	m.startedAt, m.vouchAt, m.attested = m.clock.Mono(), 0, false
}

// Finding is what a witness's mark means for the run.
type Finding uint8

// The findings.
const (
	Consistent Finding = iota // The log holds all that the witness heard.
	Earlier                   // The witness heard an earlier incarnation, whose quota a check-in will fence.
	Disproved                 // The run's proof was wrong, and a new incarnation has begun in doubt.
	Overtaken                 // A later incarnation has taken over, and the run is Superseded.
)

// Hear judges what a backup or a steward remembers of this edge, however late it speaks up.
func (m *Machine) Hear(mark unit.Mark) Finding {
	r := &m.record
	switch r.Lineage.Judge(mark) {
	case lineage.Current:
		return Consistent
	case lineage.Former:
		m.noteMissing(mark)
		return Earlier
	}
	if m.stage.leadsTo(Superseded) && lineage.DatedAfter(mark.Incarnation, r.VouchedAt) {
		m.enter(Superseded)
		return Overtaken
	}
	finding := Earlier
	if m.Disprove("another node has heard from this edge what its log lacks") {
		finding = Disproved
		m.blindFrom(m.clock.Mono())
	}
	r.Lineage = r.Lineage.Acknowledge(mark)
	m.save()
	m.noteMissing(mark)
	return finding
}

func (m *Machine) noteMissing(heard unit.Mark) {
	if !m.Wants(heard) {
		return
	}
	switch news := m.record.extend(Extent{Incarnation: heard.Incarnation, Heard: heard}); {
	case !news:
	case m.stage == Serving:
		m.MayLackReleases()
	default: // A machine that is being replaced answers until its stewards have checked this run in.
		m.blindFrom(m.clock.Mono())
	}
}

// Disprove begins a new incarnation in doubt, and reports whether the run had a proof to lose.
func (m *Machine) Disprove(why string) bool {
	if why == DeclaredPutBack {
		m.declare()
	}
	if !m.stage.leadsTo(Restoring) {
		return false
	}
	if m.stage.Rules().Release {
		m.reached = m.clock.Now()
	}
	if !m.record.Unconfirmed || why == DeclaredPutBack { // A proof was confirmed wrongly, and it may have been any.
		m.record.belie(m.Head().Incarnation)
	}
	m.enter(Restoring)
	m.beginIncarnation()
	m.verdict = Verdict{NoProof, why}
	return true
}

// Backups is what the backups have said to this run.
type Backups struct {
	Heard, Unheard int
	Witnessed      bool // One that was heard remembered this edge.
}

// VouchAt returns when the backups' word is enough to vouch for the run. It is Never until the
// clock is trusted and one of them has answered.
func (m *Machine) VouchAt(b Backups) unit.Mono {
	if m.stage != Restoring && m.stage != Unvouched || !m.clock.Trusted() {
		return unit.Never
	}
	if b.Heard > 0 && m.vouchAt == 0 {
		m.vouchAt = m.clock.Mono().Add(witnessWait)
	}
	var at unit.Mono
	switch {
	case b.Unheard == 0, m.attested:
	case b.Heard == 0, m.record.Vouched != 0 && !b.Witnessed: // A new or wiped backup cannot tell an old disk.
		return unit.Never
	default:
		at = m.vouchAt
	}
	if m.stage == Restoring {
		// By then the earliest that the time may be lies within this run, so an incarnation that
		// is named for that time comes after all before it, whatever their clocks' errors.
		at = max(at, m.startedAt.Add(m.clock.Lead()+m.clock.Lag()))
	}
	return at
}

// Attest takes an operator's word that the disk has lost nothing, and reports whether the run was
// waiting for a backup. The word lets it go on, and changes no verdict.
func (m *Machine) Attest() bool {
	m.attested = m.stage == Restoring || m.stage == Unvouched
	return m.attested
}

// Attested reports whether an operator has told the start to wait for no backup.
func (m *Machine) Attested() bool { return m.attested }

// Vouch lets the run check in. A new incarnation takes its date for a name.
func (m *Machine) Vouch() {
	r := &m.record
	r.VouchedAt = m.clock.Now().Add(m.clock.Lag())
	if m.stage == Restoring {
		m.beginRun(r.Lineage.Successor(m.clock.Now().Add(-m.clock.Lead())))
		r.VouchedAt, r.Parted = unit.Time(m.Head().Incarnation), unit.Mark{}
	}
	r.Sealed, r.Vouched = false, m.Head().Run
	r.Declared, r.Tried = false, nil
	m.advance(Vouched)
}

// CheckedIn takes the news that some stewards have checked the run in, or all.
func (m *Machine) CheckedIn(all bool) {
	switch {
	case all && m.stage.leadsTo(Serving):
		m.record.Unconfirmed, m.record.OnTrust, m.record.Parted = false, false, unit.Mark{}
		m.advance(Serving)
	case m.stage == Vouched:
		m.advance(CheckingIn)
	}
}

// Date fills in the times that had to wait for a trusted clock. No reservation of an earlier
// incarnation lasts longer than reach.
func (m *Machine) Date(reach time.Duration) {
	r := &m.record
	if !m.clock.Trusted() {
		return
	}
	m.dateBlindness()
	if r.Born == 0 || r.Lost && r.LostAt == 0 {
		// This is the latest that a sound clock may now read. A disk that seemed older than a
		// steward which the last disk founded would found it again.
		latest := m.clock.Now().Add(m.clock.Lag() + clock.Accuracy)
		r.Born = cmp.Or(r.Born, latest)
		if r.Lost && r.LostAt == 0 {
			r.LostAt = latest
		}
		if r.Declared {
			r.DeclaredAt = r.LostAt
		}
		m.DoubtUntil(r.LostAt.Add(reach + clock.MaxLead))
		m.save()
	}
	switch {
	case r.RanOut:
	case m.TakesCopies():
		if !r.Bounded { // A wiped node may learn only later that max_ttl was once higher.
			m.DoubtUntil(r.LostAt.Add(reach + clock.MaxLead))
		}
	case r.Lost || r.Extents != nil:
		r.RanOut, r.Extents, r.Belied = r.Lost, nil, 0
		m.save()
	}
}

// Bound takes the news that the run has the newest plan, and has heard the fences of all its stewards. A max_ttl that is raised
// after that was never an earlier incarnation's.
func (m *Machine) Bound() {
	m.record.Bounded = true
	m.save()
}

// Unbounded reports whether the run is in a doubt that waits for Bound.
func (m *Machine) Unbounded() bool {
	return m.Stage() == InDoubt && m.record.LostAt != 0 && !m.record.Bounded
}

// ForgetEnd notes that an id has ended, of which nothing is kept beyond its dead minute.
func (m *Machine) ForgetEnd() {
	if !m.record.ForgotEnds {
		m.record.ForgotEnds = true
		m.save()
	}
}

// DoubtUntil takes the news that an earlier incarnation's reservations may last until a time.
func (m *Machine) DoubtUntil(t unit.Time) {
	if r := &m.record; r.Lost && t > r.DoubtUntil {
		r.DoubtUntil, r.RanOut = t, r.RanOut && t <= m.clock.Now()
		m.save()
	}
}

// FenceEnd is an operator's order to end a doubt.
type FenceEnd struct {
	Start        unit.IncarnationID // The operator was shown this incarnation.
	KeepRestored bool               // The restored reservations stand. Otherwise they end.

	// Fences names the fences that the operator's word is about. Empty means those that are not view.Fence.Earlier.
	Fences []unit.IncarnationID
}

// EndDoubt takes an operator's word that nothing is in use but what the book holds.
func (m *Machine) EndDoubt() {
	m.record.Lost, m.record.LostAt, m.record.DoubtUntil = false, 0, 0
	m.record.Lineage.Settle()
	m.TakeWord(lineage.Word{Before: m.Head().Incarnation})
}

// TakeWord notes what an operator has said of earlier incarnations, which no copy of their logs may undo.
func (m *Machine) TakeWord(w lineage.Word) {
	m.record.Word = m.record.Word.Join(w)
	m.save()
}

// TakesCopies reports whether a copy of an earlier log may hold something live that this log lacks. Until
// every steward has checked the run in, it cannot know for how long that may be so.
func (m *Machine) TakesCopies() bool {
	return m.Doubtful() || m.record.Lost && !m.record.RanOut && m.stage != Serving
}

// Wants reports whether a copy that ends at the mark has records to restore.
func (m *Machine) Wants(end unit.Mark) bool {
	return m.TakesCopies() && !m.record.Lineage.Includes(end)
}

// NoteRead logs whether a backup has nothing more for this doubt, which it may not be there to say after a restart.
func (m *Machine) NoteRead(node unit.NodeID, read bool) {
	r := &m.record
	if m.stage == Closed || m.stage == Superseded || !m.TakesCopies() || slices.Contains(r.Read, node) == read {
		return
	}
	r.Read = slices.DeleteFunc(slices.Clone(r.Read), func(n unit.NodeID) bool { return n == node })
	if read {
		r.Read = append(r.Read, node)
	}
	m.save()
}

// newest reports whether a copy includes all that has been restored so far.
func (m *Machine) newest(theirs *Record) bool { return theirs.Lineage.Includes(m.record.Basis) }

// Learn adds a copy's runs to the ancestry before any of its reservations, whose stamps name them. Its forfeits
// hold whatever it lacks. The rest of its word makes an exception of its whole book, so that waits for Merged.
func (m *Machine) Learn(theirs *Record) {
	m.record.Lineage = m.record.Lineage.Absorb(theirs.Lineage.Unread())
	m.record.ForgotEnds = m.record.ForgotEnds || theirs.lacksEnds()
	m.TakeWord(lineage.Word{Forfeits: theirs.Word.Forfeits})
}

// Merged notes that the log now holds a whole copy's reservations, which reach a time.
func (m *Machine) Merged(theirs *Record, reaches unit.Time) {
	r := &m.record
	if m.newest(theirs) {
		r.Basis = theirs.Lineage.Head()
	}
	r.Tried = slices.DeleteFunc(slices.Clone(r.Tried), func(run unit.RunID) bool { // A copied disk's original may have gone on with it, and answered.
		return slices.ContainsFunc(theirs.Lineage, func(far unit.Mark) bool { return far.Run == run && !r.Lineage.Includes(far) })
	})
	r.Lineage = r.Lineage.Absorb(theirs.Lineage)
	r.narrowDoubt(theirs)
	r.yieldTo(theirs.Word)
	r.extend(r.takenOf(theirs.ownExtent(reaches)))
	earlier := theirs.migrated(false)
	for _, x := range earlier.Extents {
		r.extend(r.takenOf(x))
	}
	r.belie(earlier.Belied)
	m.TakeWord(theirs.Word)
}

// MayInherit reports whether a copy is a closed log that nothing on this machine is later than.
func (m *Machine) MayInherit(theirs *Record, marked unit.Mark) bool {
	return m.stage == Restoring && !m.record.Declared && theirs.Stage == Closed && m.newest(theirs) && theirs.Lineage.Follows(marked)
}

// Inherit continues the incarnation of a closed copy, whose whole book the log now holds, and which reaches a time.
func (m *Machine) Inherit(theirs *Record, reaches unit.Time) {
	invariant.Check(theirs.Stage == Closed, "only a closed log is inherited")
	born, declared, tried, pos, own := m.record.Born, m.record.Declared, m.record.Tried, m.Head().Pos, m.falseStarts()
	m.record = theirs.migrated(false)
	m.record.mayPart(reaches)
	m.record.Born, m.record.Unconfirmed = born, true
	m.record.Declared, m.record.Tried = declared, tried
	m.followsAnswers, m.reached = true, reaches
	m.beginRun(theirs.Lineage.Head().Incarnation)
	m.record.Lineage = m.record.Lineage.Absorb(own)
	m.Reach(pos)
	m.verdict, m.vouchAt = Verdict{SealedLog, "a backup holds the log of a run that stopped cleanly"}, 0
	m.advance(Unvouched)
}

// falseStarts returns the runs that this disk began from a log which lacked the close. A backup that lacks it too
// gets their frames, which must not pass for a rival's.
func (m *Machine) falseStarts() lineage.Lineage {
	return slices.DeleteFunc(slices.Clone(m.record.Lineage), func(run unit.Mark) bool { return !slices.Contains(m.record.Tried, run.Run) })
}

// Close ends the run, and reports whether it has a close record to write. A run that was never
// vouched for has none, since its log is already all that it can be.
func (m *Machine) Close() (sealable bool) {
	sealable = m.stage.leadsTo(Superseded)
	m.enter(Closed)
	return sealable
}

// Seal logs the close record. Nothing may be logged after it.
func (m *Machine) Seal() {
	invariant.Check(m.stage == Closed, "only a closed run seals its log")
	m.record.Stage, m.record.Sealed = Closed, true
	m.save()
}
