package server

import (
	"context"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// Backend is the running node behind the API. Its methods are safe for concurrent use.
type Backend interface {
	Self() unit.NodeID

	// Plan is the node's current plan.
	Plan() *plan.Plan

	// Submit runs requests on the node, in order, and keeps no reference to them. It calls
	// to.Answer exactly once for each, before it returns or later, never concurrently, and with
	// call.Unavailable if the node stops first.
	Submit(requests []call.Request, to Answerer)

	// Do runs f with the node to itself. Requests wait meanwhile, so f must be quick.
	Do(f func(Core))

	// Call passes a question to Server.ServePeer on a node, which may be this one, and returns
	// that method's result.
	Call(ctx context.Context, to unit.NodeID, question []byte) ([]byte, error)

	Traffic() Traffic
}

// Answerer receives the answer to the i'th request of a Submit. It must not block, and the
// answer is valid only during the call.
type Answerer = interface {
	Answer(i int, a *call.Answer)
}

// Core is the part of node.Node that operators read and change.
type Core interface {
	Plan() *plan.Plan
	Edge() view.Edge
	Hosted() []unit.StewardID
	Steward(id unit.StewardID, holders bool) (view.Steward, bool)
	ProposePlan(next *plan.Plan) error
	EndFences() error
}

// Traffic counts a node's exchanges with its peers since it started.
type Traffic struct {
	Sent        [wire.Classes]uint64 // messages
	SentBytes   [wire.Classes]uint64
	Dropped     [wire.Classes]uint64 // messages
	Connections int                  // open now
}
