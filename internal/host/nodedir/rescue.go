package nodedir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"headroom/internal/core/plan"
	"headroom/internal/host/pki"
)

// An operator who has lost the cluster's folder proves the right to a new one by writing to the edges' folders.
const (
	// RescueFile holds the digest of a token, and a public key. An edge that has it in its folder takes both as an admin's.
	RescueFile = "rescue.sha256"
	// RescueCredential holds that token and the signing key in the new folder, until the rescue is finished.
	RescueCredential = "rescue.json"
)

// IsRescueToken reports whether the node's folder has a RescueFile for this token.
func (n *Node) IsRescueToken(token string) bool {
	words := n.rescueWords()
	return len(words) > 0 && pki.Digest(words[0]).Matches(token)
}

// RescueKey returns the key in the node's RescueFile, if it has one.
func (n *Node) RescueKey() (key plan.PublicKey, given bool) {
	words := n.rescueWords()
	given = len(words) > 1 && key.UnmarshalText([]byte(words[1])) == nil
	return key, given
}

func (n *Node) rescueWords() []string {
	text, _ := os.ReadFile(filepath.Join(n.Dir, RescueFile)) // There is mostly none.
	return strings.Fields(string(text))
}

// BeginRescue starts a new cluster folder in a missing or empty dir, from the public files of a node's folder.
func BeginRescue(dir string, from *Node) error {
	if err := requireEmpty(dir); err != nil {
		return err
	}
	authorities, err := os.ReadFile(filepath.Join(from.Dir, caCertFile))
	if err != nil {
		return err
	}
	credential := pki.NewCredential(authorities)
	credential.SigningKey = pki.NewSigningKey()
	return save(dir,
		file{planFile, public, encodePlan(from.Plan)},
		file{caCertFile, public, authorities},
		file{RescueCredential, private, jsonOf(credential)},
		file{RescueFile, public, fmt.Appendf(nil, "%s\n%x\n", pki.DigestOf(credential.Token), credential.SigningKey.Public())},
		file{clusterFile, public, jsonOf(clusterIdentity{current(), from.Plan.Cluster, from.AdminDigest, from.ClientDigest})},
	)
}

// CatchUp records a running plan without making folders for the edges that it adds, since those are running already.
func (c *Cluster) CatchUp(p *plan.Plan) error {
	if p.Cluster != c.identity.Cluster {
		return errors.New("the edge that answered belongs to another cluster")
	}
	c.Plan = p
	return c.savePlan(encodePlan(p))
}

// NewTokens returns the tokens in the folder's admin and client credentials, and makes those that are missing.
func (c *Cluster) NewTokens() (admin, client string, err error) {
	admin, adminErr := c.newToken(AdminFile, "admin.token")
	client, clientErr := c.newToken(ClientFile, "client.token")
	return admin, client, errors.Join(adminErr, clientErr)
}

// NewAllTenantsToken does the same for AllTenantsFile.
func (c *Cluster) NewAllTenantsToken() (string, error) { return c.newToken(AllTenantsFile) }

func (c *Cluster) newToken(credentialFile string, tokenFiles ...string) (string, error) {
	if old, err := pki.LoadCredential(filepath.Join(c.Dir, credentialFile)); !errors.Is(err, os.ErrNotExist) {
		return old.Token, err
	}
	authorities, err := c.TrustedPEM()
	if err != nil {
		return "", err
	}
	credential := pki.NewCredential(authorities)
	if credentialFile == AdminFile {
		credential.SigningKey = pki.NewSigningKey()
	}
	var files []file
	for _, name := range tokenFiles {
		files = append(files, file{name, private, []byte(credential.Token + "\n")})
	}
	return credential.Token, save(c.Dir, append(files, file{credentialFile, private, jsonOf(credential)})...)
}

// EndRescue removes the rescue token from the folder, once the plan lists it as spent. The RescueFile stays, for nodes that were away.
func (c *Cluster) EndRescue() error {
	return errors.Join(os.Remove(filepath.Join(c.Dir, RescueCredential)), syncDir(c.Dir))
}
