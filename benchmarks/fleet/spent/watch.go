//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// machine is what one machine's watcher saw.
type machine struct {
	Nodes     []string
	Cores     int
	Processor string
	Reached   map[stage]time.Duration // since the command began
	Trace     counters                // what the trace added
	Samples   map[owner]map[activity]time.Duration
}

// stage is a point of a run, which 'headroom bench' marks by a line.
type stage string

const (
	arrived     stage = "arrived"
	ready       stage = "ready"
	placed      stage = "placed"
	traceBegun  stage = "trace begun"
	traceEnded  stage = "trace ended"
	allReadBack stage = "read back"
)

var stageLines = map[stage]*regexp.Regexp{
	arrived:     regexp.MustCompile(`^Waiting for the other parts`),
	ready:       regexp.MustCompile(`^Waited .* for the edges to be ready`),
	placed:      regexp.MustCompile(`^Placed .* standing`),
	traceBegun:  regexp.MustCompile(`^ *\d+ s `),
	traceEnded:  regexp.MustCompile(`^Reading back`),
	allReadBack: regexp.MustCompile(`^Read back`),
}

// counters only grow. Times of cores are summed over the machine's cores.
type counters struct {
	Elapsed                         time.Duration
	Busy, Stolen, DiskWait, Idle    time.Duration
	NodesQueued                     time.Duration // The nodes' threads were ready to run, but had no core.
	NodesSwitches, Flushes, Packets uint64
}

func (c counters) minus(b counters) counters {
	return counters{
		c.Elapsed - b.Elapsed, c.Busy - b.Busy, c.Stolen - b.Stolen, c.DiskWait - b.DiskWait, c.Idle - b.Idle,
		c.NodesQueued - b.NodesQueued, c.NodesSwitches - b.NodesSwitches, c.Flushes - b.Flushes, c.Packets - b.Packets,
	}
}

// watch runs a command and passes on its output. It does no work between the trace's first second and its end.
func watch(file string, command []string) error {
	sampler, err := newSampler()
	if err != nil {
		return err
	}
	cmd := exec.Command(command[0], command[1:]...)
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return err
	}
	w := &watcher{began: time.Now(), sampler: sampler, bench: cmd.Process.Pid, machine: machine{Reached: map[stage]time.Duration{}}}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		fmt.Println(lines.Text())
		for s, line := range stageLines {
			if _, seen := w.Reached[s]; !seen && line.MatchString(lines.Text()) {
				err = errors.Join(err, w.reach(s))
			}
		}
	}
	ended := cmd.Wait()
	text, encoded := json.Marshal(w.machine)
	return errors.Join(ended, err, encoded, os.WriteFile(file, text, 0o644))
}

type watcher struct {
	machine
	began   time.Time
	sampler *sampler
	bench   int
	nodes   []procfs.Proc
	before  counters
}

func (w *watcher) reach(s stage) (err error) {
	w.Reached[s] = time.Since(w.began)
	switch s {
	case ready:
		return w.findNodes()
	case traceBegun:
		w.before, err = w.count()
		return errors.Join(err, w.sampler.start())
	case traceEnded:
		after, err := w.count()
		w.Trace = after.minus(w.before)
		w.Samples = w.sampler.stop(w.ownerOf)
		return err
	}
	return nil
}

func (w *watcher) ownerOf(pid int) owner {
	switch {
	case pid == w.bench:
		return generator
	case slices.ContainsFunc(w.nodes, func(p procfs.Proc) bool { return p.PID == pid }):
		return node
	}
	return others
}

// findNodes finds the processes that the bench has started.
func (w *watcher) findNodes() error {
	all, err := procfs.AllProcs()
	for _, p := range all {
		stat, _ := p.Stat()
		args, _ := p.CmdLine()
		if at := slices.Index(args, "--dir"); stat.PPID == w.bench && at >= 0 {
			w.nodes, w.Nodes = append(w.nodes, p), append(w.Nodes, filepath.Base(args[at+1]))
		}
	}
	if err != nil {
		return err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	cores, err := proc.CPUInfo()
	if err == nil {
		w.Cores, w.Processor = len(cores), cores[0].ModelName
	}
	return err
}

func (w *watcher) count() (c counters, err error) {
	proc, procErr := procfs.NewDefaultFS()
	block, blockErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, blockErr); err != nil {
		return c, err
	}
	c.Elapsed = time.Since(w.began)
	stat, statErr := proc.Stat()
	cpu := stat.CPUTotal
	c.Busy = seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ)
	c.Stolen, c.DiskWait, c.Idle = seconds(cpu.Steal), seconds(cpu.Iowait), seconds(cpu.Idle)
	disks, diskErr := block.ProcDiskstats()
	for _, d := range disks {
		c.Flushes += d.FlushRequestsCompleted
	}
	devices, netErr := proc.NetDev()
	delete(devices, "lo")
	c.Packets = devices.Total().TxPackets
	for _, p := range w.nodes {
		threads, _ := procfs.AllThreads(p.PID) // A fault may have ended the node.
		for _, t := range threads {
			s, _ := t.Schedstat()
			c.NodesQueued += time.Duration(s.WaitingNanoseconds)
			c.NodesSwitches += s.RunTimeslices
		}
	}
	return c, errors.Join(statErr, diskErr, netErr)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
