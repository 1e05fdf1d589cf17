// Package plan is the cluster's shared description of itself: the topology with its names
// turned into stable numbers, and who stewards and backs up what.
package plan

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Arbiter is the steward that puts changes of the plan in order. It is needed for nothing else.
const Arbiter unit.StewardID = 0

// Plan is one version of the description. It is never modified once shared. A later version
// only appends to Nodes, Links and Stewards, so ids stay valid.
//
// The zero value of a field that is added must mean what plans meant before it existed. Only an admin's
// signature can change a field, unless charter.go leaves it to the cluster.
type Plan struct {
	Cluster  string        `pb:"1"` // A random identity that init made.
	Version  Version       `pb:"2"`
	MaxTTL   time.Duration `pb:"3"`
	Lease    time.Duration `pb:"4"`
	Reach    time.Duration `pb:"5"` // The greatest MaxTTL+Lease of any earlier version.
	Nodes    []Node        `pb:"6"`
	Links    []Link        `pb:"7"`
	Stewards []Steward     `pb:"8"`

	Features   Features `pb:"9" json:",omitempty"`  // Read it with FeatureVersion.
	Classes    []Class  `pb:"10" json:",omitempty"` // The most important comes first.
	Limits     []Limit  `pb:"11" json:",omitempty"` // Sorted by id. DeriveLimits sets them.
	LimitsMade uint32   `pb:"12" json:",omitempty"` // It counts the limits that any version has had.
	Tokens     []Token  `pb:"13" json:",omitempty"` // Sorted by name. Read them with Keyring.
	Keys       Keys     `pb:"14" json:",omitzero"`  // It says which certificates peers accept.
	Author     string   `pb:"15" json:",omitempty"` // It names the token with which this version was made.

	// EarlierLease is the LongestLease of the earlier versions, if that was longer than this one's own. A cut-off edge may still go by it.
	EarlierLease time.Duration `pb:"170" since:"8" json:",omitempty"`

	// ReachEnds is when all that a greater Reach allowed is over. It is zero until every node is known to have the present limits.
	ReachEnds unit.Time `pb:"16" json:",omitempty"`

	Wait time.Duration `pb:"17" json:",omitempty"` // For a Reserve or Modify that gives none.

	CopyBytes int `pb:"18" json:",omitempty"` // Read it with CopySize.

	// MachinesOnly says that no edge is a member of any steward, so that no edge need be believed when it speaks for one.
	MachinesOnly bool `pb:"19" json:",omitempty"`

	// Outline marks what OutlineFor returns. It is encoded, so that no node accepts a plan that was made from one.
	Outline bool `pb:"20" json:",omitempty"`

	Tenants    []Tenant  `pb:"21" since:"6" json:",omitempty"` // Sorted by id.
	OwnerLimit unit.Kbps `pb:"22" since:"6" json:",omitempty"` // The most that one owner may hold on one link of an edge, or zero.
	HadTenants bool      `pb:"23" since:"6" json:",omitempty"` // An earlier version listed some.

	// FormerTenants are those that earlier versions listed and this one does not, the latest last.
	FormerTenants []unit.Tenant `pb:"31" since:"7" json:",omitempty"`
	Arrears       []Arrear      `pb:"40" since:"7" json:",omitempty"`

	FormerTenantsWhole bool `pb:"32" since:"7" json:",omitempty"` // Read it with KnowsFormerTenants.

	Inventory Inventory `pb:"60" since:"8" json:",omitempty"` // It is nil in a cluster that was given a topology, and in an outline.
	Outages   []Outage  `pb:"61" since:"8" json:",omitempty"`
	RoutedAt  unit.Time `pb:"62" since:"8" json:",omitempty"` // The paths avoid the outages that are in force then. It is zero without an inventory.
	History   History   `pb:"63" since:"8" json:",omitempty"` // It is nil in an outline.
	Detours   []Detour  `pb:"64" since:"8" json:",omitempty"` // Sorted by node, and then oldest first. It is nil in an outline.

	// KeepsDetours lets a cluster without an inventory change its Detours by itself.
	KeepsDetours bool `pb:"68" since:"8" json:",omitempty"`

	// ShortTTL is the topology's short_ttl, or zero. It frees a silent edge's slack and short sessions within minutes. It is off unless asked for,
	// because a cut-off edge's sessions end then too. Turn it on where cabinets go dark more often than they are cut off. See journal/a-short-horizon.md.
	ShortTTL time.Duration `pb:"80" since:"8" json:",omitempty"`

	Trial Trial `pb:"210" since:"8" json:",omitzero"`

	Signers []Signer `pb:"70" since:"8" json:",omitempty"` // Each comes after the one that added it.
	Seal    Seal     `pb:"71" since:"8" json:",omitzero"`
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

// Node is one process: an edge, an edge's standby, or a steward machine.
type Node struct {
	Name     string        `pb:"1"`
	Region   string        `pb:"2"`
	PeerAddr string        `pb:"3"` // host:port
	APIAddr  string        `pb:"4"` // host:port
	State    NodeState     `pb:"5"`
	Paths    []Path        `pb:"6"` // Sorted by name.
	Backups  []unit.NodeID `pb:"7"` // They hold copies of its log, and witness it.
	Peers    []unit.NodeID `pb:"8"` // They compare clocks and plan versions with it, and include the Backups.

	Home *unit.StewardID `pb:"9" json:",omitempty"` // It never changes once set. Read it with Plan.Home.

	TrustDisk Trust      `pb:"10" json:",omitempty"` // The edge's own setting, or else the topology's.
	Steward   Preference `pb:"11" json:",omitempty"`
	Labels    []Label    `pb:"12" json:",omitempty"` // Sorted by key.

	// FormerPeers are its last few peer addresses, newest first. A node that has missed a change still listens at one of them.
	FormerPeers []string `pb:"13" json:",omitempty"`
	// FormerAPIs are the same for its API.
	FormerAPIs []string `pb:"14" json:",omitempty"`

	// FormerBackups are those that have not retired, newest first. A refounded home has lost its list, and takes each of them to have a copy.
	FormerBackups []unit.NodeID `pb:"15" json:",omitempty"`

	// Returns counts the times that it was put to use after draining, for the node itself, which may have missed those plans.
	Returns int `pb:"16" json:",omitempty"`

	// A steward machine keeps ledgers, has no paths and takes no requests. A node never changes its kind.
	StewardMachine bool `pb:"17" json:",omitempty"`

	// Subscribers are the addresses that the edge serves. Of all edges' prefixes, the longest decides.
	Subscribers Prefixes `pb:"18" since:"6" json:",omitempty"`

	// Unawaited names the exports that the edge's retirement did not wait for, as the operator gave them.
	Unawaited []string `pb:"19" since:"7" json:",omitempty"`
	// AwaitedOthers says that it waited for all the rest. An earlier feature version recorded neither.
	AwaitedOthers bool `pb:"29" since:"7" json:",omitempty"`

	// HomeSince is the generation that its home had when it was given one. Read it with HomeKnowsEveryRun.
	HomeSince unit.Generation `pb:"24" since:"7" json:",omitempty"`

	Forfeits []Forfeit `pb:"45" since:"7" json:",omitempty"`

	// TrustRTC is an operator's word that the battery clock runs through a loss of power, and that nothing sets it.
	TrustRTC bool `pb:"70" since:"8" json:",omitempty"`

	// TrustSync is an operator's word that a trusted disk never drops a sync, so that an answer waits for one and not for two. That
	// takes about a fifth off the wait. It is off by default, since one dropped sync and a loss of power can then overbook a link.
	// Turn it on for disks with power-loss protection. See journal/one-journal.md.
	TrustSync bool `pb:"65" since:"8" json:",omitempty"`

	// Standby is set on an edge from when it is given one until that is retired. StandbyOf is set on the standby for life.
	Standby   *unit.NodeID `pb:"210" since:"8" json:",omitempty"`
	StandbyOf *unit.NodeID `pb:"211" since:"8" json:",omitempty"`
}

// SyncsOnce reports whether trust_sync is in force. It is a word about a trusted disk, and says nothing of any other.
func (n *Node) SyncsOnce() bool { return n.TrustSync && n.TrustDisk == TrustAlways }

// Kind is what messages call the node.
func (n *Node) Kind() string {
	switch {
	case n.StewardMachine:
		return "steward machine"
	case n.IsStandby():
		return "standby"
	}
	return "edge"
}

// ReusesID reports whether a retired node has had a node's name.
func (p *Plan) ReusesID(id unit.NodeID) bool {
	return slices.ContainsFunc(p.Nodes[:id], func(n Node) bool { return n.Name == p.Nodes[id].Name })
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
	Key   string `pb:"1"`
	Value string `pb:"2"`
}

// Path is a named route from an edge.
type Path struct {
	Name  string        `pb:"1"`
	Links []unit.LinkID `pb:"2"`
	// Protect is where the path's reservations move while one of Links is down. It may be empty.
	Protect []unit.LinkID `pb:"3" json:",omitempty"`

	Ahead []Crossing `pb:"60" since:"8" json:",omitempty"` // The earliest come first.
}

// MaxListed bounds each list in a plan. It is the longest that nodes decode.
const MaxListed = 1 << 17

// Link is one shared resource. A removed link keeps its name until it has drained. It is then
// forgotten, and its number may go to a new link of the same steward.
type Link struct {
	Name     string         `pb:"1"`
	Capacity unit.Kbps      `pb:"2"` // Zero once the link is removed.
	Steward  unit.StewardID `pb:"3"`
	Sharers  []unit.NodeID  `pb:"4"` // These edges have a path or a protection path over it, or will at one of its forecasts. They are sorted.
	Former   []unit.NodeID  `pb:"5"` // These edges once had one, and are not retired. They are sorted.

	FirstName string   `pb:"6" json:",omitempty"`  // Set once the link has been renamed.
	Was       string   `pb:"7" json:",omitempty"`  // The name before the latest rename.
	Between   []string `pb:"8" json:",omitempty"`  // Its other former names, each once.
	Reuses    uint32   `pb:"9" json:",omitempty"`  // It counts the links with this number that were forgotten.
	UpTo      []Class  `pb:"10" json:",omitempty"` // These replace the plan's limits. Read them with ClassLimits.
	Labels    []Label  `pb:"11" json:",omitempty"` // Sorted by key.

	Out bool `pb:"60" since:"8" json:",omitempty"` // An outage covers it, so it is down whatever its steward says.
	// Lineup is what an inventory's line-ups take of the circuit, beside Capacity. An outage can move them, but keeps the sum.
	Lineup unit.Kbps `pb:"61" since:"8" json:",omitempty"`

	Forecasts []Forecast `pb:"62" since:"8" json:",omitempty"` // The earliest comes first.
}

// Forgotten reports whether no link has this number at present.
func (l *Link) Forgotten() bool { return l.Name == "" }

// Steward is one Raft group and the ledger that it keeps.
type Steward struct {
	Name       string          `pb:"1"`
	Region     string          `pb:"2"` // Empty for a core steward.
	Generation unit.Generation `pb:"3"`
	Founders   []unit.NodeID   `pb:"4"` // This generation's first members.
	FoundedAt  unit.Time       `pb:"5"` // This generation was ordered then. It is never zero.

	// Seats are the steward machines that should be its members, in the order in which they should lead.
	// There are none in a cluster without such machines.
	Seats []unit.NodeID `pb:"6" json:",omitempty"`

	// Absent are the nodes that did not answer when this generation was ordered. No edge waits for their word on its successor.
	Absent []unit.NodeID `pb:"45" since:"7" json:",omitempty"`
}

// FirstFounding is the FoundedAt of a cluster's first stewards. Only the disks that init made are
// older. Were it read from init's clock, and that clock fast, a wiped disk could found them again.
const FirstFounding unit.Time = 2
