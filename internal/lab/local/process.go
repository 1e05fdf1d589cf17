package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/host/tether"
)

const logFile = "edge.log"

// process is one run of one edge.
type process struct {
	dir    string
	cmd    *exec.Cmd
	stdin  io.WriteCloser
	exited chan struct{}
	orders chan tether.Order // holds the newest one not yet written

	mu      sync.Mutex
	order   tether.Order
	report  tether.Report
	changed chan struct{} // closed and replaced at each report
	newest  plan.Version  // that it has been asked for
	paused  bool
	doomed  bool // its exit was asked for
}

// watcher hears of a process's reports, and then of its exit.
type watcher interface {
	reported(p *process, r tether.Report)
	exited(p *process)
}

func startProcess(binary, dir string, env []string, first tether.Order, w watcher) (*process, error) {
	log, err := os.OpenFile(filepath.Join(dir, logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the edge's folder %s is gone; 'headroom cert issue' makes it again", dir)
	}
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &process{
		dir:     dir,
		cmd:     exec.Command(binary, "edge", "--dir", dir, "--"+tether.Flag),
		exited:  make(chan struct{}),
		orders:  make(chan tether.Order, 1),
		changed: make(chan struct{}),
	}
	p.cmd.Env, p.cmd.Stderr, p.cmd.SysProcAttr = env, log, childAttributes()
	if p.stdin, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	stdout, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.tell(func(o *tether.Order) { *o = first })
	started := make(chan error)
	go func() {
		// Linux ties the child's life to the thread that started it, not to the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.cmd.Start()
		started <- err
		if err != nil {
			return
		}
		go p.write()
		go p.read(stdout, w)
		_ = p.cmd.Wait()
		close(p.exited)
		w.exited(p)
	}()
	return p, <-started
}

func (p *process) write() {
	for encoder := json.NewEncoder(p.stdin); ; {
		select {
		case o := <-p.orders:
			_ = encoder.Encode(o) // fails only if the process is gone
		case <-p.exited:
			return
		}
	}
}

func (p *process) read(from io.Reader, w watcher) {
	for decoder := json.NewDecoder(from); ; {
		var r tether.Report
		if decoder.Decode(&r) != nil {
			return
		}
		p.mu.Lock()
		p.report = r
		p.report.Plan = nil
		close(p.changed)
		p.changed = make(chan struct{})
		p.mu.Unlock()
		w.reported(p, r)
	}
}

// tell changes the standing order. It never blocks, as the process may be paused.
func (p *process) tell(change func(*tether.Order)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	serial := p.order.Serial
	change(&p.order)
	p.order.Serial = serial + 1
	select {
	case <-p.orders:
	default:
	}
	p.orders <- p.order
}

// obeyed waits until the standing order is in force, or the process is paused or gone.
func (p *process) obeyed(ctx context.Context) error {
	for {
		p.mu.Lock()
		done, changed := p.paused || p.report.Serial == p.order.Serial, p.changed
		p.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-changed:
		case <-p.exited:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// listening waits until a new process has opened its ports, which is when it first reports.
// It fails if the process exits instead.
func (p *process) listening(ctx context.Context) error {
	if err := p.obeyed(ctx); err != nil || p.running() {
		return err
	}
	return p.surprise()
}

func (p *process) lastReport() tether.Report {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.report
}

// running may be asked of nil, which stands for an edge that has not been started.
func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// firstMention reports true once for each new version of the plan.
func (p *process) firstMention(v plan.Version) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := v > p.newest
	p.newest = max(p.newest, v)
	return first
}

// end sends a signal that ends the process, without waiting for it.
func (p *process) end(signal syscall.Signal) {
	p.doom(func() error { return p.cmd.Process.Signal(signal) })
}

// letGo closes the tether. The process then stops cleanly, but hands its work to nobody.
func (p *process) letGo() { p.doom(p.stdin.Close) }

func (p *process) doom(how func() error) {
	if !p.running() {
		return
	}
	p.mu.Lock()
	p.doomed = true
	p.mu.Unlock()
	_ = how() // fails only if the process is gone
	p.resume()
}

func (p *process) wait() {
	if p != nil {
		<-p.exited
	}
}

// pause returns once every thread has stopped, and reports whether they had been running.
func (p *process) pause(ctx context.Context) (bool, error) {
	p.mu.Lock()
	was := p.paused
	p.paused = true
	p.mu.Unlock()
	if was {
		return false, nil
	}
	_ = p.cmd.Process.Signal(syscall.SIGSTOP) // fails only if the process is gone
	for tick := time.Tick(time.Millisecond); p.running() && !hasStopped(p.cmd.Process.Pid); {
		select {
		case <-tick:
		case <-ctx.Done():
			return true, ctx.Err()
		}
	}
	return true, nil
}

func (p *process) resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paused = false
	_ = p.cmd.Process.Signal(syscall.SIGCONT)
}

// surprise explains an exit that nobody asked for, and is otherwise nil.
func (p *process) surprise() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.doomed {
		return nil
	}
	path := filepath.Join(p.dir, logFile)
	text, _ := os.ReadFile(path)
	lines := bytes.Split(bytes.TrimSpace(text), []byte("\n"))
	return fmt.Errorf("%s exited (%v); %s ends with: %s", filepath.Base(p.dir), p.cmd.ProcessState, path, lines[len(lines)-1])
}
