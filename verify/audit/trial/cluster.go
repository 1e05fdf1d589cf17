package trial

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
)

// cluster is a running `headroom up`.
type cluster struct {
	binary, dir, topology string
	up                    *exec.Cmd
	said                  strings.Builder // by up, to be read once it has stopped
	clones                []*exec.Cmd
	marks                 []string // the clones' run folders
	access                traffic.Access
	launcher              string    // the file that up runs from, and starts each node from
	releases              *releases // nil unless it is upgraded
	gateways              map[string]*program
}

func newCluster(binary, dir string) *cluster {
	return &cluster{
		binary: binary, launcher: binary, dir: filepath.Join(dir, "cluster"), topology: filepath.Join(dir, "topology.json"),
		access:   traffic.Access{URLs: map[string]string{}, Tokens: map[string]string{}, Gateways: map[string]string{}, Rx: map[string]string{}},
		gateways: map[string]*program{},
	}
}

// start founds the cluster without its tenants. They come later, so that an empty disk knows nothing of them.
func (c *cluster) start(ctx context.Context, network history.Network) error {
	network.Tenants = nil
	if err := c.describe(network); err != nil {
		return err
	}
	c.up = exec.Command(c.launcher, "up", "--topology", c.topology, "--dir", c.dir)
	c.up.Stderr = io.MultiWriter(os.Stderr, &c.said)
	if err := c.up.Start(); err != nil {
		return err
	}
	for deadline := time.Now().Add(30 * time.Second); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		var ready struct {
			Edges []struct{ ID, API, StandbyAPI string }
		}
		if text, err := os.ReadFile(filepath.Join(c.dir, "cluster.json")); err == nil && json.Unmarshal(text, &ready) == nil {
			for _, edge := range ready.Edges {
				c.access.URLs[edge.ID], c.access.URLs[history.StandbyOf(edge.ID)] = edge.API, edge.StandbyAPI
			}
			return nil
		}
	}
	return errors.Join(errors.New("headroom up did not become ready"), c.stop())
}

func (c *cluster) stop() error {
	for _, clone := range c.clones {
		_ = clone.Process.Kill() // the trial is over, and one that has exited shows in the record
		_ = clone.Wait()
	}
	for _, gateway := range c.gateways {
		gateway.kill()
	}
	for _, marks := range c.marks {
		_ = os.RemoveAll(marks) // a few bytes, which a reboot removes too
	}
	return errors.Join(c.up.Process.Signal(syscall.SIGTERM), c.up.Wait())
}

var exitLine = regexp.MustCompile(`([\w-]+) exited \((.*?)\);`)

// exits are those that a stopped cluster has told of.
func (c *cluster) exits() (exits []history.Exit) {
	for _, line := range exitLine.FindAllStringSubmatch(c.said.String(), -1) {
		exits = append(exits, history.Exit{Node: line[1], Status: line[2]})
	}
	for _, gateway := range c.gateways {
		exits = append(exits, gateway.exits...)
	}
	return exits
}

func (c *cluster) describe(network history.Network) error {
	text, err := network.Topology()
	if err != nil {
		return err
	}
	return os.WriteFile(c.topology, text, 0o644)
}

func (c *cluster) command(args ...string) error {
	if out, err := exec.Command(c.binary, slices.Concat(args, []string{"--dir", c.dir})...).CombinedOutput(); err != nil {
		return fmt.Errorf("headroom %v: %w: %s", args, err, out)
	}
	return nil
}

func (c *cluster) apply(network history.Network) error {
	if err := c.describe(network); err != nil {
		return err
	}
	return c.command("apply", c.topology, "--yes")
}

func (c *cluster) logs(edge string) string { return filepath.Join(c.folder(edge), "data", "log") }

// snapshot keeps a paused edge's logs, as a storage snapshot would.
func (c *cluster) snapshot(edge string) error {
	return os.CopyFS(filepath.Join(c.dir, "snapshot-"+edge), os.DirFS(c.logs(edge)))
}

// rollBack puts the snapshot back inside the data folder, which stays on its machine.
func (c *cluster) rollBack(edge string) error {
	return errors.Join(os.RemoveAll(c.logs(edge)), os.Rename(filepath.Join(c.dir, "snapshot-"+edge), c.logs(edge)))
}

// corrupt flips one byte in every 16 KiB of a killed edge's logs, so that live records are hit.
func (c *cluster) corrupt(edge string) error {
	files, err := filepath.Glob(filepath.Join(c.logs(edge), "*", "*"))
	if err != nil || len(files) == 0 {
		return errors.Join(err, fmt.Errorf("no logs in %s", c.logs(edge)))
	}
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		for i := 5000; i < len(content); i += 16 << 10 {
			content[i] ^= 0x55
		}
		if err := os.WriteFile(file, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// timeSyncs times a small write and sync beside the edges' data, until ctx ends.
func timeSyncs(ctx context.Context, dir string) ([]time.Duration, error) {
	file, err := os.Create(filepath.Join(dir, "sync-probe"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var times []time.Duration
	for block := make([]byte, 512); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		start := time.Now()
		if _, err := file.WriteAt(block, 0); err != nil {
			return nil, err
		}
		if err := file.Sync(); err != nil {
			return nil, err
		}
		times = append(times, time.Since(start))
	}
	return times, nil
}
