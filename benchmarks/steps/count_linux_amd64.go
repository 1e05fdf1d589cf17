package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
)

// Virtual machines seldom have a counter of instructions. So the program runs a copy of itself, and single-steps that from each breakpoint.

const tracedVariable = "STEPS_TRACED"

func init() { runtime.LockOSThread() } //nolint:gochecknoinits // Only then does main keep the first thread, which is the traced one.

// marker is the traced copy's meter. The tracer knows its methods by their addresses.
type marker struct{}

func (*marker) begin() { runtime.Breakpoint() }

//go:noinline
func (*marker) pause() {}

//go:noinline
func (*marker) resume() {}

//go:noinline
func (*marker) end(kind string) { fmt.Println(kind) }

func countSteps(run func(meter)) (figures, error) {
	if os.Getenv(tracedVariable) != "" {
		debug.SetGCPercent(-1)
		run(new(marker))
		os.Exit(0)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	kinds, err := os.CreateTemp("", "steps")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(kinds.Name()) }()
	copied := exec.CommandContext(context.Background(), self, os.Args[1:]...) //nolint:gosec // It is this program.
	copied.Env, copied.Stdout, copied.Stderr = append(os.Environ(), tracedVariable+"=1", "GODEBUG=asyncpreemptoff=1"), kinds, os.Stderr
	copied.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	if err := copied.Start(); err != nil {
		return nil, err
	}
	steps, err := trace(copied.Process.Pid)
	if err != nil {
		return nil, err
	}
	names, err := os.ReadFile(kinds.Name())
	counted := figures{}
	for i, kind := range bytes.Split(names, []byte("\n"))[:len(steps)] {
		counted[string(kind)] = append(counted[string(kind)], steps[i])
	}
	return counted, err
}

func trace(pid int) (steps [][]float64, err error) {
	var status syscall.WaitStatus
	for started := false; ; started = true {
		if _, err := syscall.Wait4(pid, &status, 0, nil); err != nil || !status.Stopped() {
			return steps, err
		}
		if started && status.StopSignal() == syscall.SIGTRAP {
			run, err := follow(pid)
			if err != nil {
				return nil, err
			}
			steps = append(steps, summarise(run))
		}
		if err := syscall.PtraceCont(pid, 0); err != nil {
			return nil, err
		}
	}
}

// follow returns the address of each instruction of one step.
func follow(pid int) (run []uintptr, err error) {
	address := func(method any) uintptr { return reflect.ValueOf(method).Pointer() }
	pause, resume, end := address((*marker).pause), address((*marker).resume), address((*marker).end)
	var registers syscall.PtraceRegs
	for paused := false; ; {
		if err := syscall.PtraceSingleStep(pid); err != nil {
			return nil, err
		}
		if _, err := syscall.Wait4(pid, nil, 0, nil); err != nil {
			return nil, err
		}
		if err := syscall.PtraceGetRegs(pid, &registers); err != nil {
			return nil, err
		}
		switch at := uintptr(registers.Rip); {
		case at == end:
			return unpreempted(slices.Compact(run)), nil // A string instruction traps once for each item.
		case at == pause, at == resume:
			paused = at == pause
		case !paused:
			run = append(run, at)
		}
	}
}

// unpreempted leaves out the scheduler's turns, which only the tracer's slowness causes.
func unpreempted(run []uintptr) []uintptr {
	away := false
	return slices.DeleteFunc(run, func(at uintptr) bool {
		name := runtime.FuncForPC(at).Name()
		away = (away || strings.HasPrefix(name, "runtime.morestack")) && name != "gogo"
		return away || name == "gogo"
	})
}

// summarise counts a step's instructions, their cache lines and pages, and the core's files that they come from.
func summarise(run []uintptr) []float64 {
	lines, pages, files := map[uintptr]bool{}, map[uintptr]bool{}, map[string]bool{}
	for _, at := range run {
		lines[at/64], pages[at/4096] = true, true
		if f := runtime.FuncForPC(at); f != nil {
			if file, _ := f.FileLine(at); strings.Contains(file, "internal/core/") {
				files[file] = true
			}
		}
	}
	return []float64{float64(len(run)), float64(len(lines)), float64(len(pages)), float64(len(files))}
}
