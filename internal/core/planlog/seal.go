package planlog

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// SetRescuer gives the log a way to learn the key of a rescue, which an operator has put into the node's folder.
func (l *Log) SetRescuer(key func() (plan.PublicKey, bool)) { l.rescuer = key }

// CheckSeal fails unless an admin has signed what a message makes of the newest plan. A cluster below GrowthFeatures signs nothing.
func (l *Log) CheckSeal(m *wire.NewPlan) error {
	old := l.Newest()
	if !old.WantsSeal() {
		return nil
	}
	anchors := old.Anchors()
	err := m.CheckSeal(old, anchors)
	if err != nil && l.rescuer != nil {
		if key, given := l.rescuer(); given {
			anchors.Valid = append(anchors.Valid, key)
			return m.CheckSeal(old, anchors)
		}
	}
	return err
}
