//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/lab/local"
)

// The cluster starts this program in place of each edge, with these set.
const (
	binaryVariable = "EDGE_BENCHMARK_BINARY"
	coreVariable   = "EDGE_BENCHMARK_CORE"
)

// rig is a running cluster, and a client of the measured edge.
type rig struct {
	options
	network *topology.Topology
	folder  string
	cluster *local.Cluster
	client  *client.Client
}

func newRig(ctx context.Context, o options) (*rig, error) {
	if err := leaveCore(o.core); err != nil {
		return nil, err
	}
	if err := errors.Join(os.Setenv(binaryVariable, o.binary), os.Setenv(coreVariable, strconv.Itoa(o.core))); err != nil {
		return nil, err
	}
	folder, err := os.MkdirTemp(o.dir, "edge-benchmark")
	if err != nil {
		return nil, err
	}
	r := &rig{options: o, network: network(o.classes), folder: folder}
	r.network.TrustDisk = o.trustDisk()
	if r.cluster, err = local.Start(ctx, local.Config{Dir: folder, Topology: r.network}); err == nil {
		r.client, err = r.dial()
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *rig) dial() (*client.Client, error) {
	return client.New(r.addresses()[measured], client.Options{})
}

func (r *rig) addresses() map[string]string {
	addresses := map[string]string{}
	for _, e := range r.cluster.Edges() {
		addresses[e.ID] = e.API
	}
	return addresses
}

func (r *rig) close() {
	var err error
	if r.client != nil {
		err = r.client.Close()
	}
	if r.cluster != nil {
		err = errors.Join(err, r.cluster.Stop())
	}
	if err = errors.Join(err, os.RemoveAll(r.folder)); err != nil {
		log.Print(err)
	}
}

// leaveCore keeps this process, and those that it starts, off a core.
func leaveCore(core int) error {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return err
	}
	cores.Clear(core)
	threads, err := procfs.AllThreads(os.Getpid())
	for _, t := range threads {
		err = errors.Join(err, unix.SchedSetaffinity(t.PID, &cores))
	}
	return err
}

// becomeEdge pins before the edge starts, so that it finds what it would on a one-core machine.
func becomeEdge(binary string) error {
	if slices.ContainsFunc(os.Args, func(arg string) bool { return filepath.Base(arg) == measured }) {
		return syscall.Exec("/usr/bin/taskset", slices.Concat([]string{"taskset", "-c", os.Getenv(coreVariable), binary}, os.Args[1:]), oneCoreEnvironment())
	}
	return syscall.Exec(binary, slices.Concat([]string{binary}, os.Args[1:]), os.Environ())
}

func oneCoreEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "GOMAXPROCS=") })
}

// resources is what the measured edge has used so far.
type resources struct {
	at              time.Time
	cpuSeconds      float64
	stolenSeconds   float64 // from its core, by the host of a virtual machine
	memoryMiB, peak float64
}

func (r *rig) resources() (resources, error) {
	p, err := procfs.NewProc(r.cluster.PID(measured))
	if err != nil {
		return resources{}, fmt.Errorf("the edge is gone: %w", err)
	}
	status, err := p.NewStatus()
	cpu, cpuErr := cpuTime(p.PID)
	machine, statErr := machineStat()
	err = errors.Join(err, cpuErr, statErr)
	return resources{time.Now(), cpu.Seconds(), machine.CPU[int64(r.core)].Steal, float64(status.VmRSS) / (1 << 20), float64(status.VmHWM) / (1 << 20)}, err
}

// cpuTime reads a process's CPU clock, which is exact where /proc counts in ticks of 10 ms.
func cpuTime(pid int) (time.Duration, error) {
	var cpu unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|2), &cpu)
	return time.Duration(cpu.Nano()), err
}

func machineStat() (procfs.Stat, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return fs.Stat()
}
