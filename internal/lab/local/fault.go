package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/host/bootmark"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/tether"
	"headroom/internal/host/wal"
	"headroom/internal/lab/workload"
)

// copyDir is where, in a node's folder, the copy action keeps its data.
const copyDir = "data.copy"

// Fault does an event's Action to its Target, and returns once that is in force. A restarted
// edge is running by then, but may not be able to admit yet.
func (c *Cluster) Fault(ctx context.Context, event workload.Event) error {
	if event.Action == workload.Shift {
		return nil
	}
	return c.strike(ctx, event, func() ([]unit.NodeID, error) {
		if event.Action.OnLink() {
			return nil, nil
		}
		return c.resolve(event.Target)
	})
}

// strike makes one fault at a time. It calls targets with c.changing held.
func (c *Cluster) strike(ctx context.Context, event workload.Event, targets func() ([]unit.NodeID, error)) error {
	// A clean stop can wait seconds for a node that is down, so it must not hold up that node's restart.
	var stopping []*process
	defer func() { awaitExits(stopping) }()
	c.changing.Lock()
	defer c.changing.Unlock()
	if c.stopped {
		return errors.New("the cluster has stopped")
	}
	ids, err := targets()
	if err != nil {
		return err
	}
	if event.Action == workload.Stop {
		stopping = c.tellAll(ids, func(p *process) { p.end(syscall.SIGTERM) })
		return nil
	}
	return c.do(ctx, event, ids)
}

// do is called with c.changing held.
func (c *Cluster) do(ctx context.Context, event workload.Event, ids []unit.NodeID) error {
	switch event.Action {
	case workload.Kill:
		c.kill(ids)
		return nil
	case workload.PowerOff:
		return c.powerOff(ctx, ids)
	case workload.Unfence:
		return c.endFences(ctx, ids)
	case workload.LinkDown, workload.LinkUp:
		return c.setLink(ctx, event.Target, event.Action == workload.LinkDown)
	case workload.Restart:
		c.kill(ids)
		return c.launch(ids)
	case workload.Pause:
		return c.pause(ctx, ids)
	case workload.Resume:
		return c.eachRunning(ids, func(p *process) error { p.resume(); return p.obeyed(ctx) })
	case workload.Cut, workload.Heal, workload.Slow:
		return c.changeNetwork(ctx, event, ids)
	case workload.Wipe:
		return c.replaceData(ids, false)
	case workload.Restore:
		return c.replaceData(ids, true)
	case workload.Copy:
		return nodedir.EachNode(ids, func(id unit.NodeID) error { return c.copyData(ctx, id) })
	}
	return fmt.Errorf("%.40q cannot be done to real processes; try it with 'headroom sim'", event.Action)
}

func (c *Cluster) resolve(target string) ([]unit.NodeID, error) {
	// The topology leaves out edges that have gone, so it numbers the others differently.
	t := placement.Topology(c.folder.Plan)
	ids, err := workload.Resolve(t, target)
	if id, ok := c.folder.NodeNamed(strings.TrimPrefix(target, topology.EdgePrefix)); err != nil && ok {
		return []unit.NodeID{id}, nil // it is draining
	}
	for i, index := range ids {
		ids[i], _ = c.folder.NodeNamed(t.Node(index).ID)
	}
	return ids, err
}

func (c *Cluster) kill(ids []unit.NodeID) {
	awaitExits(c.tellAll(ids, func(p *process) { p.end(syscall.SIGKILL) }))
}

func (c *Cluster) tellAll(ids []unit.NodeID, tell func(*process)) (told []*process) {
	for _, id := range ids {
		tell(c.processes[id])
		told = append(told, c.processes[id])
	}
	return told
}

// awaitExits kills those that take too long to end, and returns once all are gone.
func awaitExits(ending []*process) {
	impatient := time.AfterFunc(stopPatience, func() {
		for _, p := range ending {
			p.end(syscall.SIGKILL)
		}
	})
	defer impatient.Stop()
	for _, p := range ending {
		p.wait()
	}
}

// powerOff freezes the nodes before it kills them, so that all stop together, and none in the middle of a write.
func (c *Cluster) powerOff(ctx context.Context, ids []unit.NodeID) error {
	if err := c.pause(ctx, ids); err != nil {
		return err
	}
	c.kill(ids)
	return errors.Join(c.endBoots(ids), nodedir.EachNode(ids, func(id unit.NodeID) error {
		return wal.DropUnsynced(nodedir.LogDir(c.folder.NodeDir(id)))
	}))
}

func (c *Cluster) pause(ctx context.Context, ids []unit.NodeID) error {
	return c.eachRunning(ids, func(p *process) error { _, err := p.pause(ctx); return err })
}

// endBoots makes the next start of each edge one in a new boot. All share this machine's real
// boot, so it takes from them what a reboot would: their marks in memory.
func (c *Cluster) endBoots(ids []unit.NodeID) error {
	return nodedir.EachNode(ids, func(id unit.NodeID) error { return bootmark.Forget(c.folder.Plan.Cluster, id) })
}

func (c *Cluster) eachRunning(ids []unit.NodeID, f func(*process) error) error {
	return nodedir.EachNode(ids, func(id unit.NodeID) error {
		if p := c.processes[id]; p.running() {
			return f(p)
		}
		return nil
	})
}

func (c *Cluster) changeNetwork(ctx context.Context, event workload.Event, ids []unit.NodeID) error {
	switch {
	case event.Action == workload.Slow && event.Amount <= 0:
		return errors.New("slow needs a delay above zero, such as 40ms")
	case event.Action == workload.Slow:
		for _, id := range ids {
			c.delays[id] = event.Amount
		}
	case event.Action == workload.Heal:
		c.cuts.heal(ids)
		for _, id := range ids {
			delete(c.delays, id)
		}
	case len(ids) == len(c.folder.Plan.Unretired()):
		// Nothing is outside the target, so each edge is cut from the others.
		for _, id := range ids {
			c.cuts.add([]unit.NodeID{id})
		}
	default:
		c.cuts.add(ids)
	}
	c.giveOrders()
	return c.eachRunning(slices.Collect(maps.Keys(c.processes)), func(p *process) error { return p.obeyed(ctx) })
}

// giveOrders tells both sides of each cut, so that it holds even if one side is paused.
func (c *Cluster) giveOrders() {
	for id, p := range c.processes {
		order := c.orderFor(id)
		p.tell(func(o *tether.Order) { o.Blocked, o.Delay = order.Blocked, order.Delay })
	}
}

func (c *Cluster) orderFor(id unit.NodeID) tether.Order {
	return tether.Order{Blocked: c.cuts.blocked(id, len(c.folder.Plan.Nodes)), Delay: c.delays[id]}
}

// copyData freezes a running edge meanwhile, so the copy is what a snapshot of its disk would be.
func (c *Cluster) copyData(ctx context.Context, id unit.NodeID) error {
	if p := c.processes[id]; p.running() {
		wasRunning, err := p.pause(ctx)
		if wasRunning {
			defer p.resume()
		}
		if err != nil {
			return err
		}
	}
	dir := c.folder.NodeDir(id)
	data, saved := nodedir.DataDir(dir), filepath.Join(dir, copyDir)
	if err := errors.Join(os.MkdirAll(data, 0o700), os.RemoveAll(saved)); err != nil {
		return err
	}
	return os.CopyFS(saved, os.DirFS(data))
}

// replaceData checks every edge before it changes any.
func (c *Cluster) replaceData(ids []unit.NodeID, withCopy bool) error {
	for _, id := range ids {
		name := c.folder.Plan.Nodes[id].Name
		if c.processes[id].running() {
			return fmt.Errorf("%s is running; kill it, stop it or power it off first", name)
		}
		if _, err := os.Stat(filepath.Join(c.folder.NodeDir(id), copyDir)); withCopy && errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("there is no copy of the data of %s; the copy action makes one", name)
		}
	}
	if err := c.endBoots(ids); err != nil {
		return err
	}
	return nodedir.EachNode(ids, func(id unit.NodeID) error {
		dir := c.folder.NodeDir(id)
		if err := os.RemoveAll(nodedir.DataDir(dir)); err != nil || !withCopy {
			return err
		}
		return os.CopyFS(nodedir.DataDir(dir), os.DirFS(filepath.Join(dir, copyDir)))
	})
}
