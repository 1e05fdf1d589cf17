// Package planlog keeps a node's plan: on disk as a whole version and the changes since, and in memory as
// the current version with the latest changes, for the peers that lack them. See journal/plan-changes.md.
//
// Its invariants are these:
//  1. A plan becomes current only once it is saved, since the edge's log will refer to its links.
//  2. A change is applied only to the very plan that it was made from.
//  3. The log can always give the whole plan back, so no copy is lost by keeping only an outline in memory.
//  4. A plan that follows a signed one is saved only if an admin has signed it too, whoever it comes from.
package planlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// ID names the log.
var ID = disk.LogID{Kind: disk.Plan}

const (
	// SmallPlan is how many bytes of a plan are encoded in about a millisecond.
	SmallPlan = 128 << 10
	// OutlineFrom is the size, reached near 2,000 edges, from which an edge keeps only an outline in memory.
	// Below it the saving is a few MiB, which is not worth reading the log for a refounding.
	OutlineFrom = 4 << 20

	// A version is spread whole this often, and once the changes since the last whole one are a quarter of
	// its size. That bounds the log.
	wholeEvery = 256

	// keepFor is long enough for a version to spread. After that, only a SmallPlan's worth of changes stays in memory.
	keepFor = 10 * time.Second
)

// Config is what a Log needs from its node.
type Config struct {
	Self  unit.NodeID
	Env   env.Env
	Now   func() unit.Mono
	Hosts func() bool // It reports whether the node has replicas, which need the whole plan.
}

// Log is one node's plan.
type Log struct {
	Config
	supported plan.Features
	rescuer   func() (plan.PublicKey, bool)

	current   *plan.Plan
	saving    []*plan.Plan // One for each frame in flight.
	since     unit.Mono    // The oldest of those has waited for the disk since then.
	refused   plan.Rank    // The node has said why it refuses this plan, and need not say so each second.
	disobeyed plan.Rank    // The order for this plan was refused, and need not be read in each step.
	reading   bool
	ordering  ordering

	// These describe the newest plan, saved or not.
	digest  wire.Digest // Zero until it is first needed.
	size    int         // The last whole version took so many bytes.
	grown   int         // The changes since then take so many.
	inLog   bool        // The log leads to it. Otherwise it came from the node's folder.
	damaged bool

	changes []*wire.NewPlan // They lead to the newest plan, without a gap.
	whole   *wire.NewPlan   // The whole plan that was last saved or sent.
	usedAt  unit.Mono
}

// Open finds the newer of the folder's plan and the log's. Start must follow.
// The log takes no plan of a later feature version than its node supports.
func Open(folder *plan.Plan, stored disk.Contents, supported plan.Features) (*Log, error) {
	l := &Log{current: folder, supported: supported, damaged: stored.Damaged}
	if len(stored.Frames) == 0 {
		return l, supported.Check(folder.Features)
	}
	logged, err := replay(stored.Frames)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the stored plan: %w", err)
	case logged.current.Cluster != folder.Cluster:
		return nil, errors.New("the data folder belongs to another cluster")
	case !folder.Rank().After(logged.current.Rank()):
		l, logged.supported = logged, supported
	}
	return l, supported.Check(l.current.Features)
}

func replay(frames []disk.Frame) (*Log, error) {
	l := &Log{inLog: true}
	for _, f := range frames {
		m, err := wire.DecodePlan(f.Data)
		switch {
		case err != nil:
		case m.Change == nil && len(m.Plan.Stewards) > 0:
			l.current = m.Plan
		case m.Change != nil && l.current != nil && m.Change.Before == l.digest:
			l.current, err = l.current.Apply(&m.Change.Change, 0)
		default:
			err = errors.New("it is malformed")
		}
		if err != nil {
			return nil, err
		}
		l.note(m)
	}
	l.whole = nil
	return l, nil
}

// Start readies the log for changes. Unless the plan's memory is shared with other nodes, as in the simulator,
// a large plan is written out now, when no request waits, and then cut down to an outline.
func (l *Log) Start(c Config, shared bool) {
	l.Config = c
	if shared || l.damaged {
		return // A damaged log must stay so until a newer plan comes, since the node may have known one.
	}
	var whole *wire.NewPlan
	if !l.inLog {
		whole = l.measure()
	}
	if whole != nil && l.size > SmallPlan {
		l.Env.Write(ID, disk.Frame{Base: true, Trim: true, Data: whole.Encoded()})
		l.inLog, l.saving = true, []*plan.Plan{nil}
	}
	l.current = l.reduced(l.current)
}

// measure learns the size and digest of a plan that came from the folder, by encoding it.
func (l *Log) measure() *wire.NewPlan {
	m := &wire.NewPlan{Plan: l.current}
	l.digest, l.size = m.Digest(), len(m.Encoded())
	return m
}

// reduced is what the node keeps in memory of a plan that is in the log.
func (l *Log) reduced(p *plan.Plan) *plan.Plan {
	if p.Outline || l.size < OutlineFrom || !l.inLog || p.Nodes[l.Self].StewardMachine || !p.HasStewardMachines() || l.Hosts() {
		return p
	}
	return p.OutlineFor(l.Self)
}

// Current returns the newest plan that is saved.
func (l *Log) Current() *plan.Plan { return l.current }

// Newest returns the newest plan, saved or not.
func (l *Log) Newest() *plan.Plan {
	if n := len(l.saving); n > 0 && l.saving[n-1] != nil {
		return l.saving[n-1]
	}
	return l.current
}

func (l *Log) wants(r plan.Rank) bool { return r.After(l.Newest().Rank()) }

// Hear saves what a peer has sent, if that leads to the newest plan so far, and reports whether it does.
func (l *Log) Hear(m *wire.NewPlan) bool {
	old, next := l.Newest(), m.Plan
	if m.Change == nil {
		if next == nil || len(next.Stewards) == 0 || !l.wants(next.Rank()) || !l.accepts(next.Rank(), cmp.Or(l.supported.Check(next.Features), l.CheckSeal(m), next.Follows(old))) {
			return false
		}
		if next.Version <= old.Version {
			l.Env.Note("a refounding has undone this node's newest topology", "had", old.Version, "version", next.Version)
		}
		l.save(next, m)
		return true
	}
	if m.Change.From != old.Rank() || !l.wants(m.Change.To) {
		return false
	}
	if l.digest == 0 {
		l.measure()
	}
	if m.Change.Before != l.digest {
		return false // The peer sends the whole plan when it finds this node still behind.
	}
	next, err := old.Apply(&m.Change.Change, l.Self)
	if !l.accepts(m.Change.To, cmp.Or(l.supported.Check(m.Change.Head.Features), l.CheckSeal(m), err)) {
		return false
	}
	l.save(next, m)
	return true
}

// accepts does not hold a fault against the next plan of the same rank, or a forgery would bar the true one.
func (l *Log) accepts(r plan.Rank, fault error) bool {
	if fault != nil && r != l.refused {
		l.refused = r
		l.Env.Note("refused a plan", "version", r.Version, "error", fault)
	}
	return fault == nil
}

func (l *Log) save(next *plan.Plan, m *wire.NewPlan) {
	logged := m
	if m.Change != nil && !l.inLog {
		logged = &wire.NewPlan{Plan: next} // The log must not rest on the folder, which can be issued again.
	}
	base := logged.Change == nil
	l.Env.Write(ID, disk.Frame{Base: base, Trim: base, Data: logged.Encoded()})
	if _, unsaved := l.Unsaved(); !unsaved {
		l.since = l.Now()
	}
	l.note(m)
	l.inLog, l.usedAt = true, l.Now()
	l.saving = append(l.saving, l.reduced(next))
}

func (l *Log) note(m *wire.NewPlan) {
	l.digest = m.Digest()
	if m.Change != nil {
		l.changes, l.grown = append(l.changes, m), l.grown+len(m.Encoded())
	} else {
		l.whole, l.changes, l.size, l.grown = m, nil, len(m.Encoded()), 0
	}
}

// Saved takes the news that more frames are synced, and reports whether Current has changed.
func (l *Log) Saved(frames int) bool {
	p := l.saving[frames-1]
	l.saving = slices.Delete(l.saving, 0, frames)
	if p != nil {
		l.current, l.since = p, l.Now()
	}
	return p != nil
}

// Unsaved reports whether a newer plan than the current one waits for the disk, and since when none has been saved.
func (l *Log) Unsaved() (since unit.Mono, unsaved bool) { return l.since, l.Newest() != l.current }

// ChangesFrom returns the changes that lead from a rank to the newest plan, or nil if they are not all at hand.
func (l *Log) ChangesFrom(r plan.Rank) []*wire.NewPlan {
	if i := slices.IndexFunc(l.changes, func(m *wire.NewPlan) bool { return m.Change.From == r }); i >= 0 {
		return l.changes[i:]
	}
	return nil
}

// Cheap reports whether Offer would keep no request waiting.
func (l *Log) Cheap() bool { return l.size <= SmallPlan || l.offers() }

func (l *Log) offers() bool { return l.whole != nil && l.whole.Plan.Rank() == l.current.Rank() }

// Offer returns the message with the whole current plan, or nil while that is being read.
func (l *Log) Offer() *wire.NewPlan {
	if !l.offers() {
		p := l.Whole()
		if p == nil {
			return nil
		}
		l.whole = &wire.NewPlan{Plan: p}
	}
	l.usedAt = l.Now()
	return l.whole
}

// Whole returns the current plan unless that is an outline. It then has the log read, and returns nil.
func (l *Log) Whole() *plan.Plan {
	if !l.current.Outline {
		return l.current
	}
	if !l.reading {
		l.reading = true
		l.Env.Read(ID)
	}
	return nil
}

// Loaded delivers the log, and reports whether Current has changed. It stays whole until the next version.
func (l *Log) Loaded(c disk.Contents) bool {
	l.reading = false
	logged, err := replay(c.Frames)
	if err != nil || logged.current == nil || logged.current.Rank() != l.current.Rank() {
		return false
	}
	l.current = logged.current
	return true
}

// Tidy gives back the memory of what has had time to spread.
func (l *Log) Tidy() {
	if l.Now().Sub(l.usedAt) <= keepFor {
		return
	}
	first, bytes := len(l.changes), 0
	for ; first > 0 && bytes+len(l.changes[first-1].Encoded()) <= SmallPlan; first-- {
		bytes += len(l.changes[first-1].Encoded())
	}
	l.whole, l.ordering.proposed, l.changes = nil, nil, slices.Delete(l.changes, 0, first)
}
