package replay

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/workload"
)

// An operator's command is repeated until it has taken effect, and fails the run if it never does.
const (
	operatorPause    = 10 * time.Millisecond
	operatorPatience = 30 * time.Second
)

// insist repeats try until that reports the event to be in force, and then calls done.
func (p *player) insist(e workload.Event, try func() bool, done func()) {
	deadline := p.Now() + operatorPatience
	var again func()
	again = func() {
		switch {
		case try():
			done()
		case p.Now() > deadline:
			p.err = fmt.Errorf("%s %s at %v was still not in force after %v", e.Action, e.Target, e.At, operatorPatience)
			p.Halt()
		default:
			p.After(operatorPause, again)
		}
	}
	again()
}

// endFences does what 'headroom fence end' does, and reports whether no doubt is left.
func (p *player) endFences(edges []unit.NodeID) bool {
	done := true
	for _, id := range edges {
		m := p.leadingHalf(p.plan.EdgeOf(id))
		if !m.Running() {
			done = false
			continue
		}
		n := m.Process.(*node.Node)
		state := n.Edge()
		if state.Ready && !state.InDoubt && !slices.ContainsFunc(state.Accounts, func(a view.Account) bool { return a.Fenced }) {
			continue
		}
		if done = false; !state.EndingFences {
			var names []unit.IncarnationID
			for _, f := range state.Fences {
				names = append(names, f.Name)
			}
			p.PermitFenceEnd(id, names)
			m.Do(func() { _ = n.EndFences(state.Saved.Incarnation, names, disk.NeverAgain) }) // it is tried again
		}
	}
	return done
}

// setLink does what 'headroom link-down' and 'headroom link-up' do, and reports whether that is committed.
func (p *player) setLink(link unit.LinkID, down bool) bool {
	m, books, ok := p.leaderOf(link)
	if ok && books.Down != down {
		m.Do(func() { _ = m.Process.(*node.Node).SetLinkDown(link, down) }) // it is tried again
	}
	return ok && books.Down == down
}
