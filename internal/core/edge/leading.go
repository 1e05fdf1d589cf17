package edge

import (
	"headroom/internal/core/call"
	"headroom/internal/core/edge/durable"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file joins a run to its standby.

// handedOver sends a request that was waiting for quota to the next leader, where it can go on waiting.
var handedOver = call.Answer{Outcome: call.NotLeader, Cause: "this machine is handing its edge over to the other"}

var stuck = call.Answer{Outcome: call.Unavailable, Cause: "the edge hears neither its standby nor its home; the request may yet take effect, so repeat it"}

// reviewPair lets the run wait for the standby or go on alone, and returns when to call it again.
func (e *Edge) reviewPair(now unit.Mono) unit.Mono {
	wake := e.pair.Review(now)
	if paired := e.pair.Paired(); paired != e.shownPaired {
		e.shownPaired = paired
		e.quota.ReportCondition()
	}
	if e.passOn(); e.pair.Stuck() {
		e.desk.DismissWaiting()
		e.log.Abandon(&stuck)
	}
	return wake
}

func (e *Edge) flushAccounts(now unit.Mono) unit.Mono {
	if e.pair.Muted() {
		e.quota.Mark()
		return unit.Never
	}
	return e.quota.Flush(now)
}

// mustBranch reports whether the run's events need a stream of their own even after its check-in, and have none yet.
// A start on the other machine may have made volumes of a frame that this one never had.
func (e *Edge) mustBranch() bool {
	_, paired := e.plan.Partner(e.machine)
	return paired && e.records.History.EndOf(e.records.Branch) == 0
}

// hearPair takes what the standby or home says of the pair. Either may make frames count as synced.
func (e *Edge) hearPair(from unit.NodeID, m wire.Message) {
	e.pair.Receive(from, m)
	e.passOn()
}

func (e *Edge) passOn() {
	before := e.frames.End()
	if e.frames.PassOn(); e.frames.End() != before {
		e.quota.Saved()
	}
}

// mirror is nil for an edge that has never had a standby.
func (e *Edge) mirror() durable.Mirror {
	if !e.plan.HadStandby(e.self) {
		return nil
	}
	return e.pair
}
