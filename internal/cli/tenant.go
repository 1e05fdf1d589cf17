package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// tenantUse is what a command does without --tenant.
type tenantUse bool

const (
	namesTenant  tenantUse = false // It acts for its token's own tenant.
	listsTenants tenantUse = true  // It shows every tenant that it can.
)

// registerTenant adds --tenant. The folder's client.json is the default tenant's, so a command that is to see
// others takes the admin.json beside it, wherever that may be sent.
func (t *target) registerTenant(cmd *cobra.Command, use tenantUse) {
	usage := "the `ID` of the reservation's tenant (default the token's own)"
	if use == listsTenants {
		usage = "show only the tenant with this `ID`, which may be \"default\""
	}
	cmd.Flags().StringVar(&t.tenant, "tenant", "", usage)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("tenant", complete(&t.dir, tenantNames)))
	cmd.PreRun = func(cmd *cobra.Command, _ []string) {
		if t.credential != "" || t.tenant == "" && use == namesTenant {
			return
		}
		switch folder, err := t.folder(); {
		case err != nil || !folder.Plan.HasTenants() && t.tenant == "":
		case t.api == "" && t.hasSpareFor(t.edge, ""):
			t.credential = filepath.Join(t.dir, nodedir.AdminFile)
		default:
			cmd.PrintErrln("Note: this sees only the default tenant. For others, give --credential with a token of theirs, or one that has the role read.")
		}
	}
}

func tenantNames(p *plan.Plan) (names []string) {
	for _, t := range p.Tenants {
		names = append(names, t.ID.Name())
	}
	return names
}
