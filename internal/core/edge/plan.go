package edge

import (
	"time"

	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file has a run follow the plan, and the states of the links.

// promptAdoption is enough work to adopt a usual plan in the step that brings it.
const promptAdoption = 400 * work.Change

func (e *Edge) setPlan(p *plan.Plan) {
	e.adoption = e.quota.NewAdoption(p)
	if p.OwnerLimit != 0 {
		e.adoption.Prepare = work.InOrder(e.desk.CountOwners, e.adoption.Prepare)
	}
}

// adopt gives the adoption a turn, and returns the plan that the node is to follow.
func (e *Edge) adopt() *plan.Plan {
	if a := e.adoption; a != nil && e.log.Sealed() {
		return a.Plan // A run that has ended stays as it is.
	}
	for turn := e.pacer.LongTurn(promptAdoption); e.adoption != nil && turn.Lasts(); {
		a := e.adoption
		if prepared := a.Prepare(); !prepared {
			continue
		}
		if !turn.Fresh() { // The switch and the report that follows it leave no room for a slice.
			break
		}
		e.adoption = nil
		e.desk.Router.Follow(a.Plan)
		e.switchTo(a, e.desk.Usage)
		e.desk.Router.Rebind(e.plan, e.state.Plan)
	}
	e.quota.ForgetDropped()
	return e.plan
}

// switchTo makes a plan the present one, for all but the routes.
func (e *Edge) switchTo(a *quota.Adoption, use *usage.Table) {
	e.plan = a.Plan
	if e.plan.Rank().After(e.state.Plan) {
		e.state.Plan = e.plan.Rank()
		e.records.SaveState()
	}
	if trusted := start.Distrust(e.plan, e.self) == ""; trusted != e.state.Trusted {
		e.state.Trusted = trusted
		e.records.SaveState()
	}
	e.records.Dates = e.plan.Allows(plan.MendedFeatures)
	e.frames.SetPlan(e.plan)
	e.pair.SetPlan(e.plan)
	e.frames.Mirror = e.mirror()
	e.quota.SwitchTo(a, use)
	e.records.TakeLinkStates(e.plannedStates())
	e.quota.MarkDown(e.records.Links)
}

// plannedStates lists the states that come with the plan. Stewards keep no room for an edge that follows it, whichever of them that edge hears.
// No admin signs these, and no link-up would overrule one from the far future.
func (e *Edge) plannedStates() (states []wire.LinkState) {
	for _, d := range e.plan.DetoursOf(e.self) {
		for _, s := range d.States {
			if forged := e.clock.Trusted() && s.At > e.clock.Now().Add(time.Minute); s.At != 0 && !forged {
				states = append(states, wire.LinkState(s))
			}
		}
	}
	return states
}

func (e *Edge) planCurrent() bool {
	return !e.state.Plan.After(e.plan.Rank()) && !e.heardPlan.After(e.plan.Rank())
}

// HearLinkStates takes the states in a steward's full statement.
func (e *Edge) HearLinkStates(states []wire.LinkState) {
	if news := e.records.TakeLinkStates(states); news {
		e.quota.MarkDown(e.records.Links)
		e.desk.Router.Rebind(e.plan, e.state.Plan)
	}
}

// LinkStates returns what the edge knows of a steward's links, shared or not, in case that has forgotten.
func (e *Edge) LinkStates(of unit.StewardID) (states []wire.LinkState) {
	for _, state := range e.records.Links {
		if int(state.Link) < len(e.plan.Links) && e.plan.Links[state.Link].Steward == of {
			states = append(states, state)
		}
	}
	return states
}
