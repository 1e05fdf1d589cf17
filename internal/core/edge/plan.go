package edge

import (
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

func (e *Edge) setPlan(p *plan.Plan) { e.adoption = e.quota.newAdoption(p) }

// adopt gives the adoption a turn, and returns the plan that the node is to follow.
func (e *Edge) adopt() *plan.Plan {
	if a := e.adoption; a != nil && e.log.Sealed() {
		return a.plan // A run that has ended stays as it is.
	}
	for turn := e.pacer.LongTurn(promptAdoption); e.adoption != nil && turn.Lasts(); {
		a := e.adoption
		if prepared := a.prepare(); !prepared {
			continue
		}
		if !turn.Fresh() { // The switch and the report that follows it leave no room for a slice.
			break
		}
		e.adoption = nil
		e.desk.router.follow(a.plan)
		e.switchTo(a, e.desk.usage)
		e.desk.router.rebind(e.plan, e.state.Plan)
	}
	e.quota.forgetDropped()
	return e.plan
}

// switchTo makes a plan the present one, for all but the routes.
func (e *Edge) switchTo(a *adoption, use *usage.Table) {
	e.plan = a.plan
	if e.plan.Rank().After(e.state.Plan) {
		e.state.Plan, e.state.Trusted = e.plan.Rank(), start.Distrust(e.plan, e.self) == ""
		e.records.saveState()
	}
	e.frames.setPlan(e.plan)
	e.quota.switchTo(a, use)
	e.quota.markDown(e.records.links)
}

func (e *Edge) planCurrent() bool {
	return !e.state.Plan.After(e.plan.Rank()) && !e.heardPlan.After(e.plan.Rank())
}

// hearLinkStates takes the states in a steward's full statement.
func (e *Edge) hearLinkStates(states []wire.LinkState) {
	if news := e.records.takeLinkStates(states); news {
		e.quota.markDown(e.records.links)
		e.desk.router.rebind(e.plan, e.state.Plan)
	}
}

// linkStates returns what the edge knows of a steward's links, shared or not, in case that has forgotten.
func (e *Edge) linkStates(of unit.StewardID) (states []wire.LinkState) {
	for _, state := range e.records.links {
		if int(state.Link) < len(e.plan.Links) && e.plan.Links[state.Link].Steward == of {
			states = append(states, state)
		}
	}
	return states
}
