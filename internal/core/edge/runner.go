package edge

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/codec"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Config is what a node's edge is started with.
type Config struct {
	Self     unit.NodeID
	Plan     *plan.Plan
	Trail    *trail.Trail // The edge's Env.
	Boot     disk.Boot
	Disk     disk.Binding
	Rand     *rand.Rand
	Features plan.Features
	Memory   int64 // The process may use this many bytes. Zero means no limit.

	Space       func() disk.Space // It says what the log has of the disk. Nil means no limit.
	UnsavedPlan func() (since unit.Mono, unsaved bool)
	WentBack    func(why string) // It takes the news that a witness has heard past this disk.
}

// site is what lasts as long as the process, through any number of starts.
type site struct {
	self  unit.NodeID
	env   *logWatch
	rand  *rand.Rand
	clock *clock.Clock
	pacer work.Pacer

	features      plan.Features
	memory        int64
	stewardMemory int // The replicas on this node may need so many bytes.
	diskSpace     func() disk.Space
	unsavedPlan   func() (since unit.Mono, unsaved bool)
	heardPlan     plan.Rank // This is the newest that a peer has.
	unwitnessed   bool      // The edge is in doubt, and is the only voter of some steward.
}

// logWatch is an Env that counts the frames of the edge's log.
type logWatch struct {
	env.Env
	written, saved int
	twice          bool // The disk is trusted, so no start would notice a lost write.
}

// Write implements env.Env.
func (w *logWatch) Write(log disk.LogID, f disk.Frame) {
	w.written++
	f.Twice = w.twice
	w.Env.Write(log, f)
}

func (w *logWatch) unsaved() int { return w.written - w.saved }

// rereadPeriod spaces the reads of a log that the disk fails to give.
const rereadPeriod = time.Second

// Runner is a node's edge through the life of its process: a start, and then the Edge that the start's outcome opens.
// If that run cannot go on, the runner reads the log again and makes another start. On a steward machine it runs neither.
type Runner struct {
	*site
	plan         *plan.Plan // This is the newest that is saved. An Edge may still be adopting it.
	trail        *trail.Trail
	boot         disk.Boot
	disk         start.Disk
	wentBack     func(why string)
	memo         clock.Memo // The boot mark holds this.
	outdatesMark bool

	// At most one of these is set. With neither, the log is being read again, or the runner has ended.
	starting *start.Machine[*replayed]
	edge     *Edge

	state   *record.State // It is that of the latest log.
	readAt  unit.Mono     // The log is to be read then. It is Never unless that is wanted.
	reading bool
	ended   view.Stage // It is Closed or Superseded once no run can follow.
}

// Open reads what the disk holds, and begins the first start.
func Open(c Config, logs map[disk.LogID]disk.Contents, now unit.Instant) (*Runner, error) {
	r := &Runner{
		site: &site{self: c.Self, env: &logWatch{Env: c.Trail}, rand: c.Rand, features: c.Features, memory: c.Memory, diskSpace: c.Space, unsavedPlan: c.UnsavedPlan},
		plan: c.Plan, trail: c.Trail, boot: c.Boot, wentBack: c.WentBack, memo: recall[clock.Memo](c.Boot, clockKey), state: new(record.State), readAt: unit.Never,
	}
	if r.idle() {
		r.clock = clock.Resume(now, 0, r.memo, c.Rand)
		return r, nil
	}
	r.env.twice = start.Distrust(r.plan, r.self) == ""
	r.disk = start.Disk{
		Binding: c.Disk, Contested: c.Boot.Contested, Last: recall[start.Run](c.Boot, runKey),
		Log: c.Trail.Found(commitlog.ID), PlanWentBack: c.Trail.Found(disk.LogID{Kind: disk.Plan}) == trail.Contradicts,
	}
	own, err := r.replay(logs[commitlog.ID])
	if err != nil {
		return nil, fmt.Errorf("reservation log: %w", err)
	}
	if runs, last := own.state.Lineage, r.disk.Last.Mark; r.disk.Log == trail.Contradicts && last.Pos > 0 && !runs.Lacks(last) && runs.Head().Run != last.Run {
		r.outdatesMark, r.disk.Log = true, trail.Unmarked
	}
	for id := range r.plan.Stewards {
		own.state.Witnessed.Take(recall[record.Witness](c.Boot, witnessKey(unit.StewardID(id))))
	}
	r.clock = clock.Resume(now, own.watermark, r.memo, c.Rand)
	r.begin(own)
	return r, nil
}

func (r *Runner) idle() bool { return r.plan.Nodes[r.self].StewardMachine }

func (r *Runner) emptyLog() *replayed {
	return &replayed{image: newImage(r.site), space: func() disk.Space { return r.spaceFor(r.plan, 0) }}
}

func (r *Runner) replay(c disk.Contents) (*replayed, error) {
	own, frames := r.emptyLog(), record.Finished(c.Frames)
	for _, f := range frames {
		if err := own.Replay(f); err != nil {
			return nil, err
		}
	}
	r.disk.Damaged, r.disk.Littered, r.disk.Refuted = r.disk.Damaged || c.Damaged, len(frames) < len(c.Frames), own.refuted
	return own, nil
}

func (r *Runner) begin(own *replayed) {
	for _, w := range r.state.Witnessed {
		own.state.Witnessed.Take(w)
	}
	r.state, r.starting = own.state, start.New(start.Config[*replayed]{
		Self: r.self, Plan: r.plan, Env: r.env, Clock: r.clock, Pacer: &r.pacer, Rand: r.rand, Disk: r.disk, Own: own,
		Empty: func() *replayed {
			log := r.emptyLog()
			log.book.CountIn(&r.pacer)
			return log
		},
		Write: func(f disk.Frame) {
			if f.Trim {
				r.trail.BelieveWrites(commitlog.ID)
			}
			r.env.Write(commitlog.ID, f)
		},
		Unsaved: r.env.unsaved, WentBack: r.wentBack, PlanBehind: func() bool { return r.heardPlan.After(r.plan.Rank()) },
	})
	r.follow()
}

// follow opens the run, if the start has its outcome.
func (r *Runner) follow() {
	if out, ok := r.starting.Outcome(); ok {
		r.trail.BelieveWrites(commitlog.ID)
		r.starting, r.state, r.edge = nil, out.Log.state, openEdge(r.site, r.plan, out, r.boot)
	}
}

// drop gives up the start or the run at once. No process may resume it.
func (r *Runner) drop(answer *call.Answer) {
	if e := r.edge; e != nil {
		e.abandon(answer)
		r.disk.Last = start.Run{Mark: cmp.Or(e.registered, r.disk.Last.Mark)}
	}
	r.starting, r.edge, r.readAt = nil, nil, unit.Never
}

var startingAgain = call.Answer{Outcome: call.Unavailable, Cause: "the edge is starting again; the request may yet take effect, so repeat it"}

// restart makes another start, once the disk has all that was written.
func (r *Runner) restart() {
	r.drop(&startingAgain)
	r.readAt = 0
}

// refute has the next start break, be it in this process or another.
func (r *Runner) refute(why record.Refutation) {
	why.Late = r.edge != nil
	r.restart()
	r.env.Write(commitlog.ID, why.Frame())
}

// DeclarePutBack takes an operator's word that the disk was put back.
func (r *Runner) DeclarePutBack() {
	if !r.idle() && !r.RunEnded() {
		r.refute(start.PutBack)
	}
}

// Loaded delivers the log that a restart has asked for.
func (r *Runner) Loaded(c disk.Contents) {
	superfluous := r.ended != "" || r.readAt != unit.Never
	if r.reading = false; superfluous {
		return
	}
	own, err := r.replay(c)
	if err != nil || c.Unread {
		r.env.Note("the edge cannot read its log, and tries again", "error", err)
		r.readAt = r.clock.Mono().Add(rereadPeriod)
		return
	}
	if r.env.written > 0 {
		r.disk.Log = r.trail.Says(commitlog.ID)
	}
	r.begin(own)
}

// Receive takes a message from a steward or a backup.
func (r *Runner) Receive(from unit.NodeID, m wire.Message) {
	switch e := r.edge; {
	case r.starting != nil:
		r.starting.Receive(from, m)
		if r.starting.Superseded() {
			r.standDown()
		}
	case e == nil:
	case !e.closing.begun && start.Supersedes(m, e.run()):
		r.standDown()
	case !e.state.Lineage.Lacks(start.Testimony(m)):
		e.receive(from, m)
	case !e.closing.begun: // Otherwise the same witness will judge the next start.
		r.wentBack(start.Contradicted)
		r.refute(record.Refutation{Why: start.Contradicted})
	}
}

func (r *Runner) standDown() {
	r.env.Note("this run has been superseded, and stops for good")
	r.drop(&superseded)
	r.ended = view.Superseded
}

// Saved takes the news that more frames of the log are synced.
func (r *Runner) Saved(frames int) {
	r.env.saved += frames
	if r.edge != nil {
		r.edge.saved(frames)
	}
}

// Flush does what is due, and returns when to call it again.
func (r *Runner) Flush() unit.Mono {
	wake := unit.Never
	switch {
	case r.starting != nil:
		wake = r.starting.Flush()
		r.follow()
	case r.reading, r.env.unsaved() > 0:
	case r.clock.Mono() >= r.readAt:
		r.readAt, r.reading = unit.Never, true
		r.env.Read(commitlog.ID)
	default:
		wake = r.readAt
	}
	r.markClock()
	if r.edge != nil {
		wake = r.edge.flush()
	}
	return wake
}

// markClock leaves the time for the next process of this boot, but not a time that has leapt before the log says so.
func (r *Runner) markClock() {
	memo := r.clock.Memo()
	if r.edge != nil && !r.edge.log.Sealed() {
		if saved := r.edge.noticeLeap(); !saved {
			memo = clock.Memo{}
		}
	}
	if memo != r.memo {
		r.memo = memo
		r.env.Remember(clockKey, codec.Marshal(&r.memo))
	}
}

// homeIn names the generation of an edge's home that a plan has, or nothing if the edge has never had a link.
func homeIn(p *plan.Plan, edge unit.NodeID) (_ wire.Group, ok bool) {
	id, ok := p.Home(edge)
	if !ok {
		return wire.Group{}, false
	}
	return wire.Group{Steward: id, Generation: p.Stewards[id].Generation}, true
}

// SetPlan begins to adopt a plan, which must already be saved. Only a run that an earlier home has checked in
// goes on under another. Any other lacks the word that no rival has followed its log.
func (r *Runner) SetPlan(p *plan.Plan) {
	old, hadHome := homeIn(r.plan, r.self)
	home, hasHome := homeIn(p, r.self)
	r.plan, r.env.twice = p, start.Distrust(p, r.self) == ""
	switch {
	case r.starting == nil && r.edge == nil:
	case !r.RunEnded() && (hadHome != hasHome || old.Steward != home.Steward || old != home && !r.Serves()):
		r.restart()
	case r.edge != nil:
		r.edge.setPlan(p)
	default:
		r.starting.SetPlan(p)
	}
}

// Adopt gives the adoption a turn, and returns the plan that the node is to follow.
func (r *Runner) Adopt() *plan.Plan {
	if r.edge == nil {
		return r.plan
	}
	return r.edge.adopt()
}

// Submit decides a request. The answer follows once all that it rests on is synced. It reports whether the
// request has been kept instead, to wait for something other than the disk.
func (r *Runner) Submit(t call.Ticket, request *call.Request) (kept bool) {
	if r.Serves() {
		return r.edge.submit(t, request)
	}
	a := malformed(request)
	if a == nil {
		a = r.unavailable()
	}
	r.env.Answer(t, a)
	return false
}

// Expect makes requests that are about to be submitted quicker. It changes nothing.
func (r *Runner) Expect(requests []call.Request) {
	if r.edge != nil {
		r.edge.expect(requests)
	}
}

// Close stops the answering of requests, and begins to end the run. A close that is alone waits for no backup.
func (r *Runner) Close(alone bool) {
	if r.edge != nil {
		r.edge.close(alone)
	} else {
		r.drop(nil)
	}
	r.ended = cmp.Or(r.ended, view.Closed)
}

// RunEnded reports whether the run is closed or superseded, so that nothing can change it any more.
func (r *Runner) RunEnded() bool { return r.ended != "" }

// Sealed reports whether the process has written its last frame.
func (r *Runner) Sealed() bool { return r.RunEnded() && (r.edge == nil || r.edge.log.Sealed()) }

// Closed reports whether a stopping process has nothing more to wait for.
func (r *Runner) Closed() bool { return r.RunEnded() && (r.edge == nil || r.edge.closed()) }

// Unbacked returns ErrUnbacked if the process is stopping, and a new folder could not take over from it.
func (r *Runner) Unbacked() error {
	_, hasHome := r.plan.Home(r.self)
	backed := r.edge != nil && r.edge.closeShipped() && r.edge.shipper.Secured()
	if r.ended != view.Closed || backed || !hasHome || len(r.state.Lineage) == 0 {
		return nil
	}
	return fmt.Errorf("%w: no backup has confirmed a whole copy of the closed log, so a new folder would be fenced and may lack reservations", ErrUnbacked)
}

// Superseded returns ErrSuperseded once the process must stop.
func (r *Runner) Superseded() error {
	if r.ended == view.Superseded {
		return ErrSuperseded
	}
	return nil
}

// AttestDisk takes an operator's word that the disk is bound, and reports whether a start had yet to judge it.
func (r *Runner) AttestDisk() bool { return r.starting != nil && r.starting.Attest() }

// GiveUp takes an operator's word to do without a backup, and reports whether a start was waiting for it.
func (r *Runner) GiveUp(backup unit.NodeID) bool {
	return r.starting != nil && r.starting.GiveUp(backup)
}

// EndFences has the stewards make quota of some fences, or with no names of all that are not view.Fence.Earlier. The operator attests
// that those incarnations' machines have been powered off or rebooted since, and that nothing is in use but what the edge lists.
func (r *Runner) EndFences(shown unit.IncarnationID, names []unit.IncarnationID) error {
	if v := r.progress(); r.edge == nil || v.Obstacle != view.NoObstacle {
		return errors.New("the edge is waiting for " + v.Waiting)
	}
	return r.edge.endFences(shown, names)
}

// Judged reports whether the disk has all that the edge makes of its disk.Origin.
func (r *Runner) Judged() bool {
	return r.idle() || r.edge != nil && r.edge.log.Synced() >= r.edge.startRecord
}

// Bound takes the news that later starts will find nothing against the disk.
func (r *Runner) Bound() { r.disk.Binding = disk.Binding{} }

// OutdatesMark reports whether a run has begun from this folder since the boot mark was last kept, as with another folder for
// the mark. The logs then differ from the mark because they are newer.
func (r *Runner) OutdatesMark() bool { return r.outdatesMark }

// Clock returns the node's clock, which starts from the edge's log.
func (r *Runner) Clock() *clock.Clock { return r.clock }

// Pacer returns the pacer that the whole node shares.
func (r *Runner) Pacer() *work.Pacer { return &r.pacer }

// HearOfPlan takes the news of the plan that a peer has.
func (r *Runner) HearOfPlan(theirs plan.Rank) {
	if theirs.After(r.heardPlan) {
		r.heardPlan = theirs
	}
}

// SetStewardMemory leaves so many bytes to the stewards on this node.
func (r *Runner) SetStewardMemory(bytes int) {
	r.stewardMemory = bytes
	if r.edge != nil {
		r.edge.fit(r.site)
	}
}

// SetUnwitnessed says whether the edge is still a cluster of one to some steward, whatever nodes the plan names.
func (r *Runner) SetUnwitnessed(unwitnessed bool) { r.unwitnessed = unwitnessed }

// InDoubt reports whether a reservation that the edge knows nothing of may still be live. That is so of any start until its verdict.
func (r *Runner) InDoubt() bool { return r.edge == nil || r.state.Breaks.InDoubt }

// LostBefore reports whether the edge's last break is known to have been before a time.
func (r *Runner) LostBefore(t unit.Time) bool {
	at := r.state.Breaks.Gaps.Last().To
	return r.edge != nil && at != 0 && at < t
}

// Witnessed returns the last promise that a steward is known to have made this edge, or the zero Witness.
func (r *Runner) Witnessed(g wire.Group) wire.Witness { return r.state.Witnessed.Of(g) }

// AnswersWait reports whether any answer waits for the disk.
func (r *Runner) AnswersWait() bool { return r.edge != nil && r.edge.log.Waiting() > 0 }

// Stalled reports whether the disk has stopped saving a run's log, or the plan.
func (r *Runner) Stalled() bool { return r.planStalled() || r.edge != nil && r.edge.stalled() }

// planStalled matters even on a full disk, where the log goes on in the space that it has reserved: the edge
// knows that its paths, capacities and link numbers may have changed.
func (s *site) planStalled() bool {
	since, unsaved := s.unsavedPlan()
	return unsaved && s.clock.Mono().Sub(since) >= commitlog.StallAfter
}

// Standbys lists the nodes that are next in line to lead this edge's stewards.
func (r *Runner) Standbys() []unit.NodeID {
	if r.edge != nil {
		return r.edge.quota.standbys()
	}
	if home, ok := r.plan.Home(r.self); ok {
		return r.plan.Stewards[home].Likely()[:1]
	}
	return nil
}

// Leader returns a steward's leader, if this edge is in touch with it.
func (r *Runner) Leader(g wire.Group) (unit.NodeID, bool) {
	if r.edge == nil {
		return 0, false
	}
	return r.edge.quota.leader(g)
}

// Members lists the nodes that may be members of a steward, in order. It is empty unless this edge deals with that steward.
func (r *Runner) Members(g wire.Group) []unit.NodeID {
	switch {
	case r.starting != nil:
		return r.starting.Members(g)
	case r.edge != nil:
		return r.edge.quota.members(g)
	}
	return nil
}

// PutOff takes the news of a statement that the edge may not heed yet.
func (r *Runner) PutOff(m *wire.Statement) {
	if r.edge != nil {
		r.edge.quota.putOff(m)
	}
}

// Uses returns a page of what the edge's routes carry, from a cursor that is zero at first.
func (r *Runner) Uses(cursor int) view.Uses {
	if r.edge == nil {
		return view.Uses{}
	}
	return r.edge.uses(cursor)
}

// Retry takes the news that a node has started. If it is a backup, it may have missed a question.
func (r *Runner) Retry(node unit.NodeID) {
	if r.edge != nil {
		r.edge.shipper.Retry(node)
	}
}

// WatchSaves returns a function that reports whether every change so far is synced, or has been given up with its run.
func (r *Runner) WatchSaves() func() bool {
	written, e := r.env.written, r.edge
	if e == nil {
		return func() bool { return r.env.saved >= written }
	}
	latest := e.log.Latest()
	return func() bool { return e.log.Synced() >= latest || r.edge != e }
}

// Serves reports whether requests may be decided.
func (r *Runner) Serves() bool { return r.edge != nil && r.edge.serves() }
