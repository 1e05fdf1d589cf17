package server

import (
	"headroom/internal/core/call"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/operator"
)

// Backend is the running node behind the API. Its methods are safe for concurrent use.
type Backend interface {
	operator.Node

	// Submit runs requests on the node, in order, and keeps no reference to them. It calls
	// to.Answer exactly once for each, before it returns or later, never while another call of any Answerer is under way, and with
	// call.Unavailable if the node stops first.
	Submit(requests []call.Request, to Answerer)

	Traffic() Traffic
}

// Answerer receives the answer to the i'th request of a Submit. It must not block, and the
// answer is valid only during the call.
type Answerer = interface {
	Answer(i int, a *call.Answer)
	// Waits comes before the answer to a request that the node keeps, to wait for something other than the disk.
	Waits(i int)
}

// Core is the part of node.Node that operators read and change.
type Core = operator.Core

// Traffic counts a node's exchanges with its peers since it started.
type Traffic = metrics.Traffic
