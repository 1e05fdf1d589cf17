package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"headroom/internal/config/topology"
	"headroom/internal/host/loopback"
)

// controlFile is in the cluster's folder while it runs, so that other processes can send it faults.
const controlFile = "control.json"

// Edges lists the edges that are not retired, in the plan's order.
func (c *Cluster) Edges() []loopback.Edge { return c.list(false) }

// StewardMachines is Edges for the steward machines.
func (c *Cluster) StewardMachines() []loopback.Edge { return c.list(true) }

func (c *Cluster) list(stewardMachines bool) []loopback.Edge {
	c.mu.Lock()
	defer c.mu.Unlock()
	var edges []loopback.Edge
	for _, id := range c.folder.Plan.Unretired() {
		n := &c.folder.Plan.Nodes[id]
		if n.StewardMachine != stewardMachines || n.IsStandby() {
			continue
		}
		edge := loopback.Edge{ID: n.Name, API: "http://" + n.APIAddr, Region: n.Region}
		if n.Standby != nil {
			edge.StandbyAPI = "http://" + c.folder.Plan.Nodes[*n.Standby].APIAddr
		}
		edges = append(edges, edge)
	}
	return edges
}

// Addresses returns the API of each node by its id, with those of the standbys that a topology names.
func Addresses(t *topology.Topology, nodes []loopback.Edge) map[string]string {
	addresses, ofStandby := map[string]string{}, map[string]string{}
	for _, n := range nodes {
		addresses[n.ID], ofStandby[n.ID] = n.API, n.StandbyAPI
	}
	for _, e := range t.Edges {
		if e.Standby != nil && ofStandby[e.ID] != "" {
			addresses[e.Standby.ID] = ofStandby[e.ID]
		}
	}
	return addresses
}

func (c *Cluster) publish() error {
	return c.writeJSON(loopback.EdgesFile, 0o644, loopback.Listing{Edges: c.Edges(), Stewards: c.StewardMachines()})
}

func (c *Cluster) unpublish() error {
	for _, name := range []string{loopback.EdgesFile, controlFile} {
		if err := os.Remove(filepath.Join(c.folder.Dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *Cluster) writeJSON(name string, mode os.FileMode, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(c.folder.Dir, name), append(text, '\n'), mode, renameio.WithTempDir(c.folder.Dir))
}

func notRunning(dir string) error {
	return fmt.Errorf("no local cluster is running in %s; 'headroom up' starts one", dir)
}

func readJSON(dir, name string, v any) error {
	text, err := os.ReadFile(filepath.Join(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return notRunning(dir)
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(dir, name), err)
	}
	return nil
}
