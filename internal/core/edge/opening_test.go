package edge_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/env"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// verdictWatcher tells when a start has decided to continue, after which it opens its run in slices.
type verdictWatcher struct {
	env.Env
	see func()
}

func (w verdictWatcher) Note(event string, details ...any) {
	if event == "this start continues its log" {
		w.see()
	}
	w.Env.Note(event, details...)
}

// The plan is too large to be adopted in one step.
func TestAPlanThatComesWhileARunOpensIsNotTakenBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, network{})
	c.admitMany(manyRestored, func(r *call.Request, _ int) { r.Rate = 1 })
	m, larger := c.Machines[0], network{}.parse(t)
	for i := range 5000 {
		larger.Links = append(larger.Links, topology.Link{ID: fmt.Sprint("more", i), Capacity: unit.Gbps})
	}
	next, _, err := placement.Change(c.node(0).Plan(), larger, c.Time())
	if err != nil {
		t.Fatal(err)
	}
	c.Net.Blocked = func(_, to unit.NodeID, message wire.Message) bool {
		_, isPlan := message.(*wire.NewPlan)
		return to == 0 && (isPlan || message.Class() == wire.ClassRaft)
	}
	c.Run(5 * time.Second)
	c.onLeader("the plan is ordered", func(n *node.Node) error { return n.ProposePlan(next) })
	c.within(10*time.Second, "the plan spreads", func() bool { return c.node(1).Plan().Version == next.Version })

	open := c.Open
	c.Open = func(b world.Boot) (world.Process, error) {
		b.Env = verdictWatcher{b.Env, func() {
			c.After(0, func() { m.Do(func() { c.node(0).Receive(1, &wire.NewPlan{Plan: c.node(1).Plan()}) }) })
		}}
		return open(b)
	}
	followed := c.node(0).Plan().Version
	c.Stepped = func(*world.Machine) {
		if now := c.node(0).Plan().Version; now < followed {
			t.Fatalf("the node has gone back from plan %d to %d", followed, now)
		}
		followed = c.node(0).Plan().Version
	}
	c.reboot()
	c.within(time.Second, "it follows the plan", func() bool { return followed == next.Version })
}
