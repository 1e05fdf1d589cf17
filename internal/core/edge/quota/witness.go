package quota

import (
	"time"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// An edge remembers the last promise that each steward has made it, so that a steward whose disks have gone back is found out.
// Nothing waits for that memory. It goes into the boot mark at once, like the quota, and into the log with the next frame.
// So it is as durable as anything that was admitted on the strength of the promise. An idle edge writes a frame for it, since
// it may be the only one in reach that can speak for another. See journal/forgetful-stewards.md.

// witnessFrameEvery is the least time between the frames that only witnesses call for.
const witnessFrameEvery = time.Second

func witnessKey(id unit.StewardID) disk.LogID { return disk.LogID{Kind: disk.Witness, N: uint32(id)} }

// witnessed is the last promise that an account's steward has made. Every message to it says so.
func (q *Accounts) witnessed(a *account) wire.Witness { return q.state.Witnessed.Of(a.Group) }

func (q *Accounts) bearWitness(w record.Witness) {
	if news := q.state.Witnessed.Take(w); news {
		q.unlogged.Take(w)
		q.env.Remember(witnessKey(w.Group.Steward), codec.Marshal(new(w)))
	}
}

// WitnessFrameAt is when the new witnesses need a frame, even if nothing else does.
func (q *Accounts) WitnessFrameAt() unit.Mono {
	if len(q.unlogged) == 0 {
		return unit.Never
	}
	return q.logAt
}

// TakeWitnesses returns the new ones, for a frame that is about to be written.
func (q *Accounts) TakeWitnesses() record.Witnesses {
	taken := q.unlogged
	if len(taken) > 0 {
		q.unlogged, q.logAt = nil, q.clock.Mono().Add(witnessFrameEvery)
	}
	return taken
}

// RecallWitnesses returns those that the boot mark has.
func RecallWitnesses(b disk.Boot, p *plan.Plan) (all record.Witnesses) {
	for id := range p.Stewards {
		all.Take(trail.Recall[record.Witness](b, witnessKey(unit.StewardID(id))))
	}
	return all
}
