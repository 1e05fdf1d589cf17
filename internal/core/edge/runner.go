package edge

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/codec"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/admit"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/edge/pair"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/plan"
	"headroom/internal/core/shelf"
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
	Trail    *trail.Trail // The edge asks it about the logs, and sends its notes there.
	Shelf    *shelf.Shelf
	Boot     disk.Boot
	Disk     trail.Verdict
	Pacer    *work.Pacer
	Rand     *rand.Rand
	Features plan.Features
	Memory   int64 // The process may use this many bytes. Zero means no limit.

	Space       func() disk.Space // It says what the log has of the disk. Nil means no limit.
	PlanStalled func() bool       // It reports whether a newer plan has waited too long for the disk.
	Came        func() unit.Time  // It says when the disk became the node's.
}

// site is what lasts as long as the process, through any number of starts.
type site struct {
	self    unit.NodeID // This is the edge,
	machine unit.NodeID // and this the node: the same, or its standby.
	env     *Ready
	rand    *rand.Rand
	clock   *clock.Clock
	pacer   *work.Pacer
	shelf   *shelf.Shelf

	started     unit.Mono // The process began then, or gave up its last run, or took over from the other machine.
	features    plan.Features
	memory      store.Memory
	diskSpace   func() disk.Space
	planStalled func() bool
	came        func() unit.Time
	heardPlan   plan.Rank // This is the newest that a peer has.
	unwitnessed bool      // The edge is in doubt, and is the only voter of some steward.
}

var (
	runKey    = disk.LogID{Kind: disk.Run}
	secretKey = disk.LogID{Kind: disk.Secret}
)

// StoredTypes lists the structs that the boot mark holds for the edge and its clock.
func StoredTypes() []any { return append(quota.StoredTypes(), new(start.Run), new(clock.Memo)) }

// rereadPeriod spaces the reads of a log that the disk fails to give.
const rereadPeriod = time.Second

// Runner is a node's edge through the life of its process: a start, and then the Edge that the start's outcome opens.
// If that run cannot go on, the runner reads the log again and makes another start.
type Runner struct {
	*site
	plan      *plan.Plan // This is the newest that is saved. An Edge may still be adopting it.
	trail     *trail.Trail
	boot      disk.Boot
	disk      start.Disk
	wentBack  string // See News.
	timeSaved bool   // See TimeSaved.

	// At most one of starting and edge is set. With neither, the log is being read again, or the runner has ended.
	starting *start.Machine
	edge     *Edge
	judging  *start.Machine // It goes on beside an edge that has not waited for it. See alone.go.
	job      work.Job       // It replays the log for the next start, or opens the run that the start has decided on.
	opensBy  *plan.Plan     // The run that is being opened has this plan.

	standby *pair.Standby // An edge with two machines has one beside any start, and in place of one while the other leads.
	half    half
	twin    twin

	state   *record.State // It is that of the latest log.
	readAt  unit.Mono     // The log is to be read then. It is Never unless that is wanted.
	reading bool
	ended   view.Stage // It is Closed or Superseded once no run can follow.
}

// Replay reads what the disk holds. The node's clock must not be set before the time that it returns.
// The function then begins the first start.
func Replay(c Config, logs map[disk.LogID]disk.Contents) (reached unit.Time, begin func(*clock.Clock) *Runner, _ error) {
	r := &Runner{
		site: &site{self: c.Plan.EdgeOf(c.Self), machine: c.Self, env: &Ready{notes: c.Trail}, rand: c.Rand, pacer: c.Pacer, shelf: c.Shelf, features: c.Features, memory: store.Memory{Limit: c.Memory}, diskSpace: c.Space, planStalled: c.PlanStalled, came: c.Came},
		plan: c.Plan, trail: c.Trail, boot: c.Boot, state: new(record.State), readAt: unit.Never,
	}
	r.env.twice = start.Distrust(r.plan, r.self) == ""
	r.disk = start.Disk{
		Binding: c.Disk.Binding, Contested: c.Disk.Contested, Last: trail.Recall[start.Run](c.Boot, runKey),
		Log: c.Disk.Logs[commitlog.ID], PlanWentBack: c.Disk.Logs[disk.LogID{Kind: disk.Plan}] == trail.Contradicts,
	}
	copy(r.disk.Secret[:], c.Boot.Marks[secretKey])
	if c.Disk.Origin == disk.Foreign && !c.Disk.Recalled { // The mark may have been cloned with the disk.
		c.Trail.Disbelieve(commitlog.ID)
	}
	own := r.emptyLog()
	for _, f := range r.framesOf(logs[commitlog.ID]) {
		if err := own.Replay(f); err != nil {
			return 0, nil, fmt.Errorf("reservation log: %w", err)
		}
	}
	r.state.Witnessed = quota.RecallWitnesses(c.Boot, r.plan)
	return own.Watermark, func(c *clock.Clock) *Runner {
		r.clock, r.started = c, c.Mono()
		r.takeTime(own, r.disk.Log == trail.Matches)
		r.begin(own)
		for r.follow(); r.job != nil; { // A run that is resumed serves at once.
			r.advanceJob()
		}
		return r
	}, nil
}

// takeTime has the clock count on from the end of the disk's log.
func (r *Runner) takeTime(own *durable.Replayed, marked bool) {
	ownRun := r.disk.Last.Resumable && r.disk.Last.Mark.Run == own.State.Lineage.Head().Run
	maybeOthers := !own.State.Holders.Only(r.self, r.machine) // The edge's other machine may have written it, by its own clocks.
	if maybeOthers {
		marked = marked && ownRun
		r.clock.NotBefore(own.Watermark)
	}
	if !r.disk.Stayed() || maybeOthers {
		own.State.Sightings = clock.Elsewhere(own.State.Sightings)
	}
	r.clock.TakeLog(own.TimeAccount(), marked)
}

func (r *Runner) emptyLog() *durable.Replayed {
	return durable.NewReplayed(r.memory, func() disk.Space { return durable.SpaceFor(r.diskSpace, r.plan, r.self, 0) })
}

// pacedLog is emptyLog for one that is replayed while the node runs.
func (r *Runner) pacedLog() *durable.Replayed {
	log := r.emptyLog()
	log.Book.CountIn(r.pacer)
	return log
}

// framesOf returns the frames to replay of the disk's log, and notes what else that shows of the disk.
func (r *Runner) framesOf(c disk.Contents) []disk.Frame {
	frames := record.Finished(c.Frames)
	r.disk.Damaged, r.disk.Littered = r.disk.Damaged || c.Damaged, len(frames) < len(c.Frames)
	if r.disk.Salvaged = false; !durable.IsWhole(frames) {
		if sound := record.Finished(c.Salvaged); durable.IsWhole(sound) {
			r.disk.Salvaged, frames = true, append(sound, frames...)
		}
	}
	return frames
}

func (r *Runner) begin(own *durable.Replayed) {
	for _, w := range r.state.Witnessed {
		own.State.Witnessed.Take(w)
	}
	r.disk.Refuted, r.disk.InPlace, r.disk.Marked = own.Refuted, own.InPlace, own.Marked
	r.state = own.State
	r.standBy(own)
	r.beginStart(own, r.disk)
}

func (r *Runner) beginStart(own *durable.Replayed, d start.Disk) {
	d.Secret = r.secretFor(own, d.Last)
	r.starting = start.New(start.Config{
		Self: r.self, Run: r.nextRun(), Machine: r.machine, Partner: r.partner(), Ground: r.ground, Came: r.came,
		Plan: r.plan, Env: r.env, Clock: r.clock, SilentSince: r.started, Pacer: r.pacer, Rand: r.rand, Disk: d, Own: own, Empty: r.pacedLog,
		Write: func(f disk.Frame) {
			if f.Trim {
				r.env.proves = true
			}
			r.env.Write(commitlog.ID, f)
		},
		Unsaved: r.env.unsaved, WentBack: func(why string) { r.wentBack = why }, PlanBehind: func() bool { return r.heardPlan.After(r.plan.Rank()) },
	})
	_, resumed := r.starting.Outcome()
	if last := &r.disk.Last; !resumed && last.Resumable { // The number that this start takes supersedes that run.
		last.Resumable = false
		r.env.Remember(runKey, codec.Marshal(last))
	}
}

// follow sets about opening the run, if the start has its outcome.
func (r *Runner) follow() {
	out, ok := r.starting.Outcome()
	if !ok {
		return
	}
	if r.standby != nil {
		r.started = r.clock.Mono()
	}
	e, opening := openEdge(r.site, r.plan, out)
	r.opensBy, r.disk.Overruled = r.plan, false
	r.job = work.InOrder(opening, func() bool {
		r.env.proves = true
		if r.starting.Alone() {
			r.judging = r.starting
		}
		r.starting, r.opensBy, r.state, r.edge = nil, nil, out.Log.State, e
		r.endShift()
		e.records.Fit(r.memory)
		if e.begin(out, r.boot); e.plan != r.plan {
			e.setPlan(r.plan)
		}
		return true
	})
}

func (r *Runner) advanceJob() {
	r.pacer.Spend(work.Glance)
	if done := r.job(); done {
		r.job = nil
	}
}

// runJob gives the job a turn, which is enough for a small log.
func (r *Runner) runJob() {
	least := promptAdoption
	if r.opensInPlace() {
		least = work.StepBudget / 4
	}
	for turn := r.pacer.LongTurn(least); r.job != nil && turn.Lasts(); {
		r.advanceJob()
	}
}

// opensInPlace reports whether the job opens a half's run. Every caller waits for that, so it takes no rest between its turns.
func (r *Runner) opensInPlace() bool { return r.opensBy != nil && r.standby != nil }

// drop gives up the start or the run at once. No process may resume it.
func (r *Runner) drop(answer *call.Answer) {
	if e := r.edge; e != nil {
		e.abandon(answer)
		r.started = r.clock.Mono()
		r.disk.Last = start.Run{Mark: cmp.Or(e.registered, r.disk.Last.Mark)}
	}
	r.starting, r.judging, r.standby, r.edge, r.job, r.opensBy, r.readAt = nil, nil, nil, nil, nil, nil, unit.Never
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

// Loaded delivers the log that a restart has asked for.
func (r *Runner) Loaded(c disk.Contents) {
	switch r.reading = false; {
	case r.ended != "", r.readAt != unit.Never: // It is no longer wanted.
	case c.Unread:
		r.readAgain(nil)
	default:
		r.job = r.replaying(r.framesOf(c))
	}
}

func (r *Runner) readAgain(cause error) {
	r.env.Note("the edge cannot read its log, and tries again", "error", cause)
	r.readAt = r.clock.Mono().Add(rereadPeriod)
}

// replaying returns the job of replaying the disk's log, and then beginning a start.
func (r *Runner) replaying(frames []disk.Frame) work.Job {
	own := r.pacedLog()
	return func() (done bool) {
		if len(frames) == 0 {
			if r.env.written > 0 {
				r.disk.Log = r.trail.Says(commitlog.ID)
			}
			r.takeTime(own, false)
			r.begin(own)
			return true
		}
		if err := own.Replay(frames[0]); err != nil {
			r.readAgain(err)
			return true
		}
		frames = frames[1:]
		return false
	}
}

// Receive takes a message from a steward or a backup.
func (r *Runner) Receive(from unit.NodeID, m wire.Message) {
	r.suspectTwin(from, m)
	switch e := r.edge; {
	case r.showsTwin(m):
		r.endForGood()
	case r.starting != nil:
		r.starting.Receive(from, m)
		if r.starting.Superseded() {
			r.standDown(m)
		}
	case e == nil:
	case r.showsTakeover(m):
		r.makeWay()
	case r.judging != nil:
		r.hearAlone(from, m)
	case !e.frames.IsClosing() && start.Supersedes(m, e.run()):
		r.standDown(m)
	case !e.state.Lineage.Lacks(start.Testimony(m)):
		e.receive(from, m)
	case !e.frames.IsClosing(): // Otherwise the same witness will judge the next start.
		r.wentBack = start.Contradicted
		r.refute(record.Refutation{Why: start.Contradicted})
	}
}

// Saved takes the news that more frames of the log are synced.
func (r *Runner) Saved(frames int) {
	r.env.saved += frames
	if r.edge != nil {
		r.edge.saved(frames)
	} else if r.standby != nil {
		r.standby.Saved(frames)
	}
}

// Flush does what is due, and returns when to call it again.
func (r *Runner) Flush() unit.Mono {
	wake := unit.Never
	r.followLeader()
	switch r.runJob(); {
	case r.job != nil: // The pacer wakes the node.
	case r.starting != nil:
		wake = r.starting.Flush()
		r.follow()
		r.runJob()
	case r.reading, r.env.unsaved() > 0:
	case r.clock.Mono() >= r.readAt:
		r.readAt, r.reading = unit.Never, true
		r.env.Read(commitlog.ID)
	default:
		wake = r.readAt
	}
	if r.opensInPlace() {
		wake = r.clock.Mono()
	}
	judgeAt := unit.Never
	if r.judging != nil {
		judgeAt = r.judgeAlone()
	}
	r.keepCount()
	if r.edge != nil {
		wake = r.edge.flush()
	}
	return min(wake, judgeAt, r.flushHalf())
}

// Settled reports whether FlushRoutine may stand for Flush, if only requests and syncs have come since that, and the time that it returned has not.
func (r *Runner) Settled() bool {
	if r.edge == nil {
		return r.follows() && r.standby.Paired()
	}
	return r.edge.settled()
}

// FlushRoutine does what requests and syncs call for, and returns when to flush again.
func (r *Runner) FlushRoutine() unit.Mono {
	e, now := r.edge, r.clock.Mono()
	if e == nil {
		return r.Flush()
	}
	r.keepCount()
	return min(e.followRequests(now), e.commit(now), e.pair.Send(now))
}

// keepCount has the log follow the clock. It comes before each frame.
func (r *Runner) keepCount() {
	if e := r.edge; e != nil && !e.log.Sealed() {
		e.records.KeepCount(e.plan)
		r.timeSaved = e.records.NoticeLeap()
	} else {
		r.timeSaved = r.standby != nil && r.standby.Followed() || r.clock.Count().Leaps().End() <= r.state.Leaps.End()
	}
}

// TimeSaved reports whether, at the last flush, the disk had every leap that the time has made.
func (r *Runner) TimeSaved() bool { return r.timeSaved }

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
	newPartner := !slices.Equal(r.plan.Halves(r.self), p.Halves(r.self))
	r.plan, r.env.twice = p, start.Distrust(p, r.self) == ""
	switch {
	case r.starting == nil && r.edge == nil && r.standby == nil:
	case newPartner && (r.edge == nil || r.judging != nil):
		r.restart()
	case r.starting == nil && r.edge == nil:
	case !r.RunEnded() && (hadHome != hasHome || old.Steward != home.Steward || old != home && (r.edge == nil || !r.edge.isRegistered())):
		r.restart()
	case r.judging != nil && p.LeaseOf(r.self) == 0:
		r.restart()
	case r.edge != nil:
		if r.judging != nil {
			r.judging.SetPlan(p)
		}
		r.edge.setPlan(p)
	default:
		r.starting.SetPlan(p)
	}
}

// Adopt gives the adoption a turn, and returns the plan that the node is to follow. That is never older than the last.
func (r *Runner) Adopt() *plan.Plan {
	if r.edge == nil {
		return cmp.Or(r.opensBy, r.plan)
	}
	return r.edge.adopt()
}

// Submit decides a request. The answer follows once all that it rests on is synced. It reports whether the
// request has been kept instead, to wait for something other than the disk.
func (r *Runner) Submit(t call.Ticket, request *call.Request) (kept bool) {
	if r.Serves() {
		return r.edge.desk.Submit(t, request)
	}
	a := admit.Malformed(request)
	if a == nil {
		a = r.undecided(request)
	}
	r.env.Answer(t, a)
	return false
}

// Expect makes requests that are about to be submitted quicker. It changes nothing.
func (r *Runner) Expect(requests []call.Request) {
	if r.edge != nil {
		r.edge.desk.Expect(requests)
	}
}

// Serves reports whether requests may be decided.
func (r *Runner) Serves() bool { return r.edge != nil && r.edge.serves() }
