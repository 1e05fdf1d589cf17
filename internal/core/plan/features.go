package plan

import "fmt"

// Features is a feature version. It numbers what nodes may send each other and write to their disks. A release
// that adds a message, a field, a value or a rule of the ledger takes the next number for all of them together,
// and uses none until Plan.Allows says so. So the release before it can come back until finish-upgrade.
type Features uint32

const (
	// BaseFeatures is the first version whose formats can grow. The earlier ones each needed a full stop.
	BaseFeatures Features = 5
	// FrontDoorFeatures adds tenants, limits for owners and the edges' subscribers, and all else that their release writes or sends.
	FrontDoorFeatures Features = 6
	// RepairFeatures adds all that the fixes of release 0.8.0 write or send.
	RepairFeatures Features = 7
	// GrowthFeatures adds all that release 0.9.0 writes or sends beyond that.
	GrowthFeatures Features = 8
	// SupportedFeatures is the highest version that this program understands. A new cluster starts at it.
	SupportedFeatures = GrowthFeatures
)

// Allows reports whether every node is known to understand a feature version.
func (p *Plan) Allows(f Features) bool { return p.Features >= f }

// Require returns the error for an operator who asks for something of a version that the plan does not allow yet, or nil.
func (p *Plan) Require(f Features, what string) error {
	if p.Allows(f) {
		return nil
	}
	return fmt.Errorf("the cluster runs at feature version %d, and needs %d for %s; upgrade every node, and then run 'headroom finish-upgrade'", p.Features, f, what)
}

// Check returns an error if a program that supports up to f must not act in a cluster of some version.
func (f Features) Check(inForce Features) error {
	if inForce > f {
		return fmt.Errorf("the cluster runs at feature version %d, and this headroom supports only up to %d; use the release that its nodes run", inForce, f)
	}
	return nil
}
