package edge

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file tells a former backup that has no copy from one that is away. Neither offers anything unasked.

const askFormersPeriod = time.Second

func (e *Edge) formerBackups() []unit.NodeID {
	retired := func(node unit.NodeID) bool { return e.plan.Nodes[node].State == plan.Retired }
	return slices.DeleteFunc(slices.Clone(e.plan.Nodes[e.self].FormerBackups), retired)
}

// unread lists the backups, present or former, whose copies may hold what the log lacks.
func (r *restorer) unread() []unit.NodeID {
	return append(r.unspent(r.edge.backups()), r.unreadFormers()...)
}

func (r *restorer) unreadFormers() []unit.NodeID {
	if !r.machine.TakesCopies() {
		return nil
	}
	return r.unspent(r.edge.formerBackups())
}

func (r *restorer) unspent(nodes []unit.NodeID) []unit.NodeID {
	read := r.machine.Record().Read
	return slices.DeleteFunc(slices.Clone(nodes), func(node unit.NodeID) bool { return slices.Contains(r.spent, node) || slices.Contains(read, node) })
}

// askFormers returns when to ask again.
func (r *restorer) askFormers(now unit.Mono) unit.Mono {
	formers := r.unreadFormers()
	if len(formers) == 0 {
		return unit.Never
	}
	if now >= r.askAt {
		for _, node := range formers {
			r.env.Send(node, &wire.AskCopy{})
		}
		r.askAt = now.Add(askFormersPeriod)
	}
	return r.askAt
}
