package record

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// State is what an edge's log says beside its reservations and events. A run's first is its start record.
type State struct {
	Lineage   lineage.Lineage `pb:"1"`
	Closed    bool            `pb:"2"` // The run has ended, and the log has all that it did.
	TakenAt   unit.Time       `pb:"3"` // The log that the run began with reached this time.
	Plan      plan.Rank       `pb:"4"` // The newest that the log was written under. The log can outlast the disk that held that plan.
	Breaks    Breaks          `pb:"5"`
	Backups   backup.List     `pb:"6"`
	Stewards  []Dealings      `pb:"7"` // They are sorted by steward.
	Witnessed Witnesses       `pb:"8"`
	Trusted   bool            `pb:"9"` // The plan trusted the disk while the run wrote. Trust that comes later says nothing of the time before.

	BeganAt unit.Time `pb:"10" since:"6"` // The run made no revision before then.

	Leaps     clock.Leaps      `pb:"15" since:"7"`
	Sightings []clock.Sighting `pb:"25" since:"8"` // They measure the gap after the log's end.
	Lead      time.Duration    `pb:"47" since:"9"` // See clock.Account.

	Weighed disk.Finding `pb:"17" since:"7"` // The run's start knew of this, so it says nothing against what the run wrote.

	// Holders has the machine that wrote the log, and any other that home may let continue it. A machine
	// that finds anything but itself here may not go on alone, and cannot take the log's battery clock for its own.
	Holders wire.Halves `pb:"210" since:"8"`
}

// Breaks is what is left of an edge's breaks.
type Breaks struct {
	Gaps      lineage.Gaps `pb:"1"`
	InDoubt   bool         `pb:"2"` // What a tail admitted may still be in use.
	PutBackAt unit.Time    `pb:"3"` // The last gap that an operator declared ends then. The stewards' disks may have gone back too.
	Attested  unit.Time    `pb:"4"` // An operator has ended every fence of the gaps that end by then.

	Listed []unit.LinkID `pb:"5"` // A listing has shown reservations as unconfirmed for want of these links and limits.

	Apart bool `pb:"6" since:"8"` // The log marks every reservation that this incarnation has confirmed, and only those need quota.
}

// Dealings is what must be remembered of one steward, through all of its generations.
type Dealings struct {
	Steward unit.StewardID `pb:"1"`
	Leader  *unit.NodeID   `pb:"2"` // It is only a hint, and nil if a new account would look there anyway.
	// Settled is the last incarnation whose use was seen to fit its quota there, with no fence standing. The first needs no such proof.
	Settled unit.IncarnationID `pb:"3"`
	Ending  FenceOrder         `pb:"4"`
	Forfeit Forfeit            `pb:"5"` // This is the last that the edge has acted on.
	Cleared unit.Mark          `pb:"6"` // Any forfeit of a run before this point has been acted on.
	// EndedAt is the time of a forfeit that home has told of, until the edge has checked in with this steward too.
	EndedAt unit.Time `pb:"7" since:"7"`
	// Unmet is the first generation whose forfeits the edge may have missed. It is zero if that is not known.
	Unmet unit.Generation `pb:"8" since:"7"`
}

// FenceOrder is an operator's word to end some fences, which a steward has yet to carry out.
type FenceOrder struct {
	Generation unit.Generation      `pb:"1"`
	Fences     []unit.IncarnationID `pb:"2"`
}

// Forfeit tells one occasion on which an operator freed a dead edge's quota from others.
type Forfeit struct {
	Made       bool            `pb:"1"`
	Generation unit.Generation `pb:"2"`
	Epoch      unit.Epoch      `pb:"3"`
}

// With returns the dealings with a steward. The pointer is valid until the next call.
func (s *State) With(id unit.StewardID) *Dealings {
	i, found := slices.BinarySearchFunc(s.Stewards, id, func(d Dealings, id unit.StewardID) int { return cmp.Compare(d.Steward, id) })
	if !found {
		s.Stewards = slices.Insert(s.Stewards, i, Dealings{Steward: id})
	}
	return &s.Stewards[i]
}

// Refutation says that no run may continue the log. It has a frame of its own, with no position, so it lifts no log's rank.
type Refutation struct {
	Why     string `pb:"1"` // It is empty if the log is not refuted.
	PutBack bool   `pb:"2"`
	Late    bool   `pb:"3"` // The last run began without what is missing, so that may be as old as State.TakenAt.
}

// ForcesBreak reports whether the next run may not continue a closed copy either.
func (r Refutation) ForcesBreak() bool { return r.PutBack || r.Late }

// Witness is the last promise that one generation of a steward has made the edge.
type Witness struct {
	Group wire.Group   `pb:"1"`
	Last  wire.Witness `pb:"2"`
}

// Witnesses has one for each steward, of the latest generation that has promised anything.
type Witnesses []Witness

// Take keeps a witness if it is later than the one that is known, and reports whether it is.
func (list *Witnesses) Take(w Witness) bool {
	i := slices.IndexFunc(*list, func(old Witness) bool { return old.Group.Steward == w.Group.Steward })
	switch {
	case w.Last.Promise == 0:
		return false
	case i < 0:
		*list = append(*list, w)
	case w.follows((*list)[i]):
		(*list)[i] = w
	default:
		return false
	}
	return true
}

func (w Witness) follows(old Witness) bool {
	return cmp.Or(cmp.Compare(w.Group.Generation, old.Group.Generation), cmp.Compare(w.Last.Promise, old.Last.Promise)) > 0
}

// Of returns the zero Witness if the steward is not known to have promised anything.
func (list *Witnesses) Of(g wire.Group) wire.Witness {
	if i := slices.IndexFunc(*list, func(w Witness) bool { return w.Group == g }); i >= 0 {
		return (*list)[i].Last
	}
	return wire.Witness{}
}

// Events says where the events stand. They are numbered from 1 by their places in the log, which a break uses again.
type Events struct {
	Next    uint64   `pb:"1"`
	Streams []Stream `pb:"2"`           // Oldest first.
	Datings []Dating `pb:"3" since:"9"` // Oldest first. The times of the events before them are sure.
}

// Dating says how sure the times of the events are, from one on and until the next Dating.
type Dating struct {
	First  uint64        `pb:"1" since:"9"`
	Unsure bool          `pb:"2" since:"9"`
	Later  time.Duration `pb:"3" since:"9"` // They probably happened so much later than the log says.
}

// Stream is the events of one incarnation.
type Stream struct {
	ID       uint64 `pb:"1"` // It is random and not zero. Cursors name it.
	First    uint64 `pb:"2"` // This is the number of its first event,
	Sequence uint64 `pb:"3"` // which callers know by this.
}
