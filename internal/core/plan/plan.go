// Package plan is the cluster's shared description of itself: the topology with its names
// turned into stable numbers, and who stewards and backs up what.
package plan

import (
	"time"

	"headroom/internal/core/unit"
)

// Arbiter is the steward that puts changes of the plan in order. It is needed for nothing else.
const Arbiter unit.StewardID = 0

// Plan is one version of the description. It is never modified once shared. A later version
// only appends to Nodes, Links and Stewards, so ids stay valid.
//
// Plans are stored by field name. A field that is added must be omitted when empty, and its zero
// value must mean what plans meant before it existed.
type Plan struct {
	Cluster  string // A random identity that init made.
	Version  Version
	MaxTTL   time.Duration
	Lease    time.Duration
	Reach    time.Duration // The greatest MaxTTL+Lease of any earlier version.
	Nodes    []Node
	Links    []Link
	Stewards []Steward

	Features   Features `cbor:",omitempty" json:",omitempty"` // Read it with FeatureVersion.
	Classes    []Class  `cbor:",omitempty" json:",omitempty"` // The most important comes first.
	Limits     []Limit  `cbor:",omitempty" json:",omitempty"` // Sorted by id. DeriveLimits sets them.
	LimitsMade uint32   `cbor:",omitempty" json:",omitempty"` // It counts the limits that any version has had.
	Tokens     []Token  `cbor:",omitempty" json:",omitempty"` // Sorted by name. Read them with Keyring.
	Keys       Keys     `cbor:",omitzero" json:",omitzero"`   // It says which certificates peers accept.
	Author     string   `cbor:",omitempty" json:",omitempty"` // It names the token with which this version was made.

	// ReachEnds is when all that a greater Reach allowed is over. It is zero until every node is known to have the present limits.
	ReachEnds unit.Time `cbor:",omitempty" json:",omitempty"`

	Wait time.Duration `cbor:",omitempty" json:",omitempty"` // For a Reserve or Modify that gives none.

	// Outline marks what OutlineFor returns. It is encoded, so that no node accepts a plan that was made from one.
	Outline bool `cbor:",omitempty" json:",omitempty"`
}

// Version orders plans. Each change adds one; the first is 1.
type Version uint64

// NodeState is how far a node is from leaving the cluster.
type NodeState uint8

// The states of a node, in the order it passes through them.
const (
	Active   NodeState = iota
	Draining           // The node has no paths, returns its quota and hands over its replicas.
	Retired            // The node is turned away by its peers.
)

// Node is one process: an edge, or a steward machine.
type Node struct {
	Name     string
	Region   string
	PeerAddr string // host:port
	APIAddr  string // host:port
	State    NodeState
	Paths    []Path        // Sorted by name.
	Backups  []unit.NodeID // They hold copies of its log, and witness it.
	Peers    []unit.NodeID // They compare clocks and plan versions with it, and include the Backups.

	TrustDisk Trust      `cbor:",omitempty" json:",omitempty"` // The edge's own setting, or else the topology's.
	Steward   Preference `cbor:",omitempty" json:",omitempty"`
	Labels    []Label    `cbor:",omitempty" json:",omitempty"` // Sorted by key.

	// FormerPeers are its last few peer addresses, newest first. A node that has missed a change still listens at one of them.
	FormerPeers []string `cbor:",omitempty" json:",omitempty"`
	// FormerAPIs are the same for its API.
	FormerAPIs []string `cbor:",omitempty" json:",omitempty"`

	// FormerBackups are those that have not retired, newest first. Each keeps its copy until the present ones have all that is in it.
	FormerBackups []unit.NodeID `cbor:",omitempty" json:",omitempty"`

	// Returns counts the times that it was put to use after draining, for the node itself, which may have missed those plans.
	Returns int `cbor:",omitempty" json:",omitempty"`

	// Tracked means that every node whose backup this one has ever been names it. The fifth release kept no such record.
	Tracked bool `cbor:",omitempty" json:",omitempty"`

	// A steward machine keeps ledgers, has no paths and takes no requests. A node never changes its kind.
	StewardMachine bool `cbor:",omitempty" json:",omitempty"`
}

// Kind is what messages call the node.
func (n *Node) Kind() string {
	if n.StewardMachine {
		return "steward machine"
	}
	return "edge"
}

// Trust is what the operator says of an edge's disk: whether a start after a reboot may believe it.
type Trust uint8

// The settings of trust_disk.
const (
	TrustUnset Trust = iota // The disk is not trusted, unless the whole topology says so.
	TrustAlways
	TrustNever
)

// Preference is whether the operator wants steward members on an edge.
type Preference int8

// The preferences, with the most wanted host lowest.
const (
	Prefer      Preference = -1
	Indifferent Preference = 0
	Avoid       Preference = 1
)

// Label is free text that an operator keeps on a link or an edge.
type Label struct {
	Key, Value string
}

// Path is a named route from an edge.
type Path struct {
	Name  string
	Links []unit.LinkID
	// Protect is where the path's reservations move while one of Links is down. It may be empty.
	Protect []unit.LinkID `cbor:",omitempty" json:",omitempty"`
}

// MaxListed bounds each list in a plan. It is the longest that nodes decode.
const MaxListed = 1 << 17

// Link is one shared resource. A removed link keeps its name until it has drained. It is then
// forgotten, and its number may go to a new link of the same steward.
type Link struct {
	Name     string    `cbor:",omitempty"`
	Capacity unit.Kbps `cbor:",omitempty"` // Zero once the link is removed.
	Steward  unit.StewardID
	Sharers  []unit.NodeID `cbor:",omitempty"` // These edges have a path or a protection path over it. They are sorted.
	Former   []unit.NodeID `cbor:",omitempty"` // These edges once had one, and are not retired. They are sorted.

	FirstName string   `cbor:",omitempty" json:",omitempty"` // Set once the link has been renamed.
	Was       string   `cbor:",omitempty" json:",omitempty"` // The name before the latest rename.
	Between   []string `cbor:",omitempty" json:",omitempty"` // Its other former names, each once.
	Reuses    uint32   `cbor:",omitempty" json:",omitempty"` // It counts the links with this number that were forgotten.
	UpTo      []Class  `cbor:",omitempty" json:",omitempty"` // These replace the plan's limits. Read them with ClassLimits.
	Labels    []Label  `cbor:",omitempty" json:",omitempty"` // Sorted by key.
}

// Forgotten reports whether no link has this number at present.
func (l *Link) Forgotten() bool { return l.Name == "" }

// Steward is one Raft group and the ledger that it keeps.
type Steward struct {
	Name       string
	Region     string // Empty for a core steward.
	Generation unit.Generation
	Founders   []unit.NodeID // This generation's first members.
	FoundedAt  unit.Time     // This generation was ordered then. It is never zero.

	// Seats are the steward machines that should be its members, in the order in which they should lead.
	// There are none in a cluster without such machines.
	Seats []unit.NodeID `cbor:",omitempty" json:",omitempty"`
}

// FirstFounding is the FoundedAt of a cluster's first stewards. Only the disks that init made are
// older. Were it read from init's clock, and that clock fast, a wiped disk could found them again.
const FirstFounding unit.Time = 2
