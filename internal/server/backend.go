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
	// Submit queues requests for the node, in order, and does not block: the server bounds
	// how many are in flight. It calls to.Answer exactly once for each, from one goroutine at
	// a time, with call.Unavailable if the node stops first.
	Submit(requests []call.Request, to Answerer)

	// Inspect runs f on the node's goroutine and waits for it. After an error f has not run
	// and never will.
	Inspect(ctx context.Context, f func(Core)) error

	// Ask passes a question to Server.Reply on another node and returns that method's result.
	Ask(ctx context.Context, to unit.NodeID, question []byte) ([]byte, error)

	// Traffic counts the node's exchanges with its peers since it started.
	Traffic() Traffic
}

// Answerer receives the answer to the i'th request of a Submit. It must not block, and the
// answer is valid only during the call.
type Answerer interface {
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

// Traffic is a node's peer traffic. Messages that it sends to itself are not counted.
type Traffic struct {
	Sent        [wire.Classes]uint64 // messages
	SentBytes   [wire.Classes]uint64
	Connections int // open now
}
