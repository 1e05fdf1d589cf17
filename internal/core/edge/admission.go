package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// admission is the state of deciding requests.
type admission struct {
	memory int64 // The process may use this many bytes. Zero means no limit.

	paths    map[string]*route
	linkIDs  map[string]unit.LinkID // These are the links of its paths.
	shares   map[unit.LinkID]*share
	touched  []*share // They are to be reviewed at the next Flush.
	reviewAt unit.Mono

	expireAt     unit.Mono // No expiry is worked on before this.
	replayedTo   unit.Time // An earlier run may have freed whatever expired by then.
	expiredAt    unit.Mono // The last slice of expiries was worked on then.
	expireAdmits uint64    // There had been this many admits by then.

	restored int // This many live entries are Restored.
	admits   uint64
	rejects  view.Rejects
	admitted unit.Kbps
	moved    unit.Kbps
}

// openAdmission readies admission for an image that was replayed or inherited.
func (e *Edge) openAdmission() {
	e.replayedTo = e.watermark
	for _, r := range e.routes.byNumber { // Replay numbered them afresh.
		e.log.Append(appendRoute(e.log.Spare(), r))
	}
	e.bindShares()
	e.bindRoutes()
	e.recount()
}

// work does admission's share of a Flush, and returns when there is more.
func (e *Edge) work(now unit.Mono) unit.Mono {
	if e.clock.Trusted() {
		e.dateTombstones()
	}
	return e.expire(now)
}

func (e *Edge) dateTombstones() {
	for _, k := range e.undated {
		if _, state := e.book.Find(k); state == book.Dead {
			e.book.End(k, e.deadUntil())
			e.log.Append(book.AppendEnd(e.log.Spare(), k, e.deadUntil()))
		}
	}
	e.undated = nil
}

func (e *Edge) answer(t call.Ticket, a call.Answer) { e.env.Answer(t, &a) }

func (e *Edge) hearLinkStates([]wire.LinkState)      {}
func (e *Edge) knowsLimit(unit.LinkID) bool          { return true }
func (e *Edge) linkStates(*account) []wire.LinkState { return nil }
func (e *Edge) describeAdmission(*view.Edge)         {}
func (e *Edge) dismissWaiting()                      {}
func (e *Edge) refusals(*account) []view.Refusal     { return nil }
