// Package local runs a whole cluster on this machine, one process for each edge, and does
// faults to it. It is behind `headroom up`, `headroom fault` and `headroom bench`.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/local/tether"
	"headroom/internal/nodedir"
	"headroom/internal/pki"
	"headroom/internal/placement"
	"headroom/internal/topology"
)

const (
	// explainEvery is how often a slow start says what it is waiting for.
	explainEvery = 10 * time.Second

	// stopPatience is how long edges get to stop cleanly.
	stopPatience = 10 * time.Second
)

// Config says which cluster to run.
type Config struct {
	Dir      string
	Topology *topology.Topology     // nil: the one in Dir, or else the built-in network
	Binary   string                 // headroom itself; by default this process's executable
	Progress func(ready, total int) // optional; called during Start
	Log      *slog.Logger           // optional; hears of edges that crash, come and go
}

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	binary   string
	log      *slog.Logger
	lock     io.Closer
	control  io.Closer
	activity chan struct{} // signalled when a process reports or exits

	// changing is held throughout a fault, a change of plan or the stop.
	changing sync.Mutex
	ports    claims
	cuts     cuts
	delays   map[unit.NodeID]time.Duration
	stopped  bool

	// These are written with both locks held, so either is enough to read them.
	mu        sync.Mutex
	folder    nodedir.Cluster
	processes map[unit.NodeID]*process
}

// Start founds a cluster if the folder is missing or empty, and otherwise resumes the one there.
// It returns once every edge can admit. The context bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{
		binary:    config.Binary,
		log:       cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		activity:  make(chan struct{}, 1),
		ports:     claims{},
		delays:    map[unit.NodeID]time.Duration{},
		processes: map[unit.NodeID]*process{},
	}
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if c.lock, err = nodedir.Lock(dir); err != nil {
		return nil, err
	}
	if err := c.start(ctx, dir, config); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, dir string, config Config) error {
	folder, err := c.open(dir, config.Topology)
	if err != nil {
		return err
	}
	c.folder = *folder
	if c.binary == "" {
		if c.binary, err = os.Executable(); err != nil {
			return err
		}
	}
	c.changing.Lock()
	err = errors.Join(c.unpublish(), c.launch(folder.Nodes()))
	c.changing.Unlock()
	if err != nil {
		return err
	}
	if err := c.awaitReady(ctx, config.Progress); err != nil {
		return err
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	if c.control, err = c.serveControl(); err != nil {
		return err
	}
	return c.publish()
}

func (c *Cluster) open(dir string, t *topology.Topology) (*nodedir.Cluster, error) {
	if empty, err := nodedir.IsEmpty(dir); err != nil {
		return nil, err
	} else if empty {
		if t == nil {
			t = topology.Builtin()
		}
		p := placement.Found(t, nodedir.NewClusterID(), unit.TimeOf(time.Now()))
		confine(nil, p)
		if err := c.ports.fill(p); err != nil {
			return nil, err
		}
		return nodedir.Found(dir, p, pki.DefaultValidity)
	}
	folder, err := nodedir.OpenCluster(dir)
	if err != nil {
		return nil, err
	}
	if !isLocal(folder.Plan) {
		return nil, fmt.Errorf("the cluster in %s has edges on other machines; run 'headroom edge' on each", dir)
	}
	if t != nil {
		if err := sameNetwork(folder, t); err != nil {
			return nil, err
		}
	}
	return folder, c.ports.takeAll(folder.Plan)
}

func sameNetwork(folder *nodedir.Cluster, t *topology.Topology) error {
	next, diff, err := placement.Change(folder.Plan, t, unit.TimeOf(time.Now()))
	if err == nil && len(diff) > 0 {
		confine(folder.Plan, next)
		if diff = placement.Compare(folder.Plan, next); len(diff) > 0 {
			err = fmt.Errorf("%d differences, such as: %v", len(diff), diff[0])
		}
	}
	if err != nil {
		return fmt.Errorf("the cluster in %s has another topology (%w). Use another folder, or start it as it is and then use 'headroom apply'", folder.Dir, err)
	}
	return nil
}

// launch starts edges that are not running. The caller holds c.changing.
func (c *Cluster) launch(ids []unit.NodeID) error {
	return forEach(ids, func(id unit.NodeID) error {
		p, err := startProcess(c.binary, c.folder.NodeDir(id), c.orderFor(id), c)
		if err == nil {
			c.mu.Lock()
			c.processes[id] = p
			c.mu.Unlock()
		}
		return err
	})
}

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
		status := fmt.Sprintf("%d of %d edges cannot admit yet; %s: %s",
			len(waiting), total, filepath.Base(waiting[0].dir), cmp.Or(waiting[0].lastReport().Waiting, "starting"))
		select {
		case <-c.activity:
		case <-explain:
			c.log.Info(status)
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", status, ctx.Err())
		}
	}
}

// waiting counts the edges that should admit, and returns those that cannot yet.
func (c *Cluster) waiting() (total int, waiting []*process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range c.folder.Nodes() {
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

func (c *Cluster) signalActivity() {
	select {
	case c.activity <- struct{}{}:
	default:
	}
}

func (c *Cluster) reported(p *process, r tether.Report) {
	c.signalActivity()
	c.mu.Lock()
	newer := r.Version > c.folder.Plan.Version
	c.mu.Unlock()
	if r.Plan != nil {
		p.tell(func(o *tether.Order) { o.WantPlan = false })
		go c.follow(r.Plan)
	}
	if newer && r.Plan == nil && p.firstMention(r.Version) {
		p.tell(func(o *tether.Order) { o.WantPlan = true })
	}
}

func (c *Cluster) exited(p *process) {
	c.signalActivity()
	if err := p.surprise(); err != nil && !p.cmd.ProcessState.Success() {
		c.log.Error(err.Error())
	}
}

// follow starts the edges that a new plan adds, and stops those that it retires.
func (c *Cluster) follow(p *plan.Plan) {
	c.changing.Lock()
	defer c.changing.Unlock()
	if c.stopped || p.Version <= c.folder.Plan.Version {
		return
	}
	next := c.folder
	_, err := next.Adopt(p)
	if err == nil {
		c.mu.Lock()
		c.folder = next
		c.mu.Unlock()
		var added []unit.NodeID
		for i, n := range p.Nodes {
			switch id := unit.NodeID(i); {
			case n.State == plan.Retired:
				c.processes[id].end(syscall.SIGTERM)
			case c.processes[id] == nil:
				added = append(added, id)
			}
		}
		err = errors.Join(c.ports.takeAll(p), c.launch(added))
		c.giveOrders()
	}
	if err == nil && c.control != nil {
		err = c.publish()
	}
	if err != nil {
		c.log.Error("cannot follow the new plan", "version", p.Version, "error", err)
	}
}

// PID returns an edge's process id, or zero if it is not running.
func (c *Cluster) PID(edge string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if id, ok := placement.NodeNamed(c.folder.Plan, edge); ok && c.processes[id].running() {
		return c.processes[id].cmd.Process.Pid
	}
	return 0
}

// Stop ends every process, paused ones too.
func (c *Cluster) Stop() error {
	c.changing.Lock()
	defer c.changing.Unlock()
	if c.stopped {
		return nil
	}
	c.stopped = true
	var errs []error
	if c.control != nil {
		errs = append(errs, c.control.Close(), c.unpublish())
	}
	for _, p := range c.processes {
		p.letGo()
	}
	impatient := time.AfterFunc(stopPatience, func() {
		for _, p := range c.processes {
			p.end(syscall.SIGKILL)
		}
	})
	for _, p := range c.processes {
		p.wait()
	}
	impatient.Stop()
	c.ports.release()
	return errors.Join(append(errs, c.lock.Close())...)
}
