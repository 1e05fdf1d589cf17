package rig

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Installed returns the path of a program that .ci/run installs, and skips the test on a machine without it.
func Installed(t *testing.T, name string) string {
	t.Helper()
	for _, candidate := range []string{name, filepath.Join("/usr/sbin", name)} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	t.Skipf("%s is not installed", name)
	return ""
}

// Process is a program that runs until it ends, is signalled, or the test ends.
type Process struct {
	Pid int
	Log string // This file has all that it prints.

	t      *testing.T
	exited chan struct{}
	err    error
}

// Start runs a program in a process group of its own, so that its children end with it.
func Start(t *testing.T, program string, args ...string) *Process {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), filepath.Base(program)+".log"))
	Check(t, err)
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = append(os.Environ(), "XDG_CACHE_HOME="+filepath.Dir(Binary)) // A gateway keeps its Rx sessions there.
	Check(t, cmd.Start())
	p := &Process{Pid: cmd.Process.Pid, Log: log.Name(), t: t, exited: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		_ = p.Stop(syscall.SIGTERM) // Many programs count that as a failure.
		ShowLogs(t, p.Log)
	})
	return p
}

// Running reports whether the program has yet to end.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Signal signals the program and its children, unless it has ended.
func (p *Process) Signal(signal syscall.Signal) {
	if p.Running() {
		_ = syscall.Kill(-p.Pid, signal) // It may have just ended.
	}
}

// Stop signals the program, and returns how it ended.
func (p *Process) Stop(signal syscall.Signal) error {
	p.Signal(signal)
	p.Signal(syscall.SIGCONT)
	return p.Wait()
}

// Wait returns how the program ended, and kills it if it hangs.
func (p *Process) Wait() error {
	defer time.AfterFunc(Hung, func() { p.Signal(syscall.SIGKILL) }).Stop()
	<-p.exited
	return p.err
}

// Output is all that the program has printed.
func (p *Process) Output() string {
	text, _ := os.ReadFile(p.Log) // Start made it.
	return string(text)
}

// Await is Eventually, but gives up as soon as the program has ended.
func (p *Process) Await(ready func() error) {
	p.t.Helper()
	Eventually(p.t, func() error {
		running, err := p.Running(), ready()
		if err != nil && !running {
			p.t.Fatalf("the program has ended (%v): %v", p.err, err)
		}
		return err
	})
}

// AwaitOutput waits until the program has printed a text.
func (p *Process) AwaitOutput(text string) {
	p.t.Helper()
	p.Await(func() error { return Unless(strings.Contains(p.Output(), text), "%s does not have %q", p.Log, text) })
}

// AwaitListening waits until the program takes TCP connections at host:port.
func (p *Process) AwaitListening(address string) {
	p.t.Helper()
	p.Await(func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// ShowLogs prints the ends of the matching files if the test has failed.
func ShowLogs(t *testing.T, pattern string) {
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		if text, err := os.ReadFile(path); err == nil && t.Failed() {
			t.Logf("%s:\n%s", path, text[max(0, len(text)-4000):])
		}
	}
}
