// Package rig runs a real cluster, its gateways and other people's programs, for the tests on real processes.
package rig

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/client"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/host/bootmark"
	"headroom/internal/lab/local"
	"headroom/internal/lab/workload"
)

// Hung is how long to wait for what should take a moment, before calling it a hang.
const Hung = time.Minute

// Binary is headroom, which Main builds once for all tests.
var Binary string

// Main is the body of a package's TestMain. Any preparations run once Binary is built.
func Main(m *testing.M, preparations ...func()) {
	dir, err := os.MkdirTemp("", "headroom-tests")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	Binary = filepath.Join(dir, "headroom")
	if err := Build(".", Binary, "headroom/cmd/headroom"); err != nil {
		panic(err)
	}
	// The edges' boot marks need a folder in memory, and killed edges would leave theirs behind.
	if marks, err := os.MkdirTemp("/dev/shm", "headroom-tests"); err == nil && os.Setenv(bootmark.DirVariable, marks) == nil {
		defer func() { _ = os.RemoveAll(marks) }()
	}
	for _, prepare := range preparations {
		prepare()
	}
	m.Run()
}

// Build makes a program from a package or file of the module that a folder is in.
func Build(dir, program, source string, flags ...string) error {
	cmd := exec.Command("go", slices.Concat([]string{"build", "-trimpath", "-buildvcs=false", "-o", program}, flags, []string{source})...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=0")
	out, err := cmd.CombinedOutput()
	return Unless(err == nil, "building %s: %v\n%s", program, err, out)
}

// ReleasedSource unpacks a release from the repository's history, and returns its folder.
func ReleasedSource(t *testing.T, commit string) string {
	t.Helper()
	dir := t.TempDir()
	if out, err := Run("sh", "-c", `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -xC "$1"`, commit, dir); err != nil {
		t.Skipf("this checkout's history does not reach %s: %s", commit, out)
	}
	return dir
}

// Check ends the test if there is an error.
func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Unless makes an error of a condition that does not hold.
func Unless(holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// Poll repeats f until it succeeds or Hung has passed, and returns its last error.
func Poll(f func() error) error {
	for deadline := time.Now().Add(Hung); ; time.Sleep(20 * time.Millisecond) {
		if err := f(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Eventually ends the test if Poll fails.
func Eventually(t *testing.T, f func() error) {
	t.Helper()
	Check(t, Poll(f))
}

// FreeAddress returns a host:port on loopback. The host is drawn from millions, so that nothing takes the port before it is used, or between two uses.
func FreeAddress(t *testing.T) string {
	t.Helper()
	l, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), 1+rand.N(250), 1+rand.N(250)))
	Check(t, err)
	Check(t, l.Close())
	return l.Addr().String()
}

// WriteFile saves a text in a new folder, and returns its path.
func WriteFile(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	Check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// Run runs a program to its end, and returns all that it printed.
func Run(program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Hung)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s", filepath.Base(program), strings.Join(args, " "), err, out)
	}
	return string(out), err
}

// Cluster is a local cluster, none of whose edges may crash.
type Cluster struct {
	*local.Cluster
	Dir string
	t   *testing.T
}

// failer fails its test with whatever is written to it.
type failer struct{ t *testing.T }

func (f failer) Write(line []byte) (int, error) {
	f.t.Error(string(line))
	return len(line), nil
}

// StartCluster runs a topology or an inventory, given as YAML, until the test ends. It returns once every edge can admit.
func StartCluster(t *testing.T, yaml string) *Cluster {
	t.Helper()
	network, err := routing.Parse("network.yaml", []byte(yaml))
	Check(t, err)
	dir := t.TempDir()
	return &Cluster{StartLocal(t, dir, Binary, network), dir, t}
}

// StartLocal runs a network in a folder with some build of headroom, until the test ends. An edge that crashes fails the test.
func StartLocal(t *testing.T, dir, program string, network *topology.Topology) *local.Cluster {
	t.Helper()
	t.Cleanup(func() { ShowLogs(t, filepath.Join(dir, "nodes", "*", "edge.log")) })
	ctx, cancel := context.WithTimeout(t.Context(), Hung)
	defer cancel()
	crashes := slog.New(slog.NewTextHandler(failer{t}, &slog.HandlerOptions{Level: slog.LevelError}))
	c, err := local.Start(ctx, local.Config{Dir: dir, Topology: network, Binary: program, Log: crashes})
	Check(t, err)
	t.Cleanup(func() { Check(t, c.Stop()) })
	return c
}

// API returns the URL of an edge.
func (c *Cluster) API(edge string) string {
	c.t.Helper()
	for _, e := range c.Edges() {
		if e.ID == edge {
			return e.API
		}
	}
	c.t.Fatalf("the cluster has no edge %s", edge)
	return ""
}

// Client connects straight to an edge.
func (c *Cluster) Client(edge string) *client.Client {
	c.t.Helper()
	return Connect(c.t, c.API(edge), client.Options{Patience: Hung})
}

// Connect makes a client that lasts as long as the test.
func Connect(t *testing.T, address string, options client.Options) *client.Client {
	t.Helper()
	c, err := client.New(address, options)
	Check(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// Do does a fault, as 'headroom fault' would.
func (c *Cluster) Do(action workload.Action, target string) {
	c.t.Helper()
	Check(c.t, c.Fault(c.t.Context(), workload.Event{Action: action, Target: target}))
}

// Headroom runs a command with the cluster's folder, and returns all that it printed. It must succeed.
func (c *Cluster) Headroom(args ...string) string {
	c.t.Helper()
	out, err := Run(Binary, append(args, "--dir", c.Dir)...)
	Check(c.t, err)
	return out
}

// Gateway is a running 'headroom gateway'.
type Gateway struct {
	*Process
	Address string // host:port
	URL     string
}

// StartGateway runs a gateway of the cluster on loopback, with any further flags, and returns once it serves.
func (c *Cluster) StartGateway(flags ...string) *Gateway {
	c.t.Helper()
	return c.StartGatewayAt(FreeAddress(c.t), flags...)
}

// StartGatewayAt is StartGateway at a host:port, such as that of one which has been killed.
func (c *Cluster) StartGatewayAt(address string, flags ...string) *Gateway {
	c.t.Helper()
	g := &Gateway{Start(c.t, Binary, slices.Concat([]string{"gateway", "--dir", c.Dir, "--listen", address}, flags)...), address, "http://" + address}
	g.Await(func() error {
		answer, err := http.Get(g.URL + "/healthz")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		return Unless(answer.StatusCode == http.StatusOK, "the gateway's health is %s", answer.Status)
	})
	return g
}
