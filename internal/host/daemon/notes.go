package daemon

import (
	"fmt"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Note logs an event with nodes and stewards by name, as every command shows them.
func (e effects) Note(event string, args ...any) {
	shown := make([]any, len(args))
	for i, arg := range args {
		shown[i] = byName(e.Plan(), arg)
	}
	e.log.Info(event, shown...)
}

// byName leaves an id a number if p does not have it yet. While the node opens, p is nil.
func byName(p *plan.Plan, arg any) any {
	if p == nil {
		return arg
	}
	switch id := arg.(type) {
	case unit.NodeID:
		if int(id) < len(p.Nodes) {
			return p.Nodes[id].Name
		}
	case unit.StewardID:
		if int(id) < len(p.Stewards) {
			return p.Stewards[id].Name
		}
	case []unit.NodeID:
		names := make([]string, len(id))
		for i, node := range id {
			names[i] = fmt.Sprint(byName(p, node))
		}
		return names
	}
	return arg
}
