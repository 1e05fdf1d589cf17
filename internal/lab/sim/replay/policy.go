package replay

import (
	"fmt"
	"time"

	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/lab/rival"
	"headroom/internal/lab/sim/world"
	"headroom/internal/lab/workload"
)

// Shipped names the policy of the real node, which runs whole: Raft, logs and backups too.
const Shipped = "stewards"

// Policies lists what Options.Policy may be.
func Policies() []string { return append([]string{Shipped}, rival.Names()...) }

func policyName(name string) string {
	if name == "" {
		return Shipped
	}
	return name
}

// opener returns what starts a machine's process. A commit takes the given time.
func opener(name string, p *plan.Plan, w *workload.Workload, commit time.Duration) (func(world.Boot) (world.Process, error), error) {
	if policyName(name) == Shipped {
		return func(b world.Boot) (world.Process, error) {
			config := b.Config(p)
			config.SharedPlan = true
			return node.Open(config, b.Env, b.Logs, b.Now)
		}, nil
	}
	if len(w.Terms) > 0 {
		return nil, fmt.Errorf("the policy %s knows no classes, groups, fallbacks or renewals, and this workload has some", name)
	}
	for _, e := range w.Events {
		if e.Action != workload.Shift && e.Action != workload.Slow && e.Action != workload.Heal {
			return nil, fmt.Errorf("the policy %s survives no fault, and this workload has a %s", name, e.Action)
		}
	}
	open, err := rival.New(name, rival.Config{Plan: p, Workload: w, Commit: commit})
	return func(b world.Boot) (world.Process, error) { return open(b.Self, b.Rand, b.Env), nil }, err
}
