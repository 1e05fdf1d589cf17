// Package pair keeps an edge's log on a second machine, so that either can continue it. The machine that runs the
// edge has a Leader, and the other a Standby, which writes the same frames into its own log.
//
// Home lists the holders: the machines whose logs have all that the edge has confirmed. Six rules keep that true.
//
//  1. Only a holder continues a log. A run's check-in makes its machine the only one.
//  2. A leader begins to wait for the standby, sees that catch up, and only then has home list it.
//  3. It stops waiting only once home has struck the standby off. A time-out is only a reason to ask.
//  4. A machine that may have forgotten a run of its own is given no log to vouch for until home has struck it off.
//  5. A log says that it has two holders before home may, and that it has one only after home does. Only such a log goes on alone after a reboot.
//  6. A pairing begins with a frame that only one shift is ever sent. Home lists a name, which a replaced machine shares, so that frame tells the two apart.
//
// While a leader waits, every answer needs a frame that is written after the request came, and that both have synced.
// The standby syncs none once it has a run number, so no rule rests on a clock. See journal/standby.md.
package pair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/edge/contact"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// Silence is counted in beats of the machine that listens, so that its own pause counts as one.
const (
	beat = 100 * time.Millisecond

	beatsToSound    = 2  // A leader finds out whether it still hears its home.
	beatsToDrop     = 4  // A leader asks to go on alone. That disturbs less than a takeover, so it comes first.
	beatsToTakeOver = 6  // A standby asks for a run number.
	beatsToRefuse   = 10 // A leader that still must wait gives its callers an error.
	beatsToOvertake = 20 // A standby asks although the other machine should have started.
	beatsToDepose   = 50 // A new machine asks although a leader with its name has not handed over.

	// probation keeps a standby that has held answers up from doing so again at once.
	probation = time.Second
)

// MostAhead is how many frames a standby may have that its leader's disk lacks. Any more show that this disk has gone back.
const MostAhead = 1

// Stance is what the next process of the same run must know of its pairing. It is kept in the boot mark.
type Stance struct {
	Wanted wire.Pairing `pb:"1" since:"8"`
	Bound  bool         `pb:"2" since:"8"` // Home may list the other machine as a holder.

	Had unit.Position `pb:"3" since:"9"` // The other machine is known to have synced this much.
}

// LeaderConfig is what a leader works with.
type LeaderConfig struct {
	Machine unit.NodeID
	Env     env.Env
	Clock   *clock.Clock
	Log     *commitlog.Log

	State *record.State
	Save  func() // It has the next frame say what the State is.

	Home func(wire.Group) (leader unit.NodeID, inTouch bool)
	Mark func() // It puts the Stance into the boot mark.
}

// Leader is a run's dealings with the edge's other machine. It does nothing for an edge that has none.
type Leader struct {
	c LeaderConfig
	Stance
	plan    *plan.Plan
	partner *unit.NodeID
	begun   bool // Home has checked the run in.

	home     contact.Contact
	agreed   bool // Home has committed the wanted pairing.
	agreedAt unit.Mono
	sounding bool          // It is asked to commit that again, which shows whether it is in reach.
	loggedBy unit.Position // The log names the wanted holders from this frame on.
	provenBy unit.Position // Until both have this frame, the other machine may have taken over unknown to this one.

	stream  stream
	sending wire.Mirror   // Each message is made in this.
	said    wire.Mirrored // This is the standby's last word. It is zero if that has fallen silent.
	has     unit.Position // A log that was fit has synced this much.
	filling bool          // The stream has replaced the standby's log, and has yet to come to a trim.

	excused wire.Shift // This shift's disk was seen to go back.

	beatAt          unit.Mono
	silent, lagging int  // For so many beats the standby has said nothing, and has not kept up.
	sounded         bool // Since its last word, home has been asked to confirm the pairing.
	probationEnds   unit.Mono
	told            struct{ waits, paired bool }

	refusals map[uint16]wire.Refusal // By place.
	untold   []wire.Refusal
}

// NewLeader returns the leader of a run that is alone. SetPlan must follow.
func NewLeader(c LeaderConfig) *Leader {
	return &Leader{c: c, agreed: true, lagging: beatsToDrop, refusals: map[uint16]wire.Refusal{}}
}

// Resume goes on with the pairing of an earlier process. The standby may lack the end of that one's log, or have more.
func (l *Leader) Resume(s Stance) {
	if l.Stance = s; s.Bound {
		l.agreed, l.lagging = false, 0
		l.c.Log.AwaitMirror(0)
		l.stream.dropUpTo(s.Wanted.From) // An older log may be a replaced machine's, whose successor has taken over.
		l.prove()
	} else if l.partner != nil { // No pairing may begin at the position of a frame that the last process has sent and lost.
		l.c.Log.Touch()
	}
}

// TookOver is for a process that followed the other machine's log up to a mark.
func (l *Leader) TookOver(end unit.Mark) { l.Had = max(end.In(end.Run), MostAhead) - MostAhead }

// Lasting returns the Stance as the boot mark is to have it.
func (l *Leader) Lasting() Stance {
	s := l.Stance
	if s.Had = max(s.Had, l.has); !l.plan.Allows(plan.MendedFeatures) {
		s.Had = 0
	}
	return s
}

// SawGoBack reports whether the other machine lacks frames which this run knows it to have synced.
// That disk has then gone back while this machine ran, and so without this one.
func (l *Leader) SawGoBack(m *wire.Mirrored) bool {
	if m.End != (unit.Mark{}) && m.End.In(m.End.Run) < max(l.Had, l.has) {
		l.excused = m.Shift
	}
	return l.excused == m.Shift
}

// Begin is for a run that home has checked in.
func (l *Leader) Begin() {
	l.begun, l.beatAt = true, 0
	l.logHolders()
}

// logHolders keeps rule 5.
func (l *Leader) logHolders() {
	edge := l.plan.EdgeOf(l.c.Machine)
	holders := wire.HalvesOf(edge, l.c.Machine)
	switch {
	case l.Wanted.With != nil:
		holders = wire.HalvesOf(edge, l.c.Machine, *l.Wanted.With)
	case l.Bound:
		return
	}
	if holders != l.c.State.Holders && !l.c.Log.Sealed() {
		l.c.State.Holders = holders
		l.c.Save()
	}
	l.loggedBy = l.c.Log.Latest()
}

func (l *Leader) prove() {
	l.c.Log.Touch()
	l.provenBy = l.c.Log.Latest()
}

// SetPlan adopts a plan. A refounded home cannot say that the other machine has taken over, so that one must.
func (l *Leader) SetPlan(p *plan.Plan) {
	l.plan, l.partner = p, nil
	if partner, has := p.Partner(l.c.Machine); has {
		l.partner = &partner
	} else {
		l.lose()
		l.stream.forget()
	}
	if home, has := p.Home(p.EdgeOf(l.c.Machine)); has {
		old := l.home.Group
		if l.home = contact.New(p, l.c.Machine, home, nil); l.home.Group != old && l.Bound {
			l.agreed, l.sounding = false, false
			l.prove()
		}
	}
}

// Append takes a frame that is being written.
func (l *Leader) Append(p wire.Part) {
	if l.partner == nil {
		return
	}
	if p.Frame.Base && l.NeedsBase() {
		l.stream.forget()
		l.stream.aim(l.said.Shift, 0)
		l.stream.replaces, l.filling = new(l.said.Has), true
		if l.Wanted.With != nil { // This frame erases the standby's log.
			l.unpair()
		}
	}
	l.stream.add(p)
	l.filling = l.filling && !p.Frame.Trim
}

// Refused takes an entry for the standby's boot mark, so that what has given way goes on doing so after a takeover.
func (l *Leader) Refused(r wire.Refusal) {
	if l.refusals[r.Place] = r; l.said.Shift != 0 {
		l.untold = append(l.untold, r)
	}
}

// NeedsBase reports whether the standby can be served only by restating the log.
func (l *Leader) NeedsBase() bool {
	remembers := l.said.Fit && l.said.End.Reaches(l.head().At(l.c.Log.Synced()))
	return l.said.Shift != 0 && l.stream.shift == 0 && !l.said.Leaving && (remembers || !l.Bound)
}

// NeedsTrim reports whether the standby's log is incomplete until that has ended.
func (l *Leader) NeedsTrim() bool { return l.filling && l.stream.shift != 0 }

// Congested reports whether frames that only restate the log should wait for the standby. They do so even
// if they are for a backup: a standby that they outran would need a restatement of its own.
func (l *Leader) Congested() bool {
	return l.stream.shift != 0 && l.stream.bytes >= windowBytes && l.lagging < beatsToRefuse
}

// Oldest returns the first frame that is kept for the standby.
func (l *Leader) Oldest() (_ unit.Position, holds bool) {
	if len(l.stream.frames) == 0 {
		return 0, false
	}
	return l.stream.frames[0].Position(), true
}

func (l *Leader) keepsUp() bool {
	return l.stream.shift != 0 && l.stream.replaces == nil && !l.filling && l.said.Fit && l.lagging < beatsToDrop
}

// Receive takes what the other machine and home say of the pair.
func (l *Leader) Receive(from unit.NodeID, message wire.Message) {
	switch m := message.(type) {
	case *wire.Mirrored:
		l.hearStandby(m)
	case *wire.HungUp:
		l.lose()
	case *wire.Redirect:
		if m.Group == l.home.Group && (!l.agreed || l.sounding) {
			l.home.Redirect(l.plan, m.Leader)
		}
	case *wire.Paired:
		if m.Group == l.home.Group && m.Run == l.head().Run && m.Change == l.Wanted.Change {
			l.home.Follow(from, m.Term, nil)
			l.agreed, l.sounding, l.agreedAt, l.Bound = true, false, l.c.Clock.Mono(), l.Wanted.With != nil
			l.c.Mark()
			l.logHolders()
		}
	}
}

// lose forgets a standby that seems to be gone.
func (l *Leader) lose() {
	l.said, l.stream.shift, l.lagging = wire.Mirrored{}, 0, max(l.lagging, beatsToDrop)
}

// hearStandby heeds one shift until that falls silent, since neither late messages nor a twin may share its stream.
func (l *Leader) hearStandby(m *wire.Mirrored) {
	s := &l.stream
	if !l.begun || l.said.Shift != 0 && m.Shift != l.said.Shift {
		return
	}
	if l.said.Shift == 0 {
		if l.Wanted.With != nil && l.c.Log.Synced() < l.Wanted.From { // Rule 6.
			l.unpair()
		}
		l.untold = slices.SortedFunc(maps.Values(l.refusals), func(a, b wire.Refusal) int { return cmp.Compare(a.Place, b.Place) })
	}
	l.said, l.silent, l.sounded = *m, 0, false
	if frames, found := s.find(m.Has); found && s.shift == 0 {
		s.aim(m.Shift, frames)
	}
	if s.shift == 0 {
		return
	}
	if keepsUp := s.hear(m); keepsUp {
		l.lagging = 0
	}
	if m.Fit && m.Synced == s.before {
		l.has = s.dropped
	}
	if l.c.Log.Mirrored() {
		l.c.Log.AwaitMirror(l.has)
	}
}

// Review brings the pairing in line with how the standby keeps up, and returns when to call it again. Send must follow.
func (l *Leader) Review(now unit.Mono) unit.Mono {
	log := l.c.Log
	if l.partner == nil && !log.Mirrored() {
		return unit.Never
	}
	wanted := l.keepsUp() && l.wantsPartner() && !l.said.Leaving
	joining := wanted && l.Wanted.With == nil && (l.Bound || l.mayJoin(now))
	switch {
	case l.Paired() && l.silent >= beatsToSound && !l.sounded:
		l.sounded = true
		l.sound()
	case l.sounded && l.sounding && l.wantsPartner(): // A leader that cannot hear would strike the standby off, and never learn that it may go on.
	case l.Wanted.With != nil && (l.lagging >= beatsToDrop || l.said.Leaving || !l.wantsPartner()):
		l.unpair()
	case joining && log.Mirrored() && l.has == log.Synced() && !log.Sealed():
		l.c.Env.Note("this edge pairs with its other machine")
		l.want(l.partner)
	}
	switch waited := log.Mirrored(); {
	case !l.Bound && !joining:
		log.DropMirror()
	case !waited:
		log.AwaitMirror(l.has)
		return now
	}
	return l.tellHome(now)
}

// wantsPartner is also true of a standby that the plan is removing, which pairs in order to hand the edge back.
func (l *Leader) wantsPartner() bool {
	return l.partner != nil && (l.plan.WantsPair(l.c.Machine) || l.onStandby())
}

func (l *Leader) onStandby() bool { return l.plan.Nodes[l.c.Machine].IsStandby() }

// MustHandBack reports whether the run should close, so that the edge's own node takes over.
func (l *Leader) MustHandBack() bool {
	return l.Paired() && l.keepsUp() && l.onStandby() && !l.plan.WantsPair(l.c.Machine)
}

// OtherHasRoom reports whether the other machine could take over now, and has the space on its disk to admit more.
func (l *Leader) OtherHasRoom() bool {
	return l.inStep() && !l.said.Crowded && l.plan.WantsPair(l.c.Machine)
}

// mayJoin reports whether a run that is alone may begin to wait. One that is cut off could not stop again.
func (l *Leader) mayJoin(now unit.Mono) bool {
	_, inTouch := l.c.Home(l.home.Group)
	return inTouch && now >= l.probationEnds && l.stream.sent == len(l.stream.frames) && !l.c.Log.Sealed()
}

func (l *Leader) unpair() {
	if l.said.Shift != 0 && !l.said.Leaving {
		l.probationEnds = l.c.Clock.Mono().Add(probation)
	}
	l.c.Env.Note("this edge asks its home to go on without its other machine", "because", l.whyUnpaired())
	l.want(nil)
}

func (l *Leader) want(with *unit.NodeID) {
	if l.agreed, l.sounding = false, false; with != nil {
		l.c.Log.Touch()
		l.Wanted.From = l.c.Log.Latest()
	}
	l.ask(with)
	l.logHolders()
}

// sound is for a run that is paired.
func (l *Leader) sound() {
	if !l.sounding {
		l.sounding = true
		l.ask(l.Wanted.With)
	}
}

// HearsHome reports whether home has just answered a paired run, and asks it otherwise. Its silence takes seconds to show.
func (l *Leader) HearsHome(now unit.Mono) bool {
	if now.Sub(l.agreedAt) > beat {
		l.sound()
	}
	return !l.sounding
}

// ask begins the next version of the pairing, which home must commit.
func (l *Leader) ask(with *unit.NodeID) {
	l.Wanted, l.Bound = wire.Pairing{Change: l.Wanted.Change + 1, With: with, From: l.Wanted.From}, true
	l.home.Greetings, l.home.GreetAt = 0, 0
	l.c.Mark()
}

func (l *Leader) tellHome(now unit.Mono) unit.Mono {
	if l.agreed && !l.sounding || l.Wanted.With != nil && l.c.Log.Synced() < l.loggedBy {
		return unit.Never
	}
	if leader, inTouch := l.c.Home(l.home.Group); inTouch && l.home.Greetings == 0 {
		l.home.Leader = leader
	}
	wanted := l.Wanted
	if wanted.With == nil && l.c.Log.Synced() < wanted.From { // Home would bear witness to a frame that a power loss can still take.
		wanted.From = 0
	}
	return l.home.Greet(now, l.plan, func(to unit.NodeID) {
		l.c.Env.Send(to, &wire.Pair{Group: l.home.Group, Run: l.head().Run, Pairing: wanted})
	})
}

// Send gives the standby the new frames or a sign of life, and returns when to call it again.
func (l *Leader) Send(now unit.Mono) unit.Mono {
	if l.partner == nil && !l.Bound {
		return unit.Never
	}
	return l.send(now)
}

func (l *Leader) send(now unit.Mono) unit.Mono {
	log := l.c.Log
	switch {
	case l.Paired() && now >= log.StallsAt(): // The standby takes over from a leader that is silent.
		return unit.Never
	case l.Paired() && log.Busy() && l.has > log.Synced(): // So it does if only this disk holds the answers up for as long.
		return unit.Never
	case l.Bound && l.silent >= beatsToRefuse: // It may be deaf. A standby that hears no leader keeps speaking.
		return unit.Never
	case !l.begun && l.silent >= beatsToOvertake: // Its disk or its way to home has failed, and the other may still be a holder.
		return unit.Never
	}
	beats := now >= l.beatAt
	if beats {
		l.beatAt, l.silent, l.lagging = now.Add(beat), l.silent+1, l.lagging+1
	}
	if l.silent > beatsToDrop {
		l.lose()
	}
	frames := len(l.stream.frames) - max(0, log.Unsaved()-MostAhead)
	if log.Sealed() && log.Busy() { // A closed log is believed wherever it lies, so no process may be able to resume its run.
		frames = min(frames, len(l.stream.frames)-1)
	}
	news := l.told.waits != log.Mirrored() || l.told.paired != l.Paired()
	l.told.waits, l.told.paired = log.Mirrored(), l.Paired()
	for due := beats || news; l.partner != nil && (due || l.stream.due(frames)); due = false {
		m := &l.sending
		*m = wire.Mirror{Parts: m.Parts[:0], Number: l.head().Number, Waits: l.told.waits, Paired: l.told.paired, Refusals: l.untold, SentAt: now, Twice: l.c.State.Trusted}
		l.untold = nil
		l.stream.fill(m, frames)
		l.c.Env.Send(*l.partner, m)
		clear(m.Parts)
	}
	if beats && (l.lagging == beatsToDrop || l.lagging == beatsToRefuse) {
		return now
	}
	return l.beatAt
}

func (l *Leader) head() unit.Mark { return l.c.State.Lineage.Head() }

// Settled reports whether new frames, and the standby's word of them, leave Review nothing to do.
func (l *Leader) Settled() bool {
	return !l.Bound && l.said.Shift == 0 && !l.c.Log.Mirrored() || l.inStep()
}

func (l *Leader) inStep() bool { return l.Paired() && l.keepsUp() && !l.said.Leaving && !l.Muted() }

// Paired reports whether home lists both machines, and the run is not just waiting to hear home before it drops the other.
func (l *Leader) Paired() bool {
	return l.agreed && l.Wanted.With != nil && (!l.sounded || l.lagging < beatsToDrop)
}

// Overdue reports whether the run has waited for both the standby and home for so long that the standby may be taking over.
func (l *Leader) Overdue() bool { return l.Bound && l.silent >= beatsToTakeOver-1 || l.Stuck() }

// Stuck reports whether the run has long waited for both the standby and home.
func (l *Leader) Stuck() bool { return l.Bound && l.lagging >= beatsToRefuse }

// Muted reports whether the run must say nothing to stewards and backups, since the other machine may be running the edge.
func (l *Leader) Muted() bool { return l.c.Log.Synced() < l.provenBy || l.Stuck() }

// Stranded reports whether only the other machine could let the run go on, since home has been refounded.
func (l *Leader) Stranded() bool {
	return l.Stuck() && l.head().Number.Generation() < l.home.Group.Generation
}

// Hopeless reports whether that machine cannot do so either, since it is retired, has another log, or takes none until home has struck it off.
func (l *Leader) Hopeless() bool {
	refusesRefill := l.said.Fit && l.said.Has == wire.Point{} && l.said.Refused != 0
	return l.Stranded() && (l.partner == nil || refusesRefill || l.said.Shift != 0 && l.stream.shift == 0 && !l.NeedsBase())
}

// View describes the pair.
func (l *Leader) View() view.Pair {
	v := view.Pair{Paired: l.Paired(), Alone: l.begun && !l.Bound}
	if !v.Paired {
		v.Why = l.whyUnpaired()
	}
	return v
}

func (l *Leader) whyUnpaired() string {
	switch {
	case !l.wantsPartner():
		return "the standby is being removed"
	case l.said.Shift == 0 || l.silent >= beatsToDrop:
		return "the other machine does not answer"
	case l.said.Leaving:
		return "the other machine is stopping"
	case l.said.Crowded && !l.keepsUp():
		return "the other machine's disk is full"
	case !l.said.Fit || l.stream.shift == 0 || l.filling:
		return "the other machine is catching up"
	case !l.keepsUp() || l.c.Clock.Mono() < l.probationEnds:
		return "the other machine has not kept up"
	}
	return "the edge's home has yet to agree"
}
