package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// A command signs the whole plan, most of which a node has told it. So it first checks that plan as a node would,
// or a thief could have an admin sign the thief's own. See journal/signed-plans.md.

const askAnother = "if a node may be in other hands, name another with --edge"

var errNoSigningKey = errors.New("this change needs an admin's signature, and the credential file has no signing key; use the file that 'headroom finish-upgrade' " +
	"was run with, or have its owner revoke your token and add it again with 'headroom token add NAME --role admin --out FILE'")

// folderPlan returns the plan in the cluster's folder, or nil if the command has no folder of that cluster.
func (a *admin) folderPlan(cluster string) *plan.Plan {
	if !a.hasFolder() {
		return nil
	}
	if folder, err := nodedir.OpenCluster(a.to.dir); err == nil && folder.Plan.Cluster == cluster {
		return folder.Plan
	}
	return nil // Recording the change says what is wrong with the folder.
}

// weigh notes a doubt about a plan that a node has given. It lasts, since the command may keep what it has made of that plan.
func (a *admin) weigh(p *plan.Plan) {
	advice := "After a rescue, run 'headroom cert trust' on your credential file"
	if len(a.credential.Signers) == 0 {
		advice = "If another admin's finish-upgrade came first, have that admin revoke your token and add it again with --out"
	}
	if err := checkGenuine(p, a.folderPlan(p.Cluster), a.credential); err != nil {
		a.doubt = fmt.Errorf("version %d of the topology, as a node gives it, cannot be believed: %w. %s; %s", p.Version, err, advice, askAnother)
	}
}

// checkGenuine fails unless an admin whom the credential or the folder knows has signed a plan. The folder's plan may be nil.
func checkGenuine(p, folder *plan.Plan, credential pki.Credential) error {
	anchors := plan.Anchors{Valid: credential.Anchors()}
	if folder != nil && folder.WantsSeal() {
		known := folder.Anchors()
		anchors.Valid = append(anchors.Valid, known.Valid...)
		switch {
		case p.Seal == folder.Seal, folder.Supersedes(p): // Its signer may have been revoked since.
			anchors.Valid = append(append(anchors.Valid, known.Dropped...), folder.Seal.By)
		case !p.WantsSeal():
			return plan.ErrUnsigned
		default:
			anchors.Dropped = known.Dropped
		}
	}
	switch {
	case !p.WantsSeal(), len(anchors.Valid) == 0: // Nothing that is made of it gets signed, but by finish-upgrade.
		return nil
	case p.Fit() == plan.Misfit:
		return plan.ErrAltered
	}
	return anchors.CheckSigner(p)
}

// sign seals the plan that the command has made of old, if the cluster wants that.
func (a *admin) sign(old, next *plan.Plan) error {
	switch folder := a.folderPlan(old.Cluster); {
	case !next.WantsSeal():
		return nil
	case a.credential.SigningKey == plan.SigningKey{}:
		if _, isAdmin := adminNamed(old, a.options.Token); !isAdmin {
			return nil // The cluster says which role it needs.
		}
		return errNoSigningKey
	case len(next.Anchors().Valid) == 0:
		return errors.New("no admin with a signing key would be left, and nobody could change the cluster; first add one with 'headroom token add NAME --role admin --out FILE'")
	case folder != nil && folder.Supersedes(old) && !next.Refounds(old, plan.Arbiter): // To sign it could bring a revoked token back.
		return status.Errorf(codes.Aborted, "%s has version %d of the topology, and the cluster gives only version %d; %s. "+
			"If the nodes were put back, run 'headroom put-back', or give --api and no --dir to go on from their version", a.to.dir, folder.Version, old.Version, askAnother)
	}
	next.Sign(old, a.credential.SigningKey)
	return nil
}

// withSigner lets a key sign for a token that next adds, if the cluster signs its plans.
func (a *admin) withSigner(next *plan.Plan, token string, key plan.SigningKey) *plan.Plan {
	listed := slices.ContainsFunc(next.Signers, func(s plan.Signer) bool { return s.Key == key.Public() })
	if next.WantsSeal() && !listed {
		next.AddSigner(token, key.Public(), a.credential.SigningKey)
	}
	return next
}

// firstSigner is a credential file to which finish-upgrade gives a key.
type firstSigner struct {
	path, token string
	key         plan.SigningKey
}

// firstFiles are the credential file in use, and the folder's, which may be another admin's.
func (a *admin) firstFiles(p *plan.Plan) []string {
	paths := []string{cmp.Or(a.to.credential, filepath.Join(a.to.dir, a.to.credentialName))}
	if inFolder := filepath.Join(a.to.dir, nodedir.AdminFile); inFolder != paths[0] && a.folderPlan(p.Cluster) != nil && isFile(inFolder) {
		paths = append(paths, inFolder)
	}
	return paths
}

// makeFirstSigners saves a signing key in each of the firstFiles.
// The files come first, since a cluster that trusts a key which was not saved would need a rescue.
func (a *admin) makeFirstSigners(p *plan.Plan) ([]firstSigner, error) {
	paths := a.firstFiles(p)
	if len(a.credential.Signers) > 0 {
		return nil, fmt.Errorf("%s says that the cluster signs its topology already, and the cluster gives an unsigned one; %s. "+
			"If the nodes were put back to before finish-upgrade, delete \"signers\" from that file", paths[0], askAnother)
	}
	var signers []firstSigner
	for i, path := range paths {
		credential, err := pki.LoadCredential(path)
		if err != nil {
			return nil, err
		}
		token, valid := adminNamed(p, credential.Token)
		if i > 0 && !valid {
			continue
		}
		var key plan.SigningKey
		err = nodedir.EditCredential(path, func(c *pki.Credential) {
			key = cmp.Or(c.SigningKey, pki.NewSigningKey()) // The cluster may be about to trust one that another run has saved.
			c.SigningKey = key
		})
		if err != nil {
			return nil, fmt.Errorf("the admin's signing key cannot be saved in %s: %w", path, err)
		}
		if !slices.ContainsFunc(signers, func(s firstSigner) bool { return s.key == key }) {
			signers = append(signers, firstSigner{path, token, key})
		}
	}
	a.credential.SigningKey = signers[0].key
	return signers, nil
}

// adminNamed names an admin token. One that the plan has no digest of is taken for the founding one, which may have been revoked.
func adminNamed(p *plan.Plan, token string) (name string, valid bool) {
	for _, t := range placement.Tokens(p) {
		if pki.Digest(t.Digest).Matches(token) {
			return t.Name, t.Role == plan.RoleAdmin
		}
	}
	return plan.FoundingAdminToken, slices.Contains(placement.Tokens(p), plan.Token{Name: plan.FoundingAdminToken, Role: plan.RoleAdmin})
}

// unreportedSigners finds the keys that an earlier run has saved, if that was interrupted.
func (a *admin) unreportedSigners(p *plan.Plan) (signers []firstSigner) {
	for _, path := range a.firstFiles(p) {
		if c, err := pki.LoadCredential(path); err == nil && len(c.Signers) == 0 {
			signers = append(signers, firstSigner{path: path, key: c.SigningKey})
		}
	}
	return signers
}

// reportFirstSigners notes the cluster's keys in the files that have one, and names the admins that have none.
func (a *admin) reportFirstSigners(p *plan.Plan, signers []firstSigner) error {
	for _, s := range signers {
		if !slices.Contains(p.Anchors().Valid, s.key.Public()) {
			continue // Another admin's run came first.
		}
		if err := nodedir.EditCredential(s.path, func(c *pki.Credential) { c.TrustSignersOf(p) }); err != nil {
			return err
		}
		a.say("%s now has the signing key that changes need. Back it up, and replace any copies of it.\n", s.path)
	}
	for _, t := range placement.Tokens(p) {
		if t.Role == plan.RoleAdmin && !slices.ContainsFunc(p.Signers, func(s plan.Signer) bool { return s.Token == t.Name }) {
			a.say("Admin token %s has no signing key, so it cannot change the topology, tokens or certificates. "+
				"Revoke it, and add it again with --out if you know its owner.\n", t.Name)
		}
	}
	return nil
}
