package migrate

import (
	"cmp"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/edge/record"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/replica"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// state is what is still of use in all that an edge's log said of its own history.
type state struct {
	Format      int
	Lineage     []mark // The last is the run that was writing.
	Stage       uint8
	Sealed      bool // That run could admit nothing more.
	Unconfirmed bool // Some steward had yet to check it in.
	OnTrust     bool // It believed its log only because the disk was trusted.
	Declared    bool // An operator had declared the disk put back, and no new incarnation had begun.
	Vouched     unit.RunID
	Born        unit.Time

	Lost       bool // An earlier incarnation may have admitted what the log lacks.
	RanOut     bool // All of that has expired.
	LostAt     unit.Time
	Basis      mark // The restored reservations reflect this point.
	RestoredTo unit.Time
	Extents    []extent
	DoubtFrom  unit.IncarnationID // The log lacks nothing of the incarnations before this one.
	Read       []unit.NodeID      // These backups had nothing more to restore.

	Plan      rank
	Leaders   []lastLeader
	Ending    *struct{ Only []unit.IncarnationID } // An order to end fences. None are named if it is for all.
	Forfeits  []obeyedForfeit
	Witnessed []witness

	Newcomer      bool
	Unmet, Missed []group
}

// The stages that matter here.
const (
	restoring = 1
	closed    = 7
)

type extent struct {
	_           struct{} `cbor:",toarray"`
	Incarnation unit.IncarnationID
	Reaches     unit.Time
	Heard       mark
}

type lastLeader struct {
	_     struct{} `cbor:",toarray"`
	Group group
	Node  unit.NodeID
}

type obeyedForfeit struct {
	_     struct{} `cbor:",toarray"`
	Group group
	Epoch unit.Epoch
}

// earlierGeneration is the epoch of a forfeit that was made before its steward was refounded.
const earlierGeneration = ^unit.Epoch(0)

type witness struct {
	_     struct{} `cbor:",toarray"`
	Group group    `pb:"1"`
	Last  promise  `pb:"2"`
	Bar   bar      `pb:"-"`
}

type promise struct {
	_       struct{} `cbor:",toarray"`
	Promise uint64   `pb:"1"`
	Entry   entryID  `pb:"2"`
}

type bar struct {
	_    struct{}  `cbor:",toarray"`
	Term unit.Term `pb:"1"`
	For  uint64    `pb:"2"`
}

// UnmarshalCBOR also reads a witness from before there were bars.
func (w *witness) UnmarshalCBOR(data []byte) error {
	type barred witness
	type unbarred struct {
		_     struct{} `cbor:",toarray"`
		Group group
		Last  promise
		Bar   bar `cbor:"-"`
	}
	if cbor.Unmarshal(data, (*unbarred)(w)) == nil {
		return nil
	}
	return cbor.Unmarshal(data, (*barred)(w))
}

func (s *state) bearWitness(w witness) {
	i := slices.IndexFunc(s.Witnessed, func(known witness) bool { return known.Group.Steward == w.Group.Steward })
	if i < 0 {
		s.Witnessed = append(s.Witnessed, w)
		return
	}
	known := &s.Witnessed[i]
	if w.Group.Generation > known.Group.Generation {
		*known = w
	}
	if w.Group == known.Group && w.Last.Promise > known.Last.Promise {
		known.Last = w.Last
	}
	if w.Group == known.Group && w.Bar.Term > known.Bar.Term {
		known.Bar = w.Bar
	}
}

func (s *state) head() *mark { return &s.Lineage[len(s.Lineage)-1] }

func (s *state) holds(m mark) bool {
	return slices.ContainsFunc(s.Lineage, func(run mark) bool { return run.Run == m.Run && run.Pos >= m.Pos })
}

// restoring reports whether the last start had no proof, and ended before it had begun a new incarnation.
func (s *state) restoring() bool {
	if s.Format == 1 {
		return s.Lost && s.Vouched == 0
	}
	return s.Stage == restoring || s.Declared
}

func (s *state) inDoubt() bool { return s.Lost && !s.RanOut }

// restoredTo is a time up to which the log has all that the earlier incarnations did.
func (s *state) restoredTo() unit.Time {
	var reached []unit.Time
	for _, x := range s.Extents {
		if x.Incarnation.Began() >= s.DoubtFrom.Began() {
			reached = append(reached, x.Reaches)
		}
	}
	if len(reached) == 0 {
		return s.RestoredTo
	}
	return slices.Min(reached)
}

// convert returns the state of a log that ends at a mark. An edge that was in doubt has finished a break.
func (s *state) convert(end mark, p *plan.Plan, self unit.NodeID) record.State {
	out := record.State{Plan: recast[plan.Rank](s.Plan)}
	if int(self) < len(p.Nodes) { // A backup may have a copy from an edge that only a later plan has.
		out.Trusted = p.Nodes[self].TrustDisk == plan.TrustAlways
	}
	for _, run := range s.Lineage {
		if run.Incarnation == end.Incarnation && run.Run != end.Run {
			out.Lineage = append(out.Lineage, recast[unit.Mark](run))
		}
	}
	out.Lineage = append(out.Lineage, recast[unit.Mark](end))
	for _, w := range s.Witnessed {
		out.Witnessed.Take(recast[record.Witness](w))
	}
	switch {
	case s.restoring():
		out.TakenAt = s.restoredTo()
	case s.inDoubt():
		gap := lineage.Gap{Taken: s.Basis.Incarnation, From: s.restoredTo(), To: cmp.Or(end.Incarnation.Began(), s.LostAt, s.Born)}
		out.Breaks = record.Breaks{InDoubt: true, Gaps: lineage.Gaps{gap}}
	}
	for _, id := range stewardsOf(p, self) {
		s.deal(out.With(id), p.Stewards[id].Generation)
	}
	return out
}

func stewardsOf(p *plan.Plan, edge unit.NodeID) (stewards []unit.StewardID) {
	for i := range p.Links {
		if l := &p.Links[i]; slices.Contains(l.Holders(), edge) {
			stewards = append(stewards, l.Steward)
		}
	}
	slices.Sort(stewards)
	return slices.Compact(stewards)
}

func (s *state) deal(d *record.Dealings, generation unit.Generation) {
	if !s.inDoubt() && s.Ending == nil { // An order ended the doubt at once, where today the end of the fences does.
		d.Settled = s.head().Incarnation
	}
	if s.Ending != nil {
		d.Ending = record.FenceOrder{Generation: generation, Fences: s.endingFences()}
	}
	for _, l := range s.Leaders {
		if l.Group.Steward == d.Steward {
			d.Leader = new(l.Node)
		}
	}
	for _, f := range s.Forfeits {
		switch {
		case f.Group.Steward != d.Steward:
		case f.Epoch == earlierGeneration:
			d.Cleared = recast[unit.Mark](*s.head()).Plus(1)
		default:
			d.Forfeit = record.Forfeit{Made: true, Generation: f.Group.Generation, Epoch: f.Epoch}
		}
	}
}

func (s *state) endingFences() []unit.IncarnationID {
	if len(s.Ending.Only) > 0 {
		return s.Ending.Only
	}
	all := []unit.IncarnationID{wire.BeforeRefounding}
	for _, run := range s.Lineage {
		if run.Incarnation != s.head().Incarnation && !slices.Contains(all, run.Incarnation) {
			all = append(all, run.Incarnation)
		}
	}
	return all
}

// hosting returns what the replicas kept in the edge's log, and now keep in one of their own.
func (s *state) hosting(n *plan.Node) *replica.Hosting {
	h := &replica.Hosting{Born: s.Born, Served: !s.Newcomer, Returns: n.Returns}
	of := func(g group) *replica.Acquaintance {
		known := recast[wire.Group](g)
		i := slices.IndexFunc(h.Stewards, func(a replica.Acquaintance) bool { return a.Group == known })
		if i < 0 {
			i, h.Stewards = len(h.Stewards), append(h.Stewards, replica.Acquaintance{Group: known})
		}
		return &h.Stewards[i]
	}
	for _, w := range s.Witnessed {
		if w.Bar.Term != 0 {
			of(w.Group).Bar = recast[wire.Bar](w.Bar)
		}
	}
	for _, g := range s.Missed {
		of(g).Missed = n.State != plan.Draining // One that is draining misses all again when it returns.
	}
	return h
}
