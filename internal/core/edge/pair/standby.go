package pair

import (
	"cmp"
	"slices"

	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// StandbyConfig is what a standby works with.
type StandbyConfig struct {
	Machine, Partner unit.NodeID
	Shift            wire.Shift
	Env              env.Env
	Clock            *clock.Clock
	Pacer            *work.Pacer
	Plan             func() *plan.Plan
	Shown            *Shown

	Empty   func() *durable.Replayed
	Write   func(disk.Frame)  // It appends to the edge's log.
	Unsaved func() int        // So many frames of that log wait for the disk.
	Space   func() disk.Space // It is nil for a disk without limit.

	Littered bool // Part of another log follows the disk's own, so no frame can be added to that.
}

// Standby is the machine that does not run its edge, for one shift. It follows the leader's log on its disk and in memory,
// and while there is no leader it settles with the other machine which of them starts.
type Standby struct {
	c StandbyConfig

	log         *durable.Replayed
	unreplayed  []disk.Frame
	unsaved     []written
	has, synced wire.Point
	filling     bool // The log is being replaced, and the new one's first trim is not yet synced.
	keeps       bool // The disk has the old one until then.
	fit         bool
	followed    bool // A leader has found the log to be part of its own.
	wrote       bool // Some of its frames are synced.
	crowded     bool // So it was at the last beat.
	wondered    bool // Dispensable has been called.

	// The start, the operator and the host set these.
	Starting bool            // It has a run number.
	Insists  bool            // It starts whatever the other machine has.
	GivenUp  *unit.RunNumber // It does so on an operator's word, which holds until a later run than this one is heard of.
	Cedes    unit.RunNumber  // See wire.Mirrored.
	PutBack  *unit.Time      // Likewise.
	Leaving  bool
	Deposals int  // It has been superseded so often since it last followed a leader.
	Deposed  bool // It has neither led nor followed since the last time.

	other   other
	unled   int // For so many beats the other machine has neither led nor been starting.
	beats   int // The shift has lasted so long.
	askedIn int // AskAnew began in this beat.
	beatAt  unit.Mono
	newest  unit.RunNumber // The start knows of no later run.
	owes    bool           // The other machine is to be told how things stand,
	refuse  uint32         // and that a Mirror of this attempt did not fit.
}

type written struct {
	end  wire.Point
	trim bool
}

// other is what the other machine has last said.
type other struct {
	leads  *wire.Mirror
	idles  *wire.Mirrored
	shift  wire.Shift
	silent int  // It has said nothing for so many beats.
	gone   bool // It has hung up, or closed its run.

	wondered bool // Dispensable has been called since.
}

// overtook reports whether the leader's last word is later than a message. That counts only briefly, since a new process may have another clock.
func (o *other) overtook(m *wire.Mirror) bool {
	return o.leads != nil && o.leads.Number == m.Number && o.leads.SentAt > m.SentAt && o.silent <= 1 && !o.gone
}

// NewStandby begins a shift with the log that the disk has. SetFit must follow.
func NewStandby(c StandbyConfig, log *durable.Replayed) *Standby {
	s := &Standby{c: c, log: log}
	if last, ok := log.Last(); ok && !c.Littered && !log.Marked {
		s.has, s.synced = wire.PointOf(last), wire.PointOf(last)
	}
	return s
}

// SetFit says whether a start would continue the Log, as far as no other node objects.
func (s *Standby) SetFit(fit bool) { s.fit, s.owes = fit, s.owes || fit != s.fit }

// Log returns the log as far as it has been replayed.
func (s *Standby) Log() *durable.Replayed { return s.log }

// Whole reports whether the disk has all of that from its beginning.
func (s *Standby) Whole() bool { return !s.filling }

// Followed reports whether a leader has vouched for the log in this shift.
func (s *Standby) Followed() bool { return s.followed }

// Wrote reports whether the disk has some of a leader's frames from this shift, so that its past no longer counts.
func (s *Standby) Wrote() bool { return s.wrote }

// Settled reports whether the disk and the memory have all that has come.
func (s *Standby) Settled() bool { return len(s.unreplayed) == 0 && s.c.Unsaved() == 0 }

func (s *Standby) hears() bool { return s.other.silent < beatsToTakeOver && !s.other.gone }

// Led reports whether the other machine is heard to run the edge.
func (s *Standby) Led() bool { return s.other.leads != nil && s.hears() }

// Dispensable reports whether the edge has a leader that can do without this machine. One that is paired may have died
// since its last word, so it must have spoken again since the question was last asked.
func (s *Standby) Dispensable() bool {
	spoke := s.wondered && !s.other.wondered
	s.wondered, s.other.wondered = true, true
	return s.Led() && (spoke || !s.Paired())
}

// Paired reports whether that one says that home lists both.
func (s *Standby) Paired() bool {
	return s.Led() && s.other.leads.Paired && s.other.leads.For == s.c.Shift && s.fit
}

// Awaited reports whether its answers wait for this machine.
func (s *Standby) Awaited() bool { return s.Led() && s.other.leads.Waits }

// Receive takes a message from the other machine.
func (s *Standby) Receive(message wire.Message) {
	switch m := message.(type) {
	case *wire.Mirror:
		s.hearLeader(m)
	case *wire.Mirrored:
		s.c.Shown.hear(m)
		s.owes = s.owes || m.Shift != s.other.shift
		if said := s.other.idles; said != nil && said.Shift == m.Shift && m.End.Compare(said.End) > 0 { // It has followed some leader since.
			s.other.idles = nil
		}
		overtaken := s.Led() && m.End.Number < s.other.leads.Number // It is from before the run that is heard.
		if s.other.shift = m.Shift; m.Heard == s.c.Shift && !m.Leaving && !overtaken {
			s.other = other{idles: m, shift: m.Shift}
		}
	case *wire.HungUp:
		s.other.gone = s.other.leads != nil || s.other.idles != nil
	}
}

func (s *Standby) hearLeader(m *wire.Mirror) {
	state := s.log.State
	head := state.Lineage.Head()
	if s.Starting || s.Insists || m.Number < head.Number || m.Number == head.Number && state.Closed && s.Settled() {
		s.owes = true
		return
	}
	if !s.other.overtook(m) {
		s.other, s.unled, s.Deposals, s.Deposed, s.GivenUp, s.Cedes = other{leads: m}, 0, 0, false, nil, 0
	}
	s.owes = s.owes || m.For == 0 || m.For == s.c.Shift && len(m.Parts) == 0 // An answer would draw the frames away from a twin that they are for.
	switch has, _ := s.points(); {
	case m.For != s.c.Shift:
	case len(m.Parts) > 0 && s.filling && s.keeps && s.lacksRoom(): // A frame that did not fit would hold up the erasure for good.
		if !m.Waits && m.After == s.has {
			s.beginRefill(m)
			s.has, s.owes = wire.Point{}, true
		}
	case m.After != has, has == wire.Point{} && !m.Afresh, s.c.Unsaved() > len(s.unsaved):
		s.owes, s.refuse = true, m.Attempt
	case m.Afresh && m.Waits && s.log.Marked: // Any copy of that log passes for complete, so home must strike this machine off first.
		s.refuse = m.Attempt
	case m.Afresh && len(m.Parts) == 0:
	default:
		s.take(m)
	}
}

// points returns how far the log is written and synced. A log that is not fit is never added to.
func (s *Standby) points() (has, synced wire.Point) {
	if !s.fit && !s.filling {
		return has, synced
	}
	return s.has, s.synced
}

func (s *Standby) take(m *wire.Mirror) {
	if s.followed = true; m.Afresh {
		s.beginRefill(m)
	}
	for _, p := range m.Parts {
		s.has, s.unreplayed = wire.PointOf(p), append(s.unreplayed, p.Frame)
		s.write(p.Frame, written{s.has, p.Frame.Trim}, m.Twice)
	}
}

// beginRefill leaves the log on the disk until the leader's has come whole, since the leader's disk may be lost first.
// A disk that lacks the room for both gives its own up, unless the leader still counts on that.
func (s *Standby) beginRefill(m *wire.Mirror) {
	clear(s.unsaved)
	hasLog := s.filling && s.keeps || !s.filling && len(s.log.State.Lineage) > 0
	if s.keeps = hasLog && s.allowsMended() && (m.Waits || !s.lacksRoom()); !s.keeps {
		s.write(record.Erasure(), written{}, m.Twice)
	} else {
		if !s.fit && !s.filling && s.log.Refuted.Why == "" { // The boot mark is about to vouch for the disk.
			s.write(replaced.Frame(), written{}, m.Twice)
		}
		s.write(record.Refill(), written{}, m.Twice)
	}
	witnessed := s.log.State.Witnessed
	s.log, s.unreplayed, s.filling, s.fit, s.synced = s.c.Empty(), nil, true, false, wire.Point{}
	s.log.State.Witnessed = witnessed
}

// lacksRoom reports whether the disk may fill with the frames that a leader can have on their way.
func (s *Standby) lacksRoom() bool { return s.c.Space != nil && s.c.Space().Spare < 2*windowBytes }

var replaced = record.Refutation{Why: "the log could not be proven complete, and the edge's other machine had begun to replace it"}

func (s *Standby) allowsMended() bool { return s.c.Plan().Allows(plan.MendedFeatures) }

func (s *Standby) write(f disk.Frame, w written, twice bool) {
	s.unsaved, f.Reserve, f.Twice = append(s.unsaved, w), s.log.SpaceWanted(), twice
	s.c.Write(f)
}

// Saved takes the news that more frames are synced. The leader's answers wait for it, so it is passed on at once.
func (s *Standby) Saved(frames int) {
	if len(s.unsaved) == 0 { // They are a start's.
		return
	}
	for _, w := range s.unsaved[:frames] {
		if s.synced, s.wrote = w.end, true; w.trim && s.filling {
			s.filling, s.fit = false, true
		}
	}
	s.unsaved = slices.Delete(s.unsaved, 0, frames)
	s.tell()
}

// Replay gives the frames that have come a turn.
func (s *Standby) Replay() error {
	const prompt = 400 * work.Change
	done := 0
	for turn := s.c.Pacer.LongTurn(prompt); done < len(s.unreplayed) && turn.Lasts(); done++ {
		s.c.Pacer.Spend(work.Glance)
		s.log.Book.CountIn(s.c.Pacer)
		if err := s.log.Follow(s.unreplayed[done]); err != nil {
			return err
		}
	}
	s.unreplayed = slices.Delete(s.unreplayed, 0, done)
	if m, state := s.other.leads, s.log.State; m != nil && state.Closed && state.Lineage.Head().Number == m.Number {
		s.other.gone = true
	}
	return nil
}

// Flush tells the other machine what is due, and returns when to call it again.
func (s *Standby) Flush(now unit.Mono) unit.Mono {
	if now >= s.beatAt {
		s.beatAt, s.other.silent, s.unled = now.Add(beat), s.other.silent+1, s.unled+1
		s.beats++
		s.c.Shown.beat()
		s.crowded = s.c.Space != nil && s.log.Crowds(s.c.Space())
		if s.otherStarts() {
			s.unled = 0
		}
		s.owes = s.owes || !s.Led() || s.Leaving
	}
	if s.owes {
		s.tell()
	}
	return s.beatAt
}

func (s *Standby) tell() {
	m := &wire.Mirrored{Shift: s.c.Shift, Refused: s.refuse, Fit: s.fit, Leaving: s.Leaving, Crowded: s.crowded}
	if m.Has, m.Synced = s.points(); !s.Led() || s.other.leads.For != s.c.Shift || !s.other.leads.Paired {
		m.End = s.End()
	}
	if !s.Led() && s.couldStart() {
		m.Heard, m.Starting = s.other.shift, s.Starting || s.insists() || s.isCeded()
	}
	if s.allowsMended() {
		m.Cedes, m.PutBack = s.Cedes, s.PutBack
	}
	s.owes, s.refuse = false, 0
	s.c.Env.Send(s.c.Partner, m)
}

// couldStart is false while a start would wait for the clock, or has yet to read the log that a refill has left.
// The other machine then takes this one for silent.
func (s *Standby) couldStart() bool { return s.c.Clock.Trusted() && (!s.filling || !s.keeps) }

// End is where the Log ends, or the zero Mark unless it is whole.
func (s *Standby) End() unit.Mark {
	if s.filling {
		return unit.Mark{}
	}
	return s.log.State.Lineage.Head()
}

func (s *Standby) otherIdles() bool  { return s.other.idles != nil && s.hears() }
func (s *Standby) otherStarts() bool { return s.otherIdles() && s.other.idles.Starting }

// Dark reports whether nothing is heard of the other machine.
func (s *Standby) Dark() bool { return !s.hears() }

// Ground is what a start is to tell home, given the latest run that it knows of.
func (s *Standby) Ground(newest unit.RunNumber) wire.Ground {
	s.newest = newest
	// Two that do not hear each other would supersede each other's starts for ever, if neither gave the other time.
	// That time doubles until it is enough for any break.
	patience := beatsToOvertake << min(s.Deposals, 16)
	switch {
	case s.insists() && s.Deposed && s.Deposals > 2 && s.beats < patience/4: // The other insists too.
		return wire.GivesWay
	case s.insists():
		return wire.OtherIsLost
	case s.isCeded():
		return wire.OtherIsLost
	case s.Ceding(), s.mayDeposeTwin():
		return wire.GivesWay
	case s.otherStarts(), s.Leaving, !s.couldStart():
	case s.log.State.Plan.After(s.c.Plan().Rank()): // That plan may have refounded home.
	case s.precedes(s.fit):
		return wire.OtherAgrees
	case s.fit && (s.unled >= patience || s.other.gone || s.Dark() && s.Deposals == 0):
		return wire.OtherSilent
	}
	if s.Deposed && s.unled < patience && !s.other.gone { // Home would not refuse its only holder, nor the other if that insists.
		return wire.GivesWay
	}
	return wire.OnlyHolder
}

// mayDeposeTwin reports whether a machine with no log has yet to hear that the other has no leader. One with this machine's
// name may lead it. This one's arrival can unpair them for a moment, in which home would take it for the only holder.
func (s *Standby) mayDeposeTwin() bool {
	isNew := s.End() == unit.Mark{} && s.beats < beatsToDepose
	return isNew && !s.otherIdles() && (s.hears() || s.c.Shown.fit())
}

// Ceding reports whether a start has left the edge to the other machine, which still has a log, and is starting or may be about to.
func (s *Standby) Ceding() bool {
	return s.Cedes != 0 && s.c.Shown.endFor > 0 && s.unled < beatsToOvertake
}

// isCeded reports whether the other machine has left the edge to this one, and no run has taken a number since.
func (s *Standby) isCeded() bool {
	return s.otherIdles() && s.other.idles.Cedes >= max(s.newest, 1) && !s.Leaving
}

// OtherLog returns where the other machine's log ends, for a start that is about to break, and whether that is known or to be done without.
// What a running edge has learnt against its log must end in its own break.
func (s *Standby) OtherLog() (end unit.Mark, known bool) {
	switch {
	case s.Insists, !s.allowsMended():
		return end, true
	case s.otherIdles():
		return s.other.idles.End, true
	}
	return end, s.GivenUp != nil
}

// OtherShown returns the end of the best log that the other machine's name has lately shown, and whether any was fit.
// It reports whether those count, which they do not once that machine is to be done without.
func (s *Standby) OtherShown() (end unit.Mark, fit, counts bool) {
	return s.c.Shown.end, s.c.Shown.fit(), !s.insists()
}

func (s *Standby) insists() bool { return s.Insists || s.GivenUp != nil }

// Outdated forgets what is older than a run: what the other machine has said, how long it has been silent, and an operator's word.
func (s *Standby) Outdated(newest unit.RunNumber) {
	s.other, s.unled = other{shift: s.other.shift}, 0
	if s.GivenUp != nil && newest > *s.GivenUp {
		s.GivenUp = nil
	}
}

// AskAnew begins another shift, once, so that only a later word of the other machine counts. It reports whether that is still awaited.
func (s *Standby) AskAnew() (waits bool) {
	if s.askedIn == 0 && s.otherIdles() {
		s.c.Shift += 2
		s.other.idles, s.askedIn, s.owes = nil, s.beats+1, true
	}
	return !s.insists() && s.other.idles == nil && s.hears() && s.askedIn != 0 && s.beats < s.askedIn+beatsToTakeOver
}

// MayBreak reports whether a start may break although the other machine is a holder.
func (s *Standby) MayBreak() bool { return s.insists() || s.precedes(false) }

// precedes reports whether this machine is to start, and not the other, given whether its own log is fit.
func (s *Standby) precedes(fit bool) bool {
	if !s.otherIdles() || !fit && s.c.Shown.fit() {
		return false
	}
	p, theirs := s.c.Plan(), s.other.idles
	ownNodeFirst := cmp.Compare(s.c.Partner, s.c.Machine)
	switch {
	case fit != theirs.Fit:
		return fit
	case fit && !p.WantsPair(s.c.Machine):
		return ownNodeFirst > 0
	}
	return cmp.Or(s.End().Compare(theirs.End), ownNodeFirst) > 0
}
