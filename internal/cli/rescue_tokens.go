package cli

import (
	"path/filepath"
	"slices"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// folderToken is a token that a cluster's folder has beside the admin's. Callers may use it too, so a rescue
// leaves it valid, and gives the new folder another under a name of its own.
type folderToken struct {
	name, file string
	role       plan.Role
}

var (
	clientsToken    = folderToken{plan.FoundingClientToken, nodedir.ClientFile, plan.RoleReserve}
	allTenantsToken = folderToken{nodedir.AllTenantsToken, nodedir.AllTenantsFile, plan.RoleRead}
)

func (k folderToken) rescued(digest pki.Digest) plan.Token {
	return plan.Token{Name: plan.RescuedName(k.name, string(digest)), Role: k.role, Digest: string(digest)}
}

// validIn lists the tokens of this kind, from the founding or from any rescue.
func (k folderToken) validIn(p *plan.Plan) []plan.Token {
	return slices.DeleteFunc(placement.Tokens(p), func(t plan.Token) bool { return t.Name != k.name && t.Name != k.rescued(pki.Digest(t.Digest)).Name })
}

// inFolder returns a test of whether a token is the one that a folder has.
func (k folderToken) inFolder(dir string) func(plan.Token) bool {
	own, err := pki.LoadCredential(filepath.Join(dir, k.file))
	return func(t plan.Token) bool { return err == nil && pki.Digest(t.Digest).Matches(own.Token) }
}

// rescuedTokens makes the new folder's tokens, and returns them with the rescue's own as spent. The admin's comes first.
func rescuedTokens(folder *nodedir.Cluster) ([]plan.Token, error) {
	admin, client, err := folder.NewTokens()
	if err != nil {
		return nil, err
	}
	tokens := []plan.Token{{Name: plan.FoundingAdminToken, Role: plan.RoleAdmin, Digest: string(pki.DigestOf(admin))}, clientsToken.rescued(pki.DigestOf(client))}
	if len(allTenantsToken.validIn(folder.Plan)) > 0 {
		reader, err := folder.NewAllTenantsToken()
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, allTenantsToken.rescued(pki.DigestOf(reader)))
	}
	rescue, err := pki.LoadCredential(filepath.Join(folder.Dir, nodedir.RescueCredential))
	return append(tokens, plan.SpentToken(string(pki.DigestOf(rescue.Token)))), err
}

// lostTokens lists the valid tokens that any earlier folder had.
func lostTokens(folder *nodedir.Cluster) (lost []plan.Token) {
	for _, kind := range []folderToken{clientsToken, allTenantsToken} {
		lost = append(lost, slices.DeleteFunc(kind.validIn(folder.Plan), kind.inFolder(folder.Dir))...)
	}
	return lost
}
