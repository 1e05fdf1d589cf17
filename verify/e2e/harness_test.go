package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/host/bootmark"
	"headroom/internal/lab/local"
	"headroom/internal/lab/workload"
)

// hung is how long to wait for what should take a moment, before calling it a hang.
const hung = time.Minute

// binary is headroom, built once for all tests.
var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "headroom-e2e")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	binary = filepath.Join(dir, "headroom")
	if err := build(".", binary); err != nil {
		panic(err)
	}
	// The edges' boot marks need a folder in memory, and killed edges would leave theirs behind.
	if marks, err := os.MkdirTemp("/dev/shm", "headroom-e2e"); err == nil && os.Setenv(bootmark.DirVariable, marks) == nil {
		defer func() { _ = os.RemoveAll(marks) }()
	}
	m.Run()
}

// build makes the headroom program of the module that a folder is in.
func build(dir, program string, flags ...string) error {
	cmd := exec.Command("go", slices.Concat([]string{"build", "-trimpath", "-buildvcs=false", "-o", program}, flags, []string{"headroom/cmd/headroom"})...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=0")
	out, err := cmd.CombinedOutput()
	return unless(err == nil, "building %s: %v\n%s", program, err, out)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// noForks holds up other tests' new processes until its result is called. One that was forked while
// this process held a file's lock would keep that lock until it had started its program.
func noForks() (allow func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}

// poll repeats f until it succeeds, and otherwise returns its last error.
func poll(f func() error) error {
	for deadline := time.Now().Add(hung); ; time.Sleep(20 * time.Millisecond) {
		if err := f(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func eventually(t *testing.T, f func() error) {
	t.Helper()
	check(t, poll(f))
}

// unless makes an error of a condition that does not hold.
func unless(holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func logHas(path, text string) error {
	log, err := os.ReadFile(path)
	return errors.Join(err, unless(bytes.Contains(log, []byte(text)), "%s does not have %q", path, text))
}

// headroom runs a command to its end, and returns all that it printed.
func headroom(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), hung)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("headroom %s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

func succeeds(t *testing.T, args ...string) string {
	t.Helper()
	out, err := headroom(args...)
	check(t, err)
	return out
}

// saved is what a command that must succeed would write to a file. That leaves out its notes.
func saved(t *testing.T, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), hung)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	check(t, err)
	return string(out)
}

func fails(t *testing.T, message string, args ...string) {
	t.Helper()
	if out, err := headroom(args...); err == nil || !strings.Contains(out, message) {
		t.Errorf("headroom %v should fail with %q; got %v: %s", args, message, err, out)
	}
}

// background is a command that runs until it is signalled, or the test ends.
type background struct {
	*exec.Cmd
	log string
}

func spawn(t *testing.T, args ...string) *background {
	t.Helper()
	return spawnWith(t, func(*background) {}, args...)
}

// spawnWith lets the caller change the command before it starts.
func spawnWith(t *testing.T, change func(*background), args ...string) *background {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	check(t, err)
	defer log.Close()
	b := &background{exec.Command(binary, args...), log.Name()}
	b.Stdout, b.Stderr = log, log
	change(b)
	check(t, b.Start())
	t.Cleanup(func() {
		_ = b.stop(syscall.SIGTERM)
		showLogs(t, b.log)
	})
	return b
}

func (b *background) stop(signal syscall.Signal) error {
	err := b.Process.Signal(signal)
	_ = b.Process.Signal(syscall.SIGCONT) // it may be paused, or gone by now
	return errors.Join(err, b.exit())
}

// exit waits for the command to end, and kills it if it hangs.
func (b *background) exit() error {
	defer time.AfterFunc(hung, func() { _ = b.Process.Kill() }).Stop()
	return b.Wait()
}

// showLogs prints the ends of the matching files if the test has failed.
func showLogs(t *testing.T, pattern string) {
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		if text, err := os.ReadFile(path); err == nil && t.Failed() {
			t.Logf("%s:\n%s", path, text[max(0, len(text)-4000):])
		}
	}
}

func connect(t *testing.T, address string, options client.Options) *client.Client {
	t.Helper()
	options.Patience = hung
	c, err := client.New(address, options)
	check(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// cluster is a local cluster, none of whose edges may crash.
type cluster struct {
	*local.Cluster
	t       *testing.T
	dir     string
	names   []string
	clients map[string]*client.Client
}

// failer fails its test with whatever is written to it.
type failer struct{ t *testing.T }

func (f failer) Write(line []byte) (int, error) {
	f.t.Error(string(line))
	return len(line), nil
}

func startCluster(t *testing.T, network *topology.Topology) *cluster {
	t.Helper()
	return startClusterIn(t, t.TempDir(), binary, network)
}

func startClusterIn(t *testing.T, dir, program string, network *topology.Topology) *cluster {
	t.Helper()
	c := &cluster{t: t, dir: dir, clients: map[string]*client.Client{}}
	t.Cleanup(func() { showLogs(t, c.logOf("*")) })
	ctx, cancel := context.WithTimeout(t.Context(), hung)
	defer cancel()
	var err error
	c.Cluster, err = local.Start(ctx, local.Config{
		Dir: c.dir, Topology: network, Binary: program,
		Log: slog.New(slog.NewTextHandler(failer{t}, &slog.HandlerOptions{Level: slog.LevelError})),
	})
	check(t, err)
	t.Cleanup(func() { check(t, c.Stop()) })
	for _, e := range c.Edges() {
		c.names, c.clients[e.ID] = append(c.names, e.ID), connect(t, e.API, client.Options{})
	}
	return c
}

func (c *cluster) folderOf(edge string) string { return filepath.Join(c.dir, "nodes", edge) }

func (c *cluster) logOf(edge string) string { return filepath.Join(c.folderOf(edge), "edge.log") }

func (c *cluster) do(action workload.Action, target string) {
	c.t.Helper()
	check(c.t, c.Fault(c.t.Context(), workload.Event{Action: action, Target: target}))
}

func (c *cluster) awaitReady() error {
	ctx, cancel := context.WithTimeout(c.t.Context(), hung)
	defer cancel()
	return c.AwaitReady(ctx)
}

func (c *cluster) state(edge string) (*v1.GetEdgeResponse, error) {
	return c.clients[edge].Status.GetEdge(c.t.Context(), &v1.GetEdgeRequest{})
}

// link asks one edge who holds a link. The question may be passed to a paused leader, and so
// is not waited on for long.
func (c *cluster) link(through, id string) (*v1.GetLinkResponse, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	return c.clients[through].Status.GetLink(ctx, &v1.GetLinkRequest{Id: id})
}

// awaitBackups returns once an edge's backups have all that it has acknowledged.
func (c *cluster) awaitBackups(edge string) {
	c.t.Helper()
	time.Sleep(500 * time.Millisecond) // a backup counts as caught up while it lags by less
	eventually(c.t, func() error {
		state, err := c.state(edge)
		behind := slices.ContainsFunc(state.GetBackups(), func(b *v1.Backup) bool { return !b.CaughtUp })
		return errors.Join(err, unless(!behind, "the backups of %s are behind", edge))
	})
}
