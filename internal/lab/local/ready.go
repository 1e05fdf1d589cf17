package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

// explainEvery is how often a slow start says what it is waiting for.
const explainEvery = 10 * time.Second

func (c *Cluster) awaitReady(ctx context.Context, progress func(ready, total int)) error {
	explain := time.Tick(explainEvery)
	for shown := -1; ; {
		total, waiting := c.waiting()
		if ready := total - len(waiting); progress != nil && ready != shown {
			progress(ready, total)
			shown = ready
		}
		if len(waiting) == 0 {
			return nil
		}
		if i := slices.IndexFunc(waiting, func(p *process) bool { return !p.running() }); i >= 0 {
			return cmp.Or(waiting[i].surprise(), errors.New("an edge was stopped during the start"))
		}
		status := fmt.Sprintf("%d of %d edges cannot admit yet; %s is waiting for %s",
			len(waiting), total, filepath.Base(waiting[0].dir), cmp.Or(waiting[0].lastReport().Waiting, "its process to start"))
		select {
		case <-c.activity:
		case <-explain:
			c.log.Info(status + ". If this lasts, 'headroom status' with the same --dir says why")
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", status, ctx.Err())
		}
	}
}

// waiting counts the edges that should admit, and returns those that cannot yet.
func (c *Cluster) waiting() (total int, waiting []*process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range c.folder.Plan.Unretired() {
		if p := c.processes[id]; p != nil && c.folder.Plan.Nodes[id].State == plan.Active {
			total++
			if !p.lastReport().Ready {
				waiting = append(waiting, p)
			}
		}
	}
	return total, waiting
}

// AwaitReady waits until every edge can admit, or has been able to since it last started.
func (c *Cluster) AwaitReady(ctx context.Context) error { return c.awaitReady(ctx, nil) }

// awaitListening waits until the target's edges have opened their ports.
func (c *Cluster) awaitListening(ctx context.Context, target string) error {
	c.mu.Lock()
	ids, err := c.resolve(target)
	processes := maps.Clone(c.processes)
	c.mu.Unlock()
	if err != nil {
		return err
	}
	return nodedir.EachNode(ids, func(id unit.NodeID) error { return processes[id].listening(ctx) })
}
