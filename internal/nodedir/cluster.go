package nodedir

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/pki"
)

// writers is how many node folders are written at once, so that their syncs overlap.
const writers = 16

// clusterIdentity is what every node knows of its cluster, beside the plan.
type clusterIdentity struct {
	versioned
	Cluster      string     `json:"cluster"`
	AdminDigest  pki.Digest `json:"adminTokenSHA256"`
	ClientDigest pki.Digest `json:"clientTokenSHA256"`
}

// Cluster is the operator's folder.
type Cluster struct {
	Dir  string
	Plan *plan.Plan // the newest that was made or seen from this folder

	identity  clusterIdentity
	authority *pki.Authority
}

// NewClusterID makes the identity for a new cluster's plan.
func NewClusterID() string { return rand.Text() }

// IsEmpty reports whether a folder is missing or has nothing in it.
func IsEmpty(dir string) (bool, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	// A file system of its own starts with lost+found.
	return !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" }), err
}

// Found fills a missing or empty folder for a new cluster. Every node of p needs its addresses.
func Found(dir string, p *plan.Plan, validity time.Duration) (*Cluster, error) {
	if empty, err := IsEmpty(dir); err != nil {
		return nil, err
	} else if !empty {
		return nil, fmt.Errorf("%s is not empty, and a cluster is never founded over other files", dir)
	}
	authority, err := pki.NewAuthority(p.Cluster)
	if err != nil {
		return nil, err
	}
	key, err := authority.KeyPEM()
	if err != nil {
		return nil, err
	}
	admin, client := authority.NewCredential(), authority.NewCredential()
	c := &Cluster{Dir: dir, Plan: p, authority: authority, identity: clusterIdentity{
		current(), p.Cluster, pki.DigestOf(admin.Token), pki.DigestOf(client.Token),
	}}
	// Only one of two racing inits can make this folder.
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.Mkdir(filepath.Join(dir, nodesDir), 0o700)); err != nil {
		return nil, err
	}
	encoded := encodePlan(p)
	err = eachNode(c.Nodes(), func(id unit.NodeID) error {
		return c.writeNode(c.NodeDir(id), id, encoded, validity, true)
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(filepath.Join(dir, nodesDir)))
	}
	return c, errors.Join(syncDir(filepath.Join(dir, nodesDir)), save(dir,
		file{planFile, public, encoded},
		file{caCertFile, public, authority.CertPEM()},
		file{caKeyFile, private, key},
		file{AdminFile, private, jsonOf(admin)},
		file{ClientFile, private, jsonOf(client)},
		file{"admin.token", private, []byte(admin.Token + "\n")},
		file{"client.token", private, []byte(client.Token + "\n")},
		file{clusterFile, public, jsonOf(c.identity)}, // last: it says that the folder is complete
	))
}

// OpenCluster reads a folder that Found made.
func OpenCluster(dir string) (*Cluster, error) {
	c := &Cluster{Dir: dir}
	err := load(filepath.Join(dir, clusterFile), json.Unmarshal, &c.identity)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a cluster's folder: it has no %s, which 'headroom init' or 'headroom up' writes when it finishes", dir, clusterFile)
	}
	if err != nil {
		return nil, err
	}
	if c.Plan, err = loadPlan(dir, c.identity.Cluster); err != nil {
		return nil, err
	}
	return c, nil
}

// Nodes returns the nodes that are not retired.
func (c *Cluster) Nodes() []unit.NodeID {
	var ids []unit.NodeID
	for i, n := range c.Plan.Nodes {
		if n.State != plan.Retired {
			ids = append(ids, unit.NodeID(i))
		}
	}
	return ids
}

// NodeDir returns where a node's folder is made.
func (c *Cluster) NodeDir(id unit.NodeID) string {
	return filepath.Join(c.Dir, nodesDir, c.Plan.Nodes[id].Name)
}

// Adopt records a plan that the cluster has committed, and makes the folders of the nodes that
// it adds. It returns those folders, and does nothing for a plan that is not newer.
func (c *Cluster) Adopt(p *plan.Plan) ([]string, error) {
	if p.Cluster != c.identity.Cluster {
		return nil, fmt.Errorf("%s belongs to another cluster", c.Dir)
	}
	if p.Version <= c.Plan.Version {
		return nil, nil
	}
	next := *c
	next.Plan = p
	var made []string
	for _, id := range next.Nodes() {
		if int(id) < len(c.Plan.Nodes) {
			continue
		}
		if err := next.enroll(id); err != nil {
			return nil, err
		}
		made = append(made, next.NodeDir(id))
	}
	if err := save(c.Dir, file{planFile, public, encodePlan(p)}); err != nil {
		return nil, err
	}
	*c = next
	return made, nil
}

// enroll makes an added node's folder, unless `apply` and `up` raced and the other has.
func (c *Cluster) enroll(id unit.NodeID) error {
	nodes, dir := filepath.Join(c.Dir, nodesDir), c.NodeDir(id)
	if err := os.MkdirAll(nodes, 0o700); err != nil {
		return err
	}
	lock, err := os.Open(nodes)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := waitForLock(lock); err != nil {
		return err
	}
	var old nodeIdentity
	if load(filepath.Join(dir, nodeFile), json.Unmarshal, &old) == nil {
		if old.Node == id {
			return nil
		}
		// A retired edge had this name. Its folder is kept, under a name that no edge can have.
		if err := os.Rename(dir, fmt.Sprintf("%s+retired-%d", dir, old.Node)); err != nil {
			return err
		}
	}
	return errors.Join(c.writeNode(dir, id, encodePlan(c.Plan), pki.DefaultValidity, true), lock.Sync())
}

// Issue makes a fresh folder for a node in a missing or empty dir. The node starts from it as
// one that has lost its disk.
func (c *Cluster) Issue(dir string, id unit.NodeID, validity time.Duration) error {
	if empty, err := IsEmpty(dir); err != nil {
		return err
	} else if !empty {
		return fmt.Errorf("%s is not empty", dir)
	}
	return c.writeNode(dir, id, encodePlan(c.Plan), validity, false)
}

// Renew gives nodes new keys and certificates, and returns the files that hold them.
func (c *Cluster) Renew(ids []unit.NodeID, validity time.Duration) ([]string, error) {
	var paths []string
	for _, id := range ids {
		cert, err := c.certificate(id, validity)
		if err == nil {
			err = save(c.NodeDir(id), cert)
		}
		if err != nil {
			return paths, err
		}
		paths = append(paths, filepath.Join(c.NodeDir(id), certFile))
	}
	return paths, nil
}

func eachNode(ids []unit.NodeID, f func(unit.NodeID) error) error {
	var group errgroup.Group
	group.SetLimit(writers)
	for _, id := range ids {
		group.Go(func() error { return f(id) })
	}
	return group.Wait()
}

func (c *Cluster) writeNode(dir string, id unit.NodeID, encodedPlan []byte, validity time.Duration, founder bool) error {
	cert, err := c.certificate(id, validity)
	if err != nil {
		return err
	}
	if founder {
		mark := stamp{versioned: current(), Cluster: c.identity.Cluster, Node: id, Founder: true}
		if err := save(filepath.Join(dir, dataDir), file{stampFile, private, jsonOf(mark)}); err != nil {
			return err
		}
	}
	return save(dir, cert,
		file{planFile, public, encodedPlan},
		file{caCertFile, public, c.authority.CertPEM()},
		file{nodeFile, public, jsonOf(nodeIdentity{c.identity, id, c.Plan.Nodes[id].Name})},
	)
}

func (c *Cluster) certificate(id unit.NodeID, validity time.Duration) (file, error) {
	if err := c.loadAuthority(); err != nil {
		return file{}, err
	}
	n := &c.Plan.Nodes[id]
	host, _, err := net.SplitHostPort(n.APIAddr)
	if err != nil {
		return file{}, fmt.Errorf("the api address of %s: %w", n.Name, err)
	}
	// The loopback names are for a client on the edge's own machine.
	hosts := slices.Compact([]string{host, "127.0.0.1", "::1", "localhost"})
	text, err := c.authority.Issue(pki.Subject{ID: id, Name: n.Name, Hosts: hosts}, validity)
	return file{certFile, private, text}, err
}

// loadAuthority is left until a certificate is signed, so the key may be kept elsewhere till then.
func (c *Cluster) loadAuthority() error {
	if c.authority != nil {
		return nil
	}
	cert, certErr := os.ReadFile(filepath.Join(c.Dir, caCertFile))
	key, keyErr := os.ReadFile(filepath.Join(c.Dir, caKeyFile))
	err := errors.Join(certErr, keyErr)
	if err == nil {
		c.authority, err = pki.ParseAuthority(cert, key)
	}
	if err != nil {
		return fmt.Errorf("cannot sign certificates with %s and %s in %s: %w", caCertFile, caKeyFile, c.Dir, err)
	}
	return nil
}
