package nodedir

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/fsync"
	"headroom/internal/host/migrate"
	"headroom/internal/host/pki"
)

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

	// LaterRevocations are the running cluster's, if its plan is newer. What the folder signs comes after them. They are not saved.
	LaterRevocations []plan.Revocation

	identity  clusterIdentity
	authority *pki.Authority
}

// NewClusterID makes the identity for a new cluster's plan.
func NewClusterID() string { return rand.Text() }

// Found fills a missing or empty folder for a new cluster. Every node of p needs its addresses.
func Found(dir string, p *plan.Plan, validity time.Duration) (*Cluster, error) {
	return FoundWith(nil, dir, p, validity)
}

// FoundWith is Found with an operator's own certificate authority, or with nil a new one.
func FoundWith(authority *pki.Authority, dir string, p *plan.Plan, validity time.Duration) (*Cluster, error) {
	err := requireEmpty(dir)
	if err == nil && authority == nil {
		authority, err = pki.NewAuthority(p.Cluster)
	}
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
	if p.HasTenants() {
		if err := c.foundAllTenantsToken(); err != nil {
			return nil, err
		}
	}
	c.signFirstPlan(&admin)
	encoded := encodePlan(c.Plan)
	copies := &planCopies{encoded: encoded}
	err = EachNode(p.Unretired(), func(id unit.NodeID) error {
		return c.writeNode(c.NodeDir(id), id, copies, validity, true)
	})
	if err == nil {
		err = c.giveFirstSecret()
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(filepath.Join(dir, nodesDir)), os.RemoveAll(filepath.Join(dir, AllTenantsFile)))
	}
	return c, errors.Join(fsync.Paths(filepath.Join(dir, nodesDir)), save(dir,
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

func (c *Cluster) signFirstPlan(admin *pki.Credential) {
	first := *c.Plan
	if !first.Allows(plan.GrowthFeatures) {
		return
	}
	admin.SigningKey, first.Signers = pki.NewSigningKey(), nil
	first.AddSigner(plan.FoundingAdminToken, admin.SigningKey.Public(), admin.SigningKey)
	first.Sign(nil, admin.SigningKey)
	c.Plan = &first
	admin.TrustSignersOf(c.Plan)
}

func (c *Cluster) foundAllTenantsToken() error {
	credential, first := c.authority.NewCredential(), *c.Plan
	first.Tokens = []plan.Token{{Name: AllTenantsToken, Role: plan.RoleRead, Digest: string(pki.DigestOf(credential.Token))}}
	c.Plan = &first
	return save(c.Dir, file{AllTenantsFile, private, jsonOf(credential)})
}

// ErrNoCluster says that Found did not make a folder, or did not finish it.
var ErrNoCluster = errors.New("not a cluster's folder")

// OpenCluster reads a folder that Found made, and syncs its own files, which may just have been restored.
func OpenCluster(dir string) (*Cluster, error) {
	c := &Cluster{Dir: dir}
	err := load(filepath.Join(dir, clusterFile), json.Unmarshal, &c.identity)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is %w: it has no %s, which 'headroom init' or 'headroom up' writes when it finishes", dir, ErrNoCluster, clusterFile)
	}
	if err != nil {
		return nil, err
	}
	if c.Plan, err = loadPlan(dir, c.identity.Cluster); err != nil {
		return nil, err
	}
	return c, fsync.Folder(dir, 1)
}

// NodeNamed finds a node that is not retired.
func (c *Cluster) NodeNamed(name string) (unit.NodeID, bool) {
	id, ok := placement.NodeNamed(c.Plan, name)
	return id, ok && c.Plan.Nodes[id].State != plan.Retired
}

// NodeDir returns where a node's folder is made.
func (c *Cluster) NodeDir(id unit.NodeID) string {
	return filepath.Join(c.Dir, nodesDir, c.Plan.Nodes[id].Name)
}

// Adopt records a plan that the cluster has committed, and makes the folders of the nodes that
// it adds. It returns those folders, and does nothing for a plan that is not newer. After a refounding,
// a newer plan may have a lower version, and other nodes under the same numbers.
func (c *Cluster) Adopt(p *plan.Plan) ([]string, error) {
	if p.Cluster != c.identity.Cluster {
		return nil, fmt.Errorf("%s belongs to another cluster", c.Dir)
	}
	if !p.Supersedes(c.Plan) {
		return nil, nil
	}
	kept := func(id unit.NodeID) bool {
		return int(id) < min(len(p.Nodes), len(c.Plan.Nodes)) && p.Nodes[id].Name == c.Plan.Nodes[id].Name
	}
	for _, id := range slices.DeleteFunc(c.Plan.Unretired(), kept) {
		// Its folder has a plan that the cluster has left, and must not pass for that of a later node with its name.
		dir := c.NodeDir(id)
		if err := os.Rename(dir, fmt.Sprintf("%s+undone-%d", dir, p.Rank().Arbiter)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	next := *c
	next.Plan = p
	var made []string
	copies := &planCopies{encoded: encodePlan(p)}
	for _, id := range slices.DeleteFunc(p.Unretired(), kept) {
		if err := next.enroll(id, copies); err != nil {
			return nil, err
		}
		made = append(made, next.NodeDir(id))
	}
	if err := c.savePlan(copies.encoded); err != nil {
		return nil, err
	}
	*c = next
	return made, nil
}

// savePlan replaces the folder's plan, be it in an earlier release's file.
func (c *Cluster) savePlan(encoded []byte) error {
	if err := save(c.Dir, file{planFile, public, encoded}); err != nil {
		return err
	}
	return unlessMissing(os.Remove(filepath.Join(c.Dir, migrate.PlanFile)))
}

// enroll makes an added node's folder, unless `apply` and `up` raced and the other has.
func (c *Cluster) enroll(id unit.NodeID, copies *planCopies) error {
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
	if _, err := c.Authority(); err != nil { // The commands that mend this must get past here. Renew then completes the folder.
		return errors.Join(c.writeUnsigned(dir, id, copies, true), lock.Sync())
	}
	return errors.Join(c.writeNode(dir, id, copies, pki.DefaultValidity, true), lock.Sync())
}

// Issue makes a fresh folder for a node in a missing or empty dir. The node starts from it as
// one that has lost its disk.
func (c *Cluster) Issue(dir string, id unit.NodeID, validity time.Duration) error {
	if err := requireEmpty(dir); err != nil {
		return err
	}
	// The folder has this file until it records a change, and so for as long as the nodes may run a release that needs it.
	earlier, err := os.ReadFile(filepath.Join(c.Dir, migrate.PlanFile))
	if _, signErr := c.Authority(); err == nil && signErr == nil {
		err = save(dir, file{migrate.PlanFile, public, earlier})
	}
	if err := unlessMissing(err); err != nil {
		return err
	}
	return errors.Join(c.writeNode(dir, id, &planCopies{encoded: encodePlan(c.Plan)}, validity, false), fsync.Paths(dir))
}

// EachNode calls f for several nodes at once, so that their waits for the disk overlap.
// It returns the first error.
func EachNode(ids []unit.NodeID, f func(unit.NodeID) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, id := range ids {
		group.Go(func() error { return f(id) })
	}
	return group.Wait()
}

func (c *Cluster) writeNode(dir string, id unit.NodeID, copies *planCopies, validity time.Duration, founder bool) error {
	cert, err := c.certificate(id, validity)
	if err != nil {
		return err
	}
	return c.writeUnsigned(dir, id, copies, founder, cert, file{caCertFile, public, c.authority.CertPEM()})
}

// writeUnsigned writes what needs no key, and the given files. The one that says that the folder is there comes last.
func (c *Cluster) writeUnsigned(dir string, id unit.NodeID, copies *planCopies, founder bool, signed ...file) error {
	if founder {
		mark := stamp{versioned: current(), Cluster: c.identity.Cluster, Node: id, Founder: true}
		if err := save(filepath.Join(dir, dataDir), file{stampFile, private, jsonOf(mark)}); err != nil {
			return err
		}
	}
	if err := copies.saveIn(dir); err != nil {
		return err
	}
	return save(dir, append(signed, file{nodeFile, public, jsonOf(nodeIdentity{c.identity, id, c.Plan.Nodes[id].Name})})...)
}
