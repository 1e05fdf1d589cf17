package nodedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"headroom/api"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/pki"
)

type nodeIdentity struct {
	clusterIdentity
	Node unit.NodeID `json:"node"`
	Name string      `json:"name"` // for people; the plan has it too
}

// Node is one node's folder.
type Node struct {
	Dir          string
	ID           unit.NodeID
	Plan         *plan.Plan // as of when the folder was made
	AdminDigest  pki.Digest
	ClientDigest pki.Digest
}

// OpenNode reads a node's folder, but not its data.
func OpenNode(dir string) (*Node, error) {
	var who nodeIdentity
	err := load(filepath.Join(dir, nodeFile), json.Unmarshal, &who)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a node's folder: it has no %s; give one of those that 'headroom init' made under %s/", dir, nodeFile, nodesDir)
	}
	if err != nil {
		return nil, err
	}
	p, err := loadPlan(dir, who.Cluster)
	if err != nil {
		return nil, err
	}
	if int(who.Node) >= len(p.Nodes) || p.Nodes[who.Node].Name != who.Name {
		return nil, fmt.Errorf("%s and %s in %s do not belong together", nodeFile, planFile, dir)
	}
	return &Node{Dir: dir, ID: who.Node, Plan: p, AdminDigest: who.AdminDigest, ClientDigest: who.ClientDigest}, nil
}

// Name is the edge's id in the topology.
func (n *Node) Name() string { return n.Plan.Nodes[n.ID].Name }

// Identity loads the node's certificate.
func (n *Node) Identity(log *slog.Logger) (*pki.Identity, error) {
	authority, err := os.ReadFile(filepath.Join(n.Dir, caCertFile))
	if err != nil {
		return nil, err
	}
	return pki.LoadIdentity(n.ID, filepath.Join(n.Dir, certFile), authority, log)
}

// DataDir returns the part of a node's folder that the node writes to.
func DataDir(nodeDir string) string { return filepath.Join(nodeDir, dataDir) }

// LogDir returns where a node keeps its logs.
func LogDir(nodeDir string) string { return filepath.Join(nodeDir, dataDir, logDir) }

// IsLoopback reports whether a host:port can only be reached from its own machine.
func IsLoopback(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	return err == nil && api.IsLoopback(host)
}
