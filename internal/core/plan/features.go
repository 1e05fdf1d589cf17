package plan

import "fmt"

// Features is a feature version. It numbers what nodes may send each other and write to their
// logs. A release that adds a message, a ledger operation or a field of the plan that older nodes
// must not ignore takes the next number, and uses the addition only once Plan.Allows says so.
type Features uint32

const (
	// BaseFeatures is what every node that speaks this peer protocol understands.
	BaseFeatures Features = 1
	// SupportedFeatures is the highest version that this program understands.
	SupportedFeatures = BaseFeatures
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
