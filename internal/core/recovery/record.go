package recovery

import (
	"cmp"
	"fmt"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// Format versions an edge's log.
const Format = 4

// Record is what an edge's log says of its own history.
type Record struct {
	Format  int
	Lineage lineage.Lineage
	Stage   Stage

	// Sealed means that the log's author can admit nothing more without first checking in at a
	// later position. The stewards' compare-and-swap then shows whether the log is complete.
	Sealed bool `cbor:",omitempty"`

	// Unconfirmed means that the run began with a proof, and that some steward has yet to confirm that
	// no other run followed its log.
	Unconfirmed bool `cbor:",omitempty"`

	// OnTrust means that an unconfirmed proof rests on a plan that trusted the disk, which may not have been the newest.
	OnTrust bool `cbor:",omitempty"`

	// Backing says which backups have synced this run. It is kept up only until every steward has checked the run in.
	Backing Backing `cbor:",omitempty"`

	Born      unit.Time  // This disk's history began then. It is zero until the clock is trusted.
	Vouched   unit.RunID // This is the last run that a backup vouched for. Later ones admitted nothing.
	VouchedAt unit.Time  // An incarnation with a later date has superseded that run.

	// Tried lists the runs that this disk has begun since then, so they have answered nothing as far as it holds them.
	Tried []unit.RunID `cbor:",omitempty"`

	Lost       bool      // An earlier incarnation may have admitted what this log lacks.
	Settled    bool      `cbor:",omitempty"` // An operator has ended fences in this incarnation. Format 3 wrote it in place of Word.
	LostAt     unit.Time `cbor:",omitempty"` // This incarnation began then. It is zero until the clock is trusted.
	DoubtUntil unit.Time // All that the log may lack has expired by then.
	RanOut     bool      `cbor:",omitempty"` // That time has passed for a run that every steward had checked in.
	NoCopies   bool      `cbor:",omitempty"` // The first builds of format 4 wrote it in place of Word, for a doubt that had outlasted the tombstones of format 3.
	ForgotEnds bool      `cbor:",omitempty"` // Ids have ended in this doubt, or one that led to it, for which there was no room.
	Bounded    bool      `cbor:",omitempty"` // DoubtUntil allows for every steward and plan that the earlier incarnations can have had.
	Basis      unit.Mark // The restored reservations reflect this point of an earlier incarnation.
	RestoredTo unit.Time `cbor:",omitempty"` // Format 3 wrote it in place of Extents.

	Blinded    bool      `cbor:",omitempty"` // The log may lack releases, and BlindUntil has yet to allow for them.
	BlindUntil unit.Time `cbor:",omitempty"` // Their ids are dead until then at the latest.

	Extents []Extent     `cbor:",omitempty"` // They are kept for as long as the doubt lasts.
	Forked  bool         `cbor:",omitempty"` // The first builds of format 4 wrote it in place of Belied, and of extents that stop at Unrivalled.
	Word    lineage.Word `cbor:",omitzero"`

	// DoubtFrom is an incarnation whose own doubt had ended, or zero. An old copy may still bring extents of those before it.
	DoubtFrom unit.IncarnationID `cbor:",omitempty"`

	// Belied is an incarnation in or before which a proof may have been confirmed wrongly, or zero. Their extents prove no end.
	Belied unit.IncarnationID `cbor:",omitempty"`

	// Unrivalled is a time before which no rival run can have begun, or zero. It counts only while the record is Unconfirmed.
	Unrivalled unit.Time `cbor:",omitempty"`

	// Parted is the point from which such a rival would have begun, or zero. If a doubt follows, it stays until that is vouched for.
	Parted unit.Mark `cbor:",omitzero"`

	// Declared means that an operator has declared the disk put back, and that no new incarnation has been vouched for since.
	Declared bool `cbor:",omitempty"`

	// DeclaredUnder is when the Arbiter of that time was founded. It is zero once another has been, which brings back the plan that was lost.
	DeclaredUnder unit.Time `cbor:",omitempty"`

	// DeclaredAt is the LostAt of that declaration's doubt, which a later doubt does not move.
	DeclaredAt unit.Time `cbor:",omitempty"`

	Read []unit.NodeID `cbor:",omitempty"` // These backups have nothing more for this incarnation's doubt.
}

// mayPart notes that rival runs may begin from the log as it is, which reaches a time. The caller goes on to set Unconfirmed.
func (r *Record) mayPart(reaches unit.Time) {
	if !r.Unconfirmed || reaches < r.Unrivalled {
		r.Unrivalled = reaches
	}
	r.Parted = r.CommonUpTo(r.Lineage.Head())
}

// CommonUpTo returns how much of a log that ends at a mark every rival run shares. An id that the log has dead
// is known to have ended only by then: a rival may have outwaited its minute, at any later position.
func (r *Record) CommonUpTo(end unit.Mark) unit.Mark { return cmp.Or(r.Parted, end) }

// lacksEnds reports whether ids that ended in a doubt without a trace could still pass for lost ones.
// Once that doubt is over, the extent of its incarnation shows that they have ended.
func (r *Record) lacksEnds() bool { return r.ForgotEnds && r.Lost && !r.RanOut }

// Backing is how many of an edge's backups have synced a record of a run.
type Backing uint8

// The degrees of backing. The values are stored in logs.
const (
	NoBackup    Backing = iota
	OneBackup           // One has, or the edge has no backups.
	EveryBackup         // All have, and each remembered the edge from before.
)

// Confirmed is Machine.Confirmed for the run that wrote the record.
func (r *Record) Confirmed() bool { return !r.Unconfirmed || r.Backing == EveryBackup }

// Check refuses a record that this release cannot read.
func (r *Record) Check() error {
	if r.Format < 1 || r.Format > Format || len(r.Lineage) == 0 || r.Stage > Closed || r.Format > 1 && r.Stage == 0 {
		return fmt.Errorf("it has format %d; this release reads formats 1 to %d", r.Format, Format)
	}
	return nil
}

// migrated brings a record up to date. The releases of format 1 wrote no close record and
// believed any disk that was not a copy, so such a log counts as sealed this once.
func (r Record) migrated(copied bool) Record {
	first := r.Format == 1
	if r.Settled && !r.Lost {
		r.Word = r.Word.Join(lineage.Word{Before: r.Lineage.Head().Incarnation})
	}
	if r.NoCopies {
		r.shutEarlier()
	}
	if r.RestoredTo != 0 && r.Lost {
		r.extend(Extent{Incarnation: r.Basis.Incarnation, Reaches: r.RestoredTo})
	}
	if r.Forked {
		r.migrateFork()
	}
	r.Format, r.Settled, r.NoCopies, r.RestoredTo = Format, false, false, 0
	if !first {
		return r
	}
	r.Stage, r.Sealed = Closed, !copied
	if r.Lost {
		r.LostAt = r.Born
	}
	if r.Lost && r.Vouched == 0 {
		r.Stage, r.Sealed = Restoring, false
	}
	return r
}
