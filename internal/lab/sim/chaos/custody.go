package chaos

import (
	"bytes"
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// This file holds the copies of the edges' logs to three rules. It goes by the disks, and never by home's list.
//
//  1. A copy that is said to be whole and synced up to some point is so.
//  2. A backup's whole copy gives way only to a later one: its own, or another backup's once the plan has dropped it.
//  3. No whole log that has survived ranks above the one that a break takes, unless an operator gave it up.
//
// So a break undoes only a tail that no surviving whole copy had.

// custody is a world.Auditor.
type custody struct {
	cluster *rig.Cluster
	counts  Counts
	edges   map[unit.NodeID]*custodyOf
	starts  map[*world.Machine]*start
}

// custodyOf is what is known of the log of one edge.
type custodyOf struct {
	writings
	parts     map[*byte]*part // by the bytes that a keeper has stored
	keepers   map[unit.NodeID]*keeping
	reached   map[syncedBy]bool // It is true where the copy was whole.
	loneRuns  []loneRun         // These went on alone.
	newest    unit.RunNumber    // Home has told of no later run.
	keyedFrom unit.Mark         // Home has last told a start to take no copy from before this, since it could not check one.
	pairedTo  unit.Mark         // Its leader had confirmed this much when it was last seen, and was paired. It is zero otherwise.
	witness   witness
	aloneTo   unit.Mark // A plan gave it no backups when it had written so far, so its own disk is all that this is meant to have.
}

// keeping is one node's part in that.
type keeping struct {
	best        unit.Mark      // It has at some time synced a whole copy so far.
	dropped     bool           // The edge has had a plan without it since it first held a copy.
	failedReads bool           // Its disk has at some time failed to read the copy.
	givenUp     unit.RunNumber // An operator has given up what it has of earlier runs than this.
}

// process names one process for all time.
type process struct {
	on     *world.Machine
	starts int
}

func processOn(m *world.Machine) process { return process{m, m.Starts} }

// syncedBy says that a process has had a copy synced up to a point. A fault may have taken what an earlier process had.
type syncedBy struct {
	process
	end unit.Mark
}

// start is a process that has no verdict yet.
type start struct {
	process
	own    unit.Mark     // Its disk had a whole log that reached so far at least.
	harmed []unit.NodeID // The disks of these have met a fault since it began.
	seals  map[unit.NodeID]seal

	answeredAt time.Duration // The other half of its pair last answered it then, or zero.
	toldOf     unit.Mark     // No word of that half that has come has shown more.
	numbered   firstWord
}

// seal is a keeper's first answer to a start. A crash can undo it, and a replaced machine then adds what it has done since, which is tail.
type seal struct {
	by  process
	end unit.Mark // The keeper had a whole copy so far.
}

// part is what one stored frame of a copy truly is.
type part struct {
	last  *frame // The copy's last frame of the edge's, up to here.
	based bool   // The copy has every frame from a base to here.
	whole bool   // That base's trim is among them.
}

func newCustody(c *rig.Cluster, counts Counts) *custody {
	return &custody{cluster: c, counts: counts, edges: map[unit.NodeID]*custodyOf{}, starts: map[*world.Machine]*start{}}
}

func (c *custody) of(edge unit.NodeID) *custodyOf {
	if edge = c.cluster.Plan().EdgeOf(edge); c.edges[edge] == nil {
		c.edges[edge] = &custodyOf{writings: writings{}, parts: map[*byte]*part{}, keepers: map[unit.NodeID]*keeping{}, reached: map[syncedBy]bool{}}
	}
	return c.edges[edge]
}

func (e *custodyOf) keeper(id unit.NodeID) *keeping {
	if e.keepers[id] == nil {
		e.keepers[id] = new(keeping)
	}
	return e.keepers[id]
}

func (e *custodyOf) part(stored disk.Frame) *part {
	if len(stored.Data) == 0 {
		return new(part)
	}
	return e.parts[&stored.Data[0]]
}

func later(a, b unit.Mark) unit.Mark {
	return slices.MaxFunc([]unit.Mark{a, b}, unit.Mark.Compare)
}

// copied returns the edge of which a log holds a copy.
func copied(log disk.LogID) (edge unit.NodeID, isCopy bool) {
	logs := backup.Logs(unit.NodeID(log.N))
	return unit.NodeID(log.N), slices.Contains(logs[:], log)
}

// Wrote implements world.Auditor.
func (c *custody) Wrote(m *world.Machine, log disk.LogID, last, f disk.Frame) {
	if edge, isCopy := copied(log); isCopy && len(f.Data) > 0 {
		c.stored(m, edge, last, f)
	} else if log == edgeLog {
		c.of(m.ID).add(last, f)
	}
}

// stored works out what a copy is with one more frame, and holds the frame's header to that.
func (c *custody) stored(m *world.Machine, edge unit.NodeID, last, f disk.Frame) {
	e := c.of(edge)
	p := *e.part(last)
	if f.Base && f.Trim {
		p = part{}
	}
	for _, next := range e.split(f.Data, p.last) {
		if !slices.Contains(next.parents, p.last) {
			p = part{}
		}
		p.last, p.based = next, p.based || next.Base
		p.whole = p.whole || p.based && next.Trim
	}
	if e.parts[&f.Data[0]] = &p; !backup.Whole(f) {
		return
	}
	c.counts[wholeCopies]++
	e.keeper(m.ID) // It may be dropped before its first sync.
	if end, _ := backup.EndOf(f); !p.whole || end != end.At(p.last.position()) {
		c.cluster.Check.Fail(check.FalseCopy, "%v stores its copy of n%d as whole up to %+v, which it is not", m, edge, end)
	}
}

// Synced implements world.Auditor.
func (c *custody) Synced(m *world.Machine, log disk.LogID, held, added []disk.Frame) {
	if log == edgeLog {
		c.syncedOwn(m, added)
	}
	edge, isCopy := copied(log)
	if !isCopy {
		return
	}
	e := c.of(edge)
	e.reach(m, lastOf(held)) // The disk may have been put back, or have come from another machine.
	var other unit.Mark
	for _, twin := range backup.Logs(edge) {
		if twin != log {
			other = rig.WholeTo(m.Disk.Synced(twin))
		}
	}
	own := rig.WholeTo(held)
	for i, f := range added { // A power loss could have come after any of them.
		had := own
		if e.reach(m, f); f.Trim || backup.Whole(f) {
			own = rig.WholeTo(added[i : i+1])
		}
		if has := later(own, other); has.Compare(had) < 0 && !c.beyondReading(m, log, had) && !c.relieved(edge, m.ID, had) {
			c.cluster.Check.Fail(check.CopyErased, "%v had a whole copy of n%d up to %+v, and is left with %+v", m, edge, had, has)
		}
	}
}

// reach notes that a copy is synced up to a stored frame.
func (e *custodyOf) reach(m *world.Machine, f disk.Frame) {
	end, _ := backup.EndOf(f)
	at, whole := syncedBy{processOn(m), end}, e.part(f).whole
	if e.reached[at] = e.reached[at] || whole; whole {
		e.keeper(m.ID).best = later(e.keeper(m.ID).best, end)
	}
}

// relieved reports whether a node is no longer needed for a copy that reaches so far.
func (c *custody) relieved(edge, keeper unit.NodeID, end unit.Mark) bool {
	e, nodes := c.of(edge), c.cluster.Plan().Nodes
	switch k := e.keeper(keeper); {
	case nodes[edge].State == plan.Retired, nodes[keeper].State == plan.Retired, end.Number < k.givenUp:
		return true
	case !k.dropped:
		return false
	}
	return c.copiedElsewhere(edge, keeper, end) || e.aloneTo.Compare(end) >= 0
}

// copiedElsewhere reports whether another node has at some time synced a whole copy that reaches so far.
func (c *custody) copiedElsewhere(edge, keeper unit.NodeID, end unit.Mark) bool {
	for other, k := range c.of(edge).keepers {
		if other != keeper && k.best.Compare(end) >= 0 {
			c.counts[handedOn]++
			return true
		}
	}
	return false
}

// beyondReading reports whether a log that its disk cannot read may be written over: another backup
// has had as much, or the disks of all the others have failed so too.
func (c *custody) beyondReading(m *world.Machine, log disk.LogID, end unit.Mark) bool {
	edge := unit.NodeID(log.N)
	sound := func(id unit.NodeID) bool { return !c.of(edge).keeper(id).failedReads }
	return !sound(m.ID) && (c.copiedElsewhere(edge, m.ID, end) || !slices.ContainsFunc(c.cluster.Plan().Nodes[edge].Backups, sound))
}

// Sent implements world.Auditor. It holds each receipt to the disk.
func (c *custody) Sent(m *world.Machine, to unit.NodeID, message wire.Message) {
	to = c.cluster.Plan().EdgeOf(to)
	for _, sent := range wire.Parts(message) {
		switch sent := sent.(type) {
		case *wire.Receipt:
			c.receipted(m, to, sent)
		case *wire.Sealed:
			c.sealed(m, to, sent)
		case *wire.Mirrored:
			c.answeredOtherHalf(m, sent)
		case *wire.Register:
			c.of(to).newest = max(c.of(to).newest, sent.Newest.Number)
			if c.of(to).keyedFrom = (unit.Mark{}); sent.Key != nil && sent.Key.Covered {
				c.of(to).keyedFrom = sent.Key.From
			}
		}
	}
}

func (c *custody) sealed(keeper *world.Machine, edge unit.NodeID, said *wire.Sealed) {
	for m, s := range c.starts {
		if _, again := s.seals[keeper.ID]; c.cluster.Plan().EdgeOf(m.ID) == edge && !again && said.Number == c.cluster.Check.View(m).Run {
			s.seals[keeper.ID] = seal{processOn(keeper), later(said.Whole, rig.CopyOn(keeper, edge))}
		}
	}
}

func (c *custody) receipted(m *world.Machine, edge unit.NodeID, r *wire.Receipt) {
	e := c.of(edge)
	for _, log := range backup.Logs(edge) {
		e.reach(m, lastOf(m.Disk.Synced(log)))
	}
	if whole, synced := e.reached[syncedBy{processOn(m), r.Synced}]; !synced && r.Synced != (unit.Mark{}) || r.SyncedWhole && !whole {
		c.cluster.Check.Fail(check.FalseCopy, "%v tells n%d %+v, but its disk has no such copy", m, edge, *r)
	}
}

// harm notes a fault of a node's disk. A start that is under way may have found it in either state.
func (c *custody) harm(id unit.NodeID) {
	for _, s := range c.starts {
		s.harmed = append(s.harmed, id)
	}
}

// giveUp notes an operator's word to a start.
func (c *custody) giveUp(m *world.Machine, keepers []unit.NodeID) {
	for _, id := range keepers {
		k := c.of(m.ID).keeper(id)
		k.givenUp = max(k.givenUp, c.cluster.Check.View(m).Run)
	}
}

// stepped follows an edge's process.
func (c *custody) stepped(m *world.Machine) {
	e, shown, s := c.of(m.ID), c.cluster.Check.View(m), c.starts[m]
	starting := s != nil && s.process == processOn(m)
	if c.followPlan(m); m.Replaced() { // Either of its node's machines may answer a start.
		c.harm(m.ID)
	}
	switch {
	case shown.Verdict == view.Undecided && !starting, shown.Obstacle == view.Follows:
		c.starts[m] = &start{process: processOn(m), own: e.ownLog(m), seals: map[unit.NodeID]seal{}}
	case shown.Verdict == view.Undecided:
	case starting:
		if delete(c.starts, m); shown.Verdict == view.Broke { // One that continues is held to all that was ever answered.
			c.checkChoice(s, shown)
			c.checkOtherHalf(s, shown)
		}
	}
	if f := e.of(lastOf(m.Disk.Synced(edgeLog))); f != nil && check.HasSaved(shown) && shown.Saved == shown.Saved.At(f.position()) {
		f.end = shown.Saved
	}
	if lone := (loneRun{shown.Written.Run, shown.From}); shown.Stage == view.Alone && shown.Run == 0 && !slices.Contains(e.loneRuns, lone) {
		e.loneRuns = append(e.loneRuns, lone)
	}
	c.checkMirrored(m, shown)
	for _, b := range shown.Backups {
		if b.CaughtUp && e.keeper(b.Node).best.Incarnation.Began() < b.Has.Incarnation.Began() {
			c.cluster.Check.Fail(check.FalseCopy, "%v shows n%d as caught up, which has never synced a whole copy of %+v", m, b.Node, b.Has)
		}
	}
}

func (c *custody) followPlan(m *world.Machine) {
	e, planned := c.of(m.ID), rig.NodeOn(m).Plan().Nodes[c.cluster.Plan().EdgeOf(m.ID)].Backups
	if len(planned) == 0 {
		e.aloneTo = later(e.aloneTo, c.cluster.Check.View(m).Written)
	}
	for id, k := range e.keepers {
		k.dropped = k.dropped || !slices.Contains(planned, id)
	}
}

// ownLog is where the whole log on a disk ends. A refill that has not come to its trim is no part of that.
func (e *custodyOf) ownLog(m *world.Machine) unit.Mark {
	frames, refill := m.Disk.Synced(edgeLog), record.Refill().Data
	if i := slices.IndexFunc(frames, func(f disk.Frame) bool { return bytes.Equal(f.Data, refill) }); i >= 0 {
		frames = frames[:i]
	}
	for _, stored := range slices.Backward(frames) {
		if f := e.of(stored); f != nil && f.end != (unit.Mark{}) {
			return f.end
		}
	}
	return unit.Mark{}
}

// checkChoice holds a break to the logs that there were to choose from.
func (c *custody) checkChoice(s *start, shown *view.Edge) {
	edge := c.cluster.Plan().EdgeOf(s.on.ID)
	if s.own.Run == shown.From.Run { // A run may have taken a new number before its log said so.
		s.own.Number = shown.From.Number
	}
	if s.own.Compare(shown.From) > 0 && c.of(edge).numbered(s.own).Compare(shown.From) >= 0 {
		c.cluster.Check.Fail(check.WorseLog, "%v starts from %+v, though its own disk had %+v", s.on, shown.From, s.own)
	}
	for _, keeper := range c.cluster.Machines {
		has := rig.CopyOn(keeper, edge)
		overtaken := c.of(edge).newest > shown.Run // That start may be of a run that went on alone, whose marks bear an earlier number.
		if first, sealed := s.seals[keeper.ID]; sealed && (first.by != processOn(keeper) || overtaken) && has.Compare(first.end) > 0 {
			has = first.end
		}
		if has.Compare(shown.From) > 0 && has.Number < shown.Run && !slices.Contains(s.harmed, keeper.ID) && !c.relieved(edge, keeper.ID, has) && !c.predatesKey(edge, keeper.ID, has) {
			c.cluster.Check.Fail(check.WorseLog, "%v starts from %+v, though %v has %+v", s.on, shown.From, keeper, has)
		}
	}
}

// predatesKey reports whether a keeper has gone back to a copy from before the edge's key, which it could as well have made up.
func (c *custody) predatesKey(edge, keeper unit.NodeID, has unit.Mark) bool {
	e := c.of(edge)
	return has.Compare(e.keyedFrom) < 0 && e.keeper(keeper).best.Compare(e.keyedFrom) >= 0
}

// loneRun is one that began without a number, from a log that ended somewhere.
type loneRun struct {
	id   unit.RunID
	from unit.Mark
}

// numbered is where a log's last run with a number of its own ended. A copy that goes further has what the log lacks.
func (e *custodyOf) numbered(end unit.Mark) unit.Mark {
	for _, run := range slices.Backward(e.loneRuns) {
		if run.id == end.Run && run.from.Number == end.Number {
			end = run.from
		}
	}
	return end
}
