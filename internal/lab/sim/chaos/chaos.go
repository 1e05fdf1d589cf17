// Package chaos runs small simulated clusters through random faults, under the checker.
// A seed fixes everything: the network, the load, which kinds of fault occur at all, and when.
// Leaving most kinds out of each run finds more than mixing all of them into every run, where
// the common ones would drown the rare. assumptions.go says what the faults never do.
package chaos

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// A sound run stays far below these.
const (
	maxBacklog = 50_000
	maxSteps   = 3_000_000
)

// Outcome is what came of one seed.
type Outcome struct {
	Seed      uint64           `json:"seed"`
	Violation *check.Violation `json:"violation,omitempty"`
	Digest    uint64           `json:"digest"`
	Counts    Counts           `json:"-"`
	Meetings  *Meetings        `json:"-"`
}

// trial is one seed's run.
type trial struct {
	settles bool // See drawsSettling.
	*rig.Cluster
	rand   *rand.Rand
	advice *rand.Rand // see adviceOf
	counts Counts
	nodes  []*machineState // of the machines that have the nodes' addresses
	states map[*world.Machine]*machineState
	seen   map[string][]call.Revision // the revisions that clients have been shown of each id, in order
	named  int                        // for ids and names that must be new

	hot      unit.NodeID // gets half of the load
	share    unit.Kbps   // divides the size of requests
	focus    focus       // zero if faults of every kind may strike
	features features
	pairs    bool    // see pairs.go
	trusting float64 // the share of the edges whose disks are trusted as a rule
	brisk    bool    // faults are mostly short
	sizeless bool    // no line is narrowed, so no message takes longer for its size
	calm     bool    // the faults are over
	quiet    bool    // so is the load

	unaided    bool          // what is going on must need no refounding
	dark       []unit.NodeID // These are not started.
	happenings happenings
	custody    *custody
	upgrade    upgrade

	first        *plan.Plan
	calmAt       time.Duration
	lullUntil    time.Duration // No fault strikes before then.
	loneCloned   bool          // A steward's only member has been.
	proposed     plan.Rank     // the highest that an operator has sent
	offered      plan.Rank     // the highest that a node has taken as a proposal
	lonely       bool          // some plan has left a node without peers
	lostData     bool          // some disk has lost something
	noted        bool          // a node has made a note in the present step
	fastestWall  time.Duration // No process has read a wall clock with a greater gross error ahead.
	fewestVoters int           // that any steward has had
	rosters      map[founding]view.Steward
	destroyed    map[founding]bool
	harmed       map[replica]harm
	emptied      map[replica]bool           // harmed, or since removed without getting data again
	seated       map[replica]bool           // It has at some time applied an entry.
	leaderless   map[founding]time.Duration // since when, after the faults
}

// machineState is what the clients and faults remember of one machine.
type machineState struct {
	recent []request // Reserves that clients may follow up
	cursor call.EventCursor
	pauses int
	skews  []pastSkew // what its wall clock was off by before each correction
	diskState
	clockState

	joined      bool          // It has held an entry of some generation of the Arbiter.
	hungUpAt    time.Duration // See noteHangUp.
	silentUntil time.Duration // Its messages wait until then, behind one that is delayed for longer than its quota lasts.
}

// Run plays one seed. If trace is not nil, it gets a line for everything that happens.
func Run(seed uint64, trace io.Writer) Outcome {
	t := newTrial(seed, trace)
	violation := t.Play(t.script)
	t.tally()
	return Outcome{Seed: seed, Violation: violation, Digest: t.Digest(), Counts: t.counts, Meetings: &t.happenings.met}
}

func randOf(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0x6368616f73)) }

func newTrial(seed uint64, trace io.Writer) *trial {
	return newAdvisedTrial(seed, trace, adviceOf(seed))
}

func newAdvisedTrial(seed uint64, trace io.Writer, advice *rand.Rand) *trial {
	r := randOf(seed)
	t := &trial{
		rand: r, advice: advice, counts: Counts{}, states: map[*world.Machine]*machineState{}, seen: map[string][]call.Revision{},
		rosters: map[founding]view.Steward{}, harmed: map[replica]harm{}, emptied: map[replica]bool{},
		leaderless: map[founding]time.Duration{}, destroyed: map[founding]bool{}, seated: map[replica]bool{},
	}
	t.focus, t.pairs = drawFocus(r), HasPairs(seed)
	if t.pairs && t.focus&(trusted|cabinets) == 0 && t.chance(0.5) {
		t.focus = couples
	}
	t.features = t.drawFeatures()
	if t.upgrade.from = newerRelease; t.uses(mixedReleases) {
		t.upgrade.from = olderRelease(seed)
	}
	if t.drawsOutages(seed) {
		t.features |= outages
	}
	t.settles = drawsSettling(seed)
	if drawsBoxes(seed) {
		t.features |= boxes
	}
	if t.drawsShortTTL(seed) {
		t.features |= shortTTL
	}
	t.trusting = pick(t.rand, 0, 0, 0.5, 1, 1)
	t.Cluster = rig.NewAt(t.upgrade.from, t.drawTopology(t.upgrade.from), world.Config{
		Seed:       seed,
		Sync:       world.Span{Min: 200 * time.Microsecond, Max: t.millis(1, 1, 5, 40)},
		BackupSync: world.Span{Min: time.Millisecond, Max: t.millis(50, 1000)},
		Gather:     world.Span{Max: t.millis(0, 0, 1, 4)},
		Journal:    seed%5 < 3 && t.beginsGrown(), // The rest stand for disks that have no room for one.
		Noted:      func(*world.Machine) { t.noted = true },
		Received:   t.received,
		Trace:      trace,
	})
	t.Watch, t.Check.Blind = t.watch, t.blind
	t.fewestVoters = len(t.voters(plan.Arbiter))
	t.custody = newCustody(t.Cluster, t.counts)
	t.Auditor = t.custody
	if t.uses(mixedReleases) {
		t.Release, t.upgrade.installed = t.release, map[unit.NodeID]plan.Features{}
	}
	if t.uses(littleMemory) {
		t.Memory, t.Check.FewEvents = 256<<10, true
	}
	return t
}

func (t *trial) script() {
	t.Net.Hop = world.Span{Min: 100 * time.Microsecond, Max: t.millis(1, 3, 3, 10, 30)}
	t.Net.Ordered, t.Net.Encode = t.chance(0.4), t.chance(0.15)
	t.brisk = t.chance(0.3) || t.focus != 0 && t.chance(0.6) || t.oneEdge()
	t.first, t.lonely = t.Plan(), lonely(t.Plan())
	t.logPlan("plan", t.Plan())
	t.enrol(t.Machines, t.millis(1, 100, 1000))
	switch t.focus {
	case vigil:
		t.keepVigil()
	case tails:
		t.loseTails()
	default:
		t.suffer()
	}
	t.heal()
}

// suffer runs the clients and the faults.
func (t *trial) suffer() {
	t.startClients()
	t.startArchivist()

	length := t.between(4*time.Second, 20*time.Second)
	switch t.focus {
	case 0, medleys, trusted, cabinets, couples:
	case lists:
		length += stopsAfter
	default:
		length /= 2
	}
	if t.chance(0.03) {
		length += time.Minute // long enough for ended ids to be forgotten
	}
	first := t.millis(0, 1000, 1000, 1000)
	if len(t.Plan().Hosts()) == 1 && t.focus != trusted && t.chance(0.5) { // Most other faults would rule it out.
		first = t.between(500*time.Millisecond, 2*time.Second)
		t.After(first, func() { t.inflict(fault{name: "clone of a lone member", strike: (*trial).cloneLoneMember}) })
	}
	t.After(first, t.startFaults)
	if t.pairs {
		t.After(max(first, 500*time.Millisecond), t.startPairPlots)
	}
	t.startOutages()
	if t.uses(mixedReleases) {
		t.every(t.millis(200, 500, 1000), &t.calm, t.moveUpgrade)
	}
	t.Run(length)
}

// enrol gives new machines their clocks' small errors, and starts them within a while.
func (t *trial) enrol(machines []*world.Machine, within time.Duration) {
	for _, m := range machines {
		t.nodes = append(t.nodes, new(machineState))
		t.nodes[m.ID].asMade = t.imageOf(m)
		t.states[m] = t.nodes[m.ID]
		m.Clock.Skew = t.drawSkew()
		m.Clock.Drift = pick(t.rand, -maxDrift, maxDrift, t.rand.Int64N(2*maxDrift+1)-maxDrift, t.rand.Int64N(201)-100)
		t.After(world.Span{Max: within}.Draw(t.rand), func() { t.start(m.ID) })
	}
}

// watch follows each step, to learn when a fault has run its course.
func (t *trial) watch(m *world.Machine) {
	if len(t.Plan().Nodes) > len(t.Machines) {
		t.enrol(t.Grow(), t.spell())
	}
	t.watchPlan()
	if t.Backlog() > maxBacklog || t.Steps > maxSteps {
		t.Check.Fail(check.Storm, "%d events are waiting after %d steps", t.Backlog(), t.Steps)
	}
	if t.noted {
		t.noted = false
		t.watchRosters(m)
	}
	t.custody.stepped(m)
	t.watchLead(m)
	if t.readClocks(m); m.Replaced() {
		t.watchOriginal(m)
		return
	}
	t.watchDisk(m)
	t.watchReplicas(m)
	t.watchArbiter(m)
	t.watchSeats(m)
	t.watchClock(m)
	if rig.NodeOn(m).Superseded() != nil {
		t.counts[superseded]++
		down := t.spell() // An operator finds it stopped.
		if t.calm {
			down = min(down, operatorWait) // Otherwise a fault would outlast the faults, while the cluster is being timed.
		}
		t.startAfter(m, down)
	}
}

func (t *trial) received(m *world.Machine, from unit.NodeID, message wire.Message) {
	t.heard(m, from, message)
	t.noteHangUp(m, from, message)
	t.checkVersion(from, message)
	for _, part := range wire.Parts(message) {
		if s, ok := part.(*wire.Standing); ok && t.mustHeed(m, from, s) {
			t.Check.HeardOfRun(m, s.Newest.Number, s.Newest.ID)
		}
		if said, ok := part.(*wire.Mirrored); ok {
			t.heardOtherHalf(m, said)
		}
	}
}

// mustHeed reports whether a message is from the latest leader of an edge's home. A lone member's may be barred.
// Nor may an edge heed a sender that its own plan gives no authority, since that could be the thief of an edge's key.
func (t *trial) mustHeed(m *world.Machine, from unit.NodeID, s *wire.Standing) bool {
	p := rig.NodeOn(m).Plan()
	if home, has := p.Home(p.EdgeOf(m.ID)); !has || home != s.Group.Steward || p.Stewards[home].Generation != s.Group.Generation {
		return false
	}
	latest := t.rosters[founding{s.Group.Steward, s.Group.Generation}]
	return s.Term >= latest.Term && len(latest.Voters) > 1 && (p.HasAuthority(from) || from == m.ID)
}

// logPlan goes by way of JSON, since fmt would print the addresses of a plan's pointers.
func (t *trial) logPlan(what string, p *plan.Plan) {
	if t.Trace != nil {
		text, _ := json.Marshal(p) // A plan holds only plain values.
		t.Logf("%s %s", what, text)
	}
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// millis picks one of some numbers of milliseconds.
func (t *trial) millis(from ...int) time.Duration {
	return time.Duration(pick(t.rand, from...)) * time.Millisecond
}

func (t *trial) chance(p float64) bool { return t.rand.Float64() < p }

// between draws a duration whose order of magnitude is even over a range.
func (t *trial) between(least, most time.Duration) time.Duration {
	if least <= 0 || most <= 0 {
		panic(fmt.Sprintf("no order of magnitude lies between %v and %v", least, most))
	}
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), t.rand.Float64()))
}

// spell draws how long a fault lasts: often past every time-out and horizon.
func (t *trial) spell() time.Duration {
	if t.brisk && t.chance(0.85) {
		return t.moment()
	}
	if p := t.Plan(); t.chance(0.25) {
		return p.MaxTTL + p.Lease + t.between(300*time.Millisecond, 8*time.Second)
	}
	return t.between(5*time.Millisecond, 4*time.Second)
}

// every calls f at random times, about gap apart, until stop is set.
func (t *trial) every(gap time.Duration, stop *bool, f func()) {
	var next func()
	next = func() {
		if !*stop {
			f()
			t.After(time.Duration(t.rand.ExpFloat64()*float64(gap)), next)
		}
	}
	next()
}

// later calls f after d, or after a lull that has begun, unless the faults are over by then.
func (t *trial) later(d time.Duration, f func()) {
	t.After(d, func() {
		switch {
		case t.calm:
		case t.Now() < t.lullUntil:
			t.later(t.lullUntil-t.Now(), f)
		default:
			f()
		}
	})
}
