package plan

import (
	"fmt"
	"slices"
)

// Features is a feature version. It numbers what nodes may send each other and write to their
// logs. A release that adds a message, a ledger operation or a field of the plan that older nodes
// must not ignore takes the next number, and uses the addition only once Plan.Allows says so.
type Features uint32

const (
	// BaseFeatures is what every node that speaks this peer protocol understands.
	BaseFeatures Features = 1
	// MachineFeatures adds steward machines, a default wait and the role operate. The first release
	// that had them used them at the base version, so a plan of that version may have them too.
	MachineFeatures Features = 2
	// SupportedFeatures is the highest version that this program understands.
	SupportedFeatures = MachineFeatures
)

// FeatureVersion returns the version in force. A plan that was stored before there were versions
// has the base one.
func (p *Plan) FeatureVersion() Features { return max(p.Features, BaseFeatures) }

// Allows reports whether every node is known to understand a feature version.
func (p *Plan) Allows(f Features) bool { return p.FeatureVersion() >= f }

// Supported returns an error if this program must not act on the plan.
func (p *Plan) Supported() error {
	if p.Features > SupportedFeatures {
		return fmt.Errorf("the cluster runs at feature version %d, and this headroom supports only up to %d; install the release that the other edges run",
			p.Features, SupportedFeatures)
	}
	return nil
}

// hasMachineFields reports whether the plan has what a program without MachineFeatures drops.
func (p *Plan) hasMachineFields() bool {
	return p.Wait != 0 || slices.ContainsFunc(p.Nodes, func(n Node) bool { return n.StewardMachine })
}

// CheckAllowed fails if next begins to use something that the nodes which run p may not understand. Nodes that
// have kept a steward machine or a wait in their plan do understand them, whatever its feature version.
func (p *Plan) CheckAllowed(next *Plan) error {
	newOperator := func(t Token) bool { return t.Role == RoleOperate && !slices.Contains(p.Tokens, t) }
	if next.Allows(MachineFeatures) || p.hasMachineFields() || !next.hasMachineFields() && !slices.ContainsFunc(next.Tokens, newOperator) {
		return nil
	}
	return fmt.Errorf("steward machines, wait and the role operate need feature version %d, and the cluster runs at %d; "+
		"upgrade every edge, and run 'headroom finish-upgrade' first", MachineFeatures, p.FeatureVersion())
}

// StrippedIn reports whether next may be what a program with some features makes of p by dropping what it does not know.
func (p *Plan) StrippedIn(next *Plan, author Features) bool {
	return next.Features < p.FeatureVersion() || author < MachineFeatures && p.hasMachineFields() && !next.hasMachineFields()
}
