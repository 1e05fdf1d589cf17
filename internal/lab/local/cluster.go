// Package local runs a cluster, or this machine's part of one, with one process for each edge,
// and does faults to it. It is behind `headroom up`, `headroom fault` and `headroom bench`.
package local

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/tether"
)

// stopPatience is how long edges get to stop cleanly.
const stopPatience = 10 * time.Second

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
	partial  bool // it belongs to a Part
	log      *slog.Logger
	lock     io.Closer
	control  io.Closer
	activity chan struct{} // signalled when a process reports or exits

	// changing is held throughout a fault, a change of plan or the stop.
	changing sync.Mutex
	ports    loopback.Claims
	cuts     cuts
	delays   map[unit.NodeID]time.Duration
	stopped  bool

	// These are written with both locks held, so either is enough to read them.
	mu        sync.Mutex
	folder    nodedir.Cluster
	processes map[unit.NodeID]*process
	fetching  plan.Version // the highest that a node has been asked for
}

// Start founds a cluster if the folder is missing or empty, and otherwise resumes the one there.
// It returns once every edge can admit. The context bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := newCluster(config)
	if err != nil {
		return nil, err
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

func newCluster(config Config) (c *Cluster, err error) {
	c = &Cluster{
		binary:    config.Binary,
		log:       cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		activity:  make(chan struct{}, 1),
		ports:     loopback.Claims{},
		delays:    map[unit.NodeID]time.Duration{},
		processes: map[unit.NodeID]*process{},
	}
	if c.binary == "" {
		c.binary, err = os.Executable()
	}
	return c, err
}

func (c *Cluster) start(ctx context.Context, dir string, config Config) error {
	folder, err := c.open(dir, config.Topology)
	if err != nil {
		return err
	}
	c.folder = *folder
	c.changing.Lock()
	err = errors.Join(c.unpublish(), c.launch(folder.Plan.Unretired()))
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

// launch starts edges that are not running. The caller holds c.changing.
func (c *Cluster) launch(ids []unit.NodeID) error {
	env := os.Environ()
	if !c.partial {
		// Each of a whole cluster would otherwise size its threads and its collector for the whole machine.
		env = append([]string{"GOMAXPROCS=2"}, env...)
	}
	return nodedir.EachNode(ids, func(id unit.NodeID) error {
		p, err := startProcess(c.binary, c.folder.NodeDir(id), env, c.orderFor(id), c)
		if err == nil {
			c.mu.Lock()
			c.processes[id] = p
			c.mu.Unlock()
		}
		return err
	})
}

func (c *Cluster) signalActivity() {
	select {
	case c.activity <- struct{}{}:
	default:
	}
}

func (c *Cluster) reported(p *process, r tether.Report) {
	c.signalActivity()
	if r.Plan != nil {
		p.tell(func(o *tether.Order) { o.WantPlan = false })
	}
	if r.Plan != nil && !r.Plan.Outline {
		go c.follow(r.Plan)
	}
	if c.lacks(r.Version) && r.Plan == nil && p.firstMention(r.Version) {
		c.fetchPlan(p, r.Version)
	}
}

func (c *Cluster) lacks(v plan.Version) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return v > c.folder.Plan.Version && !c.partial
}

// fetchPlan asks the first node that names a version at once, and the others only if that brings nothing.
// A copy from each of hundreds would hold up their requests, and this process's.
func (c *Cluster) fetchPlan(from *process, v plan.Version) {
	patience := time.Second
	c.mu.Lock()
	if v > c.fetching {
		c.fetching, patience = v, 0
	}
	c.mu.Unlock()
	time.AfterFunc(patience, func() {
		if c.lacks(v) {
			from.tell(func(o *tether.Order) { o.WantPlan = true })
		}
	})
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
	if c.stopped || !p.Supersedes(c.folder.Plan) {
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
		err = errors.Join(c.ports.TakeAll(p), c.launch(added))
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
	if id, ok := c.folder.NodeNamed(edge); ok && c.processes[id].running() {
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
	ids := slices.Collect(maps.Keys(c.processes))
	awaitExits(c.tellAll(ids, (*process).letGo))
	// An edge that has closed its log needs no mark, which would take memory until the next reboot.
	errs = append(errs, c.endBoots(slices.DeleteFunc(ids, func(id unit.NodeID) bool { return !c.processes[id].cmd.ProcessState.Success() })))
	c.ports.Release()
	if !c.partial {
		errs = append(errs, c.lock.Close())
	}
	return errors.Join(errs...)
}
