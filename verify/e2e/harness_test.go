package e2e

import (
	"bytes"
	"context"
	"errors"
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
	"headroom/internal/lab/local"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

const hung = rig.Hung

// These tests use the rig's functions on almost every line, so they have short names here.
var (
	binary string

	check, unless    = rig.Check, rig.Unless
	poll, eventually = rig.Poll, rig.Eventually
)

func TestMain(m *testing.M) { rig.Main(m, func() { binary = rig.Binary }) }

// build makes the headroom program of the module that a folder is in.
func build(dir, program string, flags ...string) error {
	return rig.Build(dir, program, "headroom/cmd/headroom", flags...)
}

// noForks holds up other tests' new processes until its result is called. One that was forked while
// this process held a file's lock would keep that lock until it had started its program.
func noForks() (allow func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}

func logHas(path, text string) error {
	log, err := os.ReadFile(path)
	return errors.Join(err, unless(bytes.Contains(log, []byte(text)), "%s does not have %q", path, text))
}

// headroom runs a command to its end, and returns all that it printed.
func headroom(args ...string) (string, error) {
	return rig.Run(binary, args...)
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
		rig.ShowLogs(t, b.log)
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

func connect(t *testing.T, address string, options client.Options) *client.Client {
	t.Helper()
	options.Patience = hung
	return rig.Connect(t, address, options)
}

// cluster is a local cluster, none of whose edges may crash.
type cluster struct {
	*local.Cluster
	t       *testing.T
	dir     string
	names   []string
	clients map[string]*client.Client
}

func startCluster(t *testing.T, network *topology.Topology) *cluster {
	t.Helper()
	return startClusterIn(t, t.TempDir(), binary, network)
}

func startClusterIn(t *testing.T, dir, program string, network *topology.Topology) *cluster {
	t.Helper()
	c := &cluster{Cluster: rig.StartLocal(t, dir, program, network), t: t, dir: dir, clients: map[string]*client.Client{}}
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
