package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api/reason"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

type topic uint8

// The topics that obey takes change something, and need the token of an admin or an operator.
const (
	topicLeader    topic = iota + 1 // Do you lead Steward, and which plan have you?
	topicBooks                      // The same, with the ledger if you do.
	topicLink                       // The same, with only Link and its holders.
	topicEdge                       // How is your edge?
	topicUse                        // What has your edge booked, from Cursor on?
	topicPlan                       // Send your plan, once it has at least Rank.
	topicSure                       // Show by a commit that you lead Steward, and then answer as to topicLeader.
	topicSureBooks                  // The same, with the ledger.
	topicLinkBasis                  // What was last declared of the links in Basis?
	topicDiskBasis                  // Which process are you, and what have you been told of your disk?
	topicSaved                      // Answer once your disk has all that you have done.
	topicPropose                    // Commit Plan.
	topicFound                      // Found what Plan refounds on you, with States.
	topicEndFences                  // End your edge's fences.
	topicForfeit                    // Free what Steward holds for the edge in Basis.
	topicIntact                     // Your disk has lost nothing.
	topicPutBack                    // Your disk was put back.
	topicLinkState                  // The links in Basis are Down, or are up.
	topicNode                       // How are you, and what do you know of Stewards?
	topicRelayed                    // Serve this call.
	topicGiveUp                     // Start without the copies on Backups.
	topicPermit                     // Believe Edge when it ends Fences with Stewards.

	topicReplicasIntact // As topicIntact, but not for your edge.
	topicDeclared       // Links have been declared down or up, so make their outages agree.
	topicHolders        // As topicBooks, with the holders of every link.
	topicCertificate    // Take the certificate in Sealed, if there is one, and show the one in use.
)

// question is what one node asks another on an operator's behalf.
type question struct {
	Topic   topic          `pb:"1"`
	Steward unit.StewardID `pb:"2"`
	Link    unit.LinkID    `pb:"3"`
	Plan    *plan.Plan     `pb:"4"`
	Token   string         `pb:"5"`

	Stewards []unit.StewardID     `pb:"6"`
	Relayed  *relayed             `pb:"7"`
	Rank     plan.Rank            `pb:"8"` // With topicLeader: promise its generation of the Arbiter to this order.
	Start    string               `pb:"9"`
	Fences   []unit.IncarnationID `pb:"10"`
	NoWait   bool                 `pb:"12"`
	DiskLost bool                 `pb:"13"`
	Basis    basis                `pb:"14"`
	States   []wire.LinkState     `pb:"15"`
	Forfeits []lineage.LastRun    `pb:"16"`
	Runs     []lineage.LastRun    `pb:"17"`
	Bequests bool                 `pb:"18"` // The reply is to have Forfeits, Runs, Keys, and the Debts that Plan or else the node's own overlooks.
	Down     bool                 `pb:"20"`
	Cursor   int                  `pb:"21"`
	Backups  []unit.NodeID        `pb:"22"` // These are given up.
	Edge     unit.NodeID          `pb:"23"`
	Author   string               `pb:"24"` // In place of Token: the sender has checked the token with this name.

	Debts            ledger.Debts     `pb:"30" since:"6"`
	AbandonedExports []string         `pb:"31" since:"6"`
	Secret           proof.Secret     `pb:"40" since:"7"`
	Keys             []ledger.EdgeKey `pb:"60" since:"7"`
	Exports          []exportID       `pb:"45" since:"7"` // With topicEdge: the sender knows of these.

	Links []string  `pb:"80" since:"8"`
	Fate  disk.Fate `pb:"90" since:"8"`

	Sealed []byte `pb:"130" since:"8"`
}

type reply struct {
	Code    codes.Code `pb:"1"` // With Message, the answer is this error.
	Message string     `pb:"2"`

	Rank      plan.Rank         `pb:"3"`
	Ordered   plan.Rank         `pb:"4"` // The node's replica of the Arbiter has committed this plan.
	Features  plan.Features     `pb:"5"` // The highest feature version that the node supports.
	Release   string            `pb:"6"`
	Leading   bool              `pb:"7"`
	Sightings []sighting        `pb:"8"`
	Answer    []byte            `pb:"9"`  // To a relayed call.
	Replica   *replica          `pb:"10"` // Set by a member that does not lead.
	Books     *view.Steward     `pb:"11"`
	Edge      *view.Edge        `pb:"12"`
	Uses      view.Uses         `pb:"13"`
	Plan      *plan.Plan        `pb:"14"`
	Basis     basis             `pb:"15"`
	Forfeits  []lineage.LastRun `pb:"16"` // The node's replica knows of these, or did when it was discarded.
	Runs      []lineage.LastRun `pb:"17"` // These are the last that it knew of each edge.

	Debts       ledger.Debts `pb:"30" since:"6"`
	Exports     []exportID   `pb:"31" since:"6"` // The node knows of these,
	ExportsDone []exportID   `pb:"32" since:"6"` // and these have all its events, with no reservation still to end.

	Keys []ledger.EdgeKey `pb:"60" since:"7"` // Only a steward machine is told these.

	Down []string `pb:"80" since:"8"` // Of the links that were asked about.

	Reason string `pb:"95" since:"8"` // That of the error.

	Certificate []byte `pb:"130" since:"8"`
}

// sighting is what a node knows of one steward.
type sighting struct {
	Steward unit.StewardID `pb:"1"`
	Leading bool           `pb:"2"`
	Hints   []unit.NodeID  `pb:"3"` // These nodes may lead, or know who does.
	Replica *replica       `pb:"4"` // Set by a member.
}

// replica is what a member that does not lead says of itself.
type replica struct {
	Generation unit.Generation  `pb:"1"`
	Roster     uint64           `pb:"2"`
	Voters     []unit.NodeID    `pb:"3"`
	Waiting    bool             `pb:"4"` // It has rebooted, and takes no part until it has heard from more members.
	Needs      uint64           `pb:"5"`
	Holds      uint64           `pb:"6"` // As in view.Steward.
	States     []wire.LinkState `pb:"7"`
}

// after reports whether r knows the members as of a later time than other does.
func (r *replica) after(other *replica) bool { return r.Roster > other.Roster }

// ask returns gRPC status errors.
func (s *Service) ask(ctx context.Context, to unit.NodeID, q question) (reply, error) {
	if to == s.node.Self() {
		return s.answer(ctx, q)
	}
	var r reply
	q, err := s.withholdToken(to, q)
	if err != nil {
		return r, err
	}
	b, err := s.node.Call(ctx, to, codec.Marshal(&q))
	if err == nil {
		s.Pause()
		err = q.readReply(b, &r)
	}
	if err != nil {
		return r, unanswered{nodeName(s.node.Plan(), to), err}
	}
	heedReply(s.node.Plan(), to, &r)
	if r.Code == codes.OK && !r.answers(q) {
		return r, reason.Internal.Errorf("edge %q sent an incomplete reply", nodeName(s.node.Plan(), to))
	}
	return r, reason.Read(r.Code, r.Reason, r.Message).New(r.Message)
}

// readReply passes over what a later release has added, except in a plan, from which a command makes the next.
func (q question) readReply(encoded []byte, r *reply) error {
	if q.Topic == topicPlan {
		return codec.Unmarshal(encoded, r)
	}
	return codec.Skim(encoded, r)
}

// SentTypes lists what this service sends to other nodes and to commands.
func SentTypes() []any {
	return []any{new(question), new(reply), new(basis), new(outageBasis), new(view.Uses)}
}

// unanswered is the failure of a question to reach a node, or of its reply to come back.
type unanswered struct {
	node  string
	cause error
}

func (u unanswered) Error() string {
	return fmt.Sprintf("edge %q does not answer: %v", u.node, u.cause)
}
func (u unanswered) Unwrap() error              { return u.cause }
func (u unanswered) GRPCStatus() *status.Status { return reason.Unavailable.Status(u.Error()) }

// askWithin gives a node some time to answer, and gives it that again if it was spent waiting for a name server.
func (s *Service) askWithin(ctx context.Context, patience time.Duration, to unit.NodeID, q question) (reply, error) {
	attempt := func() (reply, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return s.ask(ctx, to, q)
	}
	r, err := attempt()
	if nodes := s.node.Plan().Nodes; errors.Is(err, context.DeadlineExceeded) && int(to) < len(nodes) {
		began := time.Now()
		if s.awaitNames(ctx, nodes[to].PeerAddr); time.Since(began) > waveDelay {
			return attempt()
		}
	}
	return r, err
}

// answers reports whether r has the part that q asks for.
func (r *reply) answers(q question) bool {
	switch q.Topic {
	case topicBooks, topicLink, topicHolders:
		return !r.Leading || r.Books != nil
	case topicSureBooks:
		return r.Books != nil
	case topicEdge, topicNode:
		return r.Edge != nil
	case topicPlan:
		return r.Plan != nil
	default:
		return true
	}
}
