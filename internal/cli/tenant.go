package cli

import (
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

// tenantUse is what a command does without --tenant.
type tenantUse bool

const (
	namesTenant  tenantUse = false // It acts for its token's own tenant.
	listsTenants tenantUse = true  // It shows every tenant that it can.
)

// registerTenant adds --tenant.
func (t *target) registerTenant(cmd *cobra.Command, use tenantUse) {
	usage := "the `ID` of the reservation's tenant (default the token's own)"
	if use == listsTenants {
		usage = "show only the tenant with this `ID`, which may be \"default\""
	}
	cmd.Flags().StringVar(&t.tenant, "tenant", "", usage)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("tenant", complete(&t.dir, tenantNames)))
	cmd.PreRun = func(cmd *cobra.Command, _ []string) {
		if (t.tenant != "" || use == listsTenants) && !t.reachTenants(use) {
			role := map[tenantUse]string{namesTenant: "admin", listsTenants: "read"}[use]
			cmd.PrintErrf("Note: this sees only the default tenant. For others, give --credential with a token of theirs, or one that has the role %s.\n", role)
		}
		// A mistyped tenant would pass for one that holds nothing. It is no error, since reservations outlast their tenant's removal.
		if id := unit.TenantNamed(t.tenant); id != unit.DefaultTenant && t.api == "" {
			if folder, err := t.folder(); err == nil && folder.Plan.Tenant(id) == nil {
				cmd.PrintErrf("Note: the topology in %s lists no tenant %.70q.\n", t.dir, t.tenant)
			}
		}
	}
}

// reachTenants picks a credential of the folder's that reaches every tenant, unless one is given or client.json
// will do. It reports false if there are other tenants than the default one, and none that may be sent.
func (t *target) reachTenants(use tenantUse) bool {
	if t.credential != "" {
		return true
	}
	folder, err := t.folder()
	if err != nil {
		return true
	}
	tokens, reader := tokenNames(folder.Plan), filepath.Join(t.dir, nodedir.AllTenantsFile)
	onlyDefault := !folder.Plan.EverHadTenants() && t.tenant == ""
	switch {
	case onlyDefault && slices.Contains(tokens, plan.FoundingClientToken):
	case t.api != "", len(t.seeds) > 0: // That may be another cluster than the folder's.
	case use == listsTenants && slices.ContainsFunc(folder.Plan.Keyring("", ""), allTenantsToken.inFolder(t.dir)):
		t.credential = reader
	case t.hasSpareFor(t.edge, ""):
		t.credential = filepath.Join(t.dir, nodedir.AdminFile)
	}
	return onlyDefault || t.credential != ""
}

func tenantNames(p *plan.Plan) (names []string) {
	for _, t := range p.Tenants {
		names = append(names, t.ID.Name())
	}
	return names
}
