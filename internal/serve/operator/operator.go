// Package operator answers operators' calls about the whole cluster. Whichever node is asked
// puts questions to the nodes that know, off the admission path.
package operator

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/steward"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/host/names"
)

// Node is the running node. Its methods are safe for concurrent use.
type Node interface {
	Self() unit.NodeID

	// Plan is the node's current plan.
	Plan() *plan.Plan

	// Do runs f with the node to itself. Requests wait meanwhile, so f must be quick.
	Do(f func(Core))

	// Call passes a question to ServePeer on another node, and returns that method's result.
	Call(ctx context.Context, to unit.NodeID, question []byte) ([]byte, error)

	// SuggestAddresses has all nodes try these peer addresses for a while, beside the plan's.
	SuggestAddresses(peers map[unit.NodeID]string)
}

// Core is the part of node.Node that operators read and change.
type Core interface {
	Plan() *plan.Plan
	WholePlan() *plan.Plan
	Stalled() bool
	Edge() view.Edge
	Uses(cursor int) view.Uses
	Hosted() []unit.StewardID
	Steward(id unit.StewardID, holders bool) (view.Steward, bool)
	Propose(p *planlog.Proposal) error
	PromiseGeneration(g unit.Generation) bool
	TakeOrder(next *plan.Plan)
	EndFences(shown unit.IncarnationID, names []unit.IncarnationID, old disk.Fate) error
	PermitFenceEnd(steward unit.StewardID, edge unit.NodeID, fences []unit.IncarnationID)
	Forfeit(steward unit.StewardID, edge unit.NodeID, seen unit.Epoch, old disk.Fate) error
	VouchForReplicas() []unit.StewardID
	MayAttestDisk(original disk.Fate) error
	AttestDisk() bool
	GiveUpBackups(backups []unit.NodeID) (givenUp []unit.NodeID)
	GiveUpHalf(shown unit.RunNumber) error
	DeclarePutBack()
	RunEnded() bool
	WatchSaves() func() bool
	Confirm(steward unit.StewardID) (steward.Confirmation, error)
	LinkState(link unit.LinkID) (wire.LinkState, error)
	LinkStates(steward unit.StewardID) []wire.LinkState
	Legacy(steward unit.StewardID, under *plan.Plan) ledger.Inheritance
	Inherit(steward unit.StewardID, i ledger.Inheritance)
	SetLinkDown(link unit.LinkID, down bool) error
}

// ErrNotAdmin refuses an admin call.
var ErrNotAdmin = reason.NeedsAdminToken.New(`this call needs the admin token, as "Authorization: Bearer TOKEN"`)

// Service is StatusService and AdminService.
type Service struct {
	v1.UnimplementedStatusServiceServer
	v1.UnimplementedAdminServiceServer

	// Log gets a line for each change to the cluster that this node makes, with the name of the token
	// that asked for it. It may be replaced before the first call.
	Log *slog.Logger
	// Pause is called before each slice of work that grows with the fleet. It too may be replaced.
	Pause func()
	// Identity must be set before the first call of RenewCertificate.
	Identity Identity

	node       Node
	tokens     Tokens
	awaitNames func(ctx context.Context, addresses ...string)

	leaders    sync.Map                    // It maps a unit.StewardID to the unit.NodeID that last answered as its leader.
	machine    atomic.Pointer[unit.NodeID] // This steward machine last served a call for this edge.
	turns      chan struct{}
	committing sync.Mutex
	rerouting  rerouting
	settled    atomic.Uint64 // It counts the times that this node has confirmed the plan in force to a command.
	attested   attestations
	exports    exports
	cluster    cache[overview]
	losses     cache[losses]
}

// Tokens finds the token that a caller has sent. One that is not valid has no name.
type Tokens = func(token string) plan.Token

// NewService makes the service for a node.
func NewService(node Node, tokens Tokens) *Service {
	turns := turnsOnAnEdge
	if node.Plan().Nodes[node.Self()].StewardMachine {
		turns = turnsOnAMachine
	}
	return &Service{
		Log: slog.New(slog.DiscardHandler), Pause: func() {},
		node: node, tokens: tokens, awaitNames: names.Await, turns: make(chan struct{}, turns), attested: attestations{process: rand.Uint64()},
		rerouting: rerouting{ordered: make(chan struct{}, 1), copied: make(chan struct{}, 1)},
		exports:   exports{known: map[exportID]export{}, saving: make(chan struct{}, 1), news: make(chan struct{}, 1)},
	}
}

type tokenKey struct{}

// WithToken notes the caller's admin token. It travels with a change to the node that makes
// it, because a peer's certificate alone gives no right to change the cluster.
func WithToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

func tokenOf(ctx context.Context) string {
	token, _ := ctx.Value(tokenKey{}).(string)
	return token
}

func (s *Service) logChange(author, change string) {
	s.Log.Info("cluster changed", "by", author, "change", change)
}

func findNode(p *plan.Plan, name string) (unit.NodeID, error) {
	id, ok := placement.NodeNamed(p, name)
	if !ok {
		return 0, reason.UnknownName.Errorf("the cluster has no edge %.128q", name)
	}
	if p.Nodes[id].State == plan.Retired {
		return 0, reason.UnknownName.Errorf("edge %q is retired", name)
	}
	return id, nil
}

// Another node's plan may be ahead of ours, so its ids are looked up with care.
const unknownName = "(new)"

func nodeName(p *plan.Plan, id unit.NodeID) string {
	if int(id) >= len(p.Nodes) {
		return unknownName
	}
	return p.Nodes[id].Name
}

func nodeNames(p *plan.Plan, ids []unit.NodeID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = nodeName(p, id)
	}
	slices.Sort(names)
	return names
}
