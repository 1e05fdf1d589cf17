package view

import "headroom/internal/core/plan"

// This file fills in what an edge and a steward machine alike say of themselves.

// Hinder notes the obstacles that come before any of a start's. The stage is empty unless the process has ended.
func (v *Edge) Hinder(ended Stage, diskStalled, clockDisputed, clockTrusted bool) {
	switch {
	case ended != "":
		v.Stage, v.Obstacle, v.Waiting = ended, Ended, "its process to end"
	case diskStalled:
		v.Obstacle, v.Waiting = AwaitsDisk, "its disk to save"
	case clockDisputed:
		v.Obstacle, v.Waiting = AwaitsClock, "its clock to agree with its peers'"
	case !clockTrusted && v.Obstacle != AwaitsHome: // Its home would tell it the time too.
		v.Obstacle, v.Waiting = AwaitsTime, "a peer to confirm its clock"
	}
}

// SetPlan notes the node's plan, and the newest that it has heard of. Node must be set.
func (v *Edge) SetPlan(p *plan.Plan, heard plan.Rank) {
	self := &p.Nodes[v.Node]
	v.Plan, v.PlanBehind, v.PlanUnheard = p.Version, heard.After(p.Rank()), heard == plan.Rank{} && len(self.Peers) > 0
	v.Clock.Disputed = v.Clock.Disputed && p.Allows(plan.GrowthFeatures)
	v.Pathless = self.State == plan.Active && self.IsEdge() && len(self.Paths) == 0
}

// Conclude notes why the disk is not trusted, or nothing if it is, and whether any obstacle has been found.
func (v *Edge) Conclude(distrust string) {
	v.DiskTrustWhy, v.DiskTrusted, v.Ready = distrust, distrust == "", v.Obstacle == NoObstacle
}
