package plan

import "fmt"

// Features is a feature version. It numbers what nodes may send each other and write to their disks. A release
// that adds a message, a field, a value or a rule of the ledger takes the next number for all of them together,
// and uses none until Plan.Allows says so. So the release before it can come back until finish-upgrade.
type Features uint32

const (
	// BaseFeatures is the lowest version that runs. It is that of release 0.8.0.
	BaseFeatures Features = 7
	// GrowthFeatures adds all that release 0.9.0 writes or sends beyond that.
	GrowthFeatures Features = 8
	// MendedFeatures adds all that is written or sent beyond release 0.9.0.
	MendedFeatures Features = 9
	// SupportedFeatures is the highest version that this program understands. A new cluster starts at it.
	SupportedFeatures = MendedFeatures
)

// FeatureVersion is the version at which the cluster runs.
func (p *Plan) FeatureVersion() Features { return max(p.Features, BaseFeatures) }

// PredatesBase reports whether the plan states a version below BaseFeatures, as a converted folder's does until finish-upgrade.
// Only nodes of this release may then meet, since an earlier one would act on that version. See journal/lowest-version.md.
func (p *Plan) PredatesBase() bool { return p.Features < BaseFeatures }

// Allows reports whether every node is known to understand a feature version.
func (p *Plan) Allows(f Features) bool { return p.FeatureVersion() >= f }

// Require returns the error for an operator who asks for something of a version that the plan does not allow yet, or nil.
func (p *Plan) Require(f Features, what string) error {
	if p.Allows(f) {
		return nil
	}
	return fmt.Errorf("the cluster runs at feature version %d, and needs %d for %s; upgrade every node, and then run 'headroom finish-upgrade'", p.FeatureVersion(), f, what)
}

// Check returns an error if a program that supports up to f must not act in a cluster of some version.
func (f Features) Check(inForce Features) error {
	if inForce > f {
		return fmt.Errorf("the cluster runs at feature version %d, and this headroom supports only up to %d; use the release that its nodes run", inForce, f)
	}
	return nil
}
