package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/fsync"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

const rolesHelp = `Roles:
  read     Read reservations, events, status and metrics.
  export   Read, and report an export's progress, which 'headroom retire' waits for.
  reserve  Also reserve, modify, extend and release, but see only one tenant's reservations.
           With --tenant, it cannot see the status or the metrics.
  operate  Read, and run outage, link-down and link-up.
  admin    Do all of this, change the topology and the credentials, and run fence end, attest, put-back
           and refound. An admin signs changes with a key that is only in the file from --out.`

func newTokenCommand() *cobra.Command {
	return commandGroup("token", "Add, list and revoke named tokens", newTokenAddCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenAddCommand() *cobra.Command {
	var (
		to                    target
		roleName, tenant, out string
	)
	cmd := &cobra.Command{
		Use:   "add NAME --role read|export|reserve|operate|admin",
		Short: "Make a token, and print it once",
		Long: `Make a token, and print it alone on standard output. The cluster keeps only its hash.

` + rolesHelp,
		Example: "  headroom token add prometheus --role read > prometheus.token\n  headroom token add isp-b-portal --role reserve --tenant isp-b\n  headroom token add alice --role admin --out alice.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			role, ok := plan.RoleNamed(roleName)
			if !ok {
				return usagef("--role is read, export, reserve, operate or admin, not %.40q", roleName)
			}
			if err := topology.CheckName(args[0]); err != nil {
				return usagef("a token's name %w", err)
			}
			return withAdmin(cmd, &to, func(a *admin) error { return a.addToken(args[0], role, tenant, out) })
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().StringVar(&roleName, "role", "", "what the token may do: read, export, reserve, operate or admin")
	cmd.Flags().StringVar(&tenant, "tenant", "", "the `ID` of a reserve token's tenant, which it needs once the topology lists any")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("tenant", complete(&to.dir, tenantNames)))
	cmd.Flags().StringVar(&out, "out", "", "also write a credential `FILE`, for --credential")
	cobra.CheckErr(cmd.MarkFlagRequired("role"))
	return cmd
}

func (a *admin) addToken(name string, role plan.Role, tenant, out string) error {
	a.talk = a.cmd.ErrOrStderr()
	credential, err := a.newCredential(role, out != "")
	if err != nil {
		return err
	}
	// The file comes first, because a token that was added but could not be saved is of no use.
	if out != "" {
		if err := writeCredential(out, credential); err != nil {
			return err
		}
	}
	token := plan.Token{Name: name, Role: role, Tenant: unit.TenantNamed(tenant), Digest: string(pki.DigestOf(credential.Token))}
	p, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		if err := placement.CheckTenantFlag(old, role, tenant); err != nil {
			return nil, err
		}
		next, err := placement.AddToken(old, token)
		if err != nil || next == old || credential.SigningKey == (plan.SigningKey{}) {
			return next, err
		}
		return a.withSigner(next, name, credential.SigningKey), nil
	})
	if a.unsure && out != "" {
		return fmt.Errorf("%w; the token may have been added, or may still be, so %s is kept: see 'headroom token list'", plainError(err), out)
	}
	if p == nil {
		if out != "" {
			err = errors.Join(plainError(err), os.Remove(out))
		}
		return err
	}
	if role == plan.RoleAdmin && out == "" && p.WantsSeal() {
		a.say("Without --out this token has no signing key, so it cannot change the topology, tokens or certificates.\n")
	}
	a.reportStragglers("do not know the token yet")
	a.result.Token = credential.Token
	if !a.to.json || err != nil {
		fmt.Fprintln(a.cmd.OutOrStdout(), credential.Token)
	}
	return err
}

// newCredential has nothing secret of the command's own. An admin's gets a signing key, if there is a file to keep it in.
func (a *admin) newCredential(role plan.Role, saved bool) (pki.Credential, error) {
	credential := pki.NewCredential([]byte(a.credential.CA))
	if role != plan.RoleAdmin || !saved {
		return credential, nil
	}
	err := persist(a.cmd.Context(), a.patience, func() error {
		p, _, err := a.getPlan(false)
		if err == nil && p.WantsSeal() {
			credential.SigningKey = pki.NewSigningKey()
			credential.TrustSignersOf(p)
		}
		return err
	}, codes.Unavailable)
	return credential, err
}

func writeCredential(path string, c pki.Credential) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(f).Encode(c), f.Sync(), f.Close(), fsync.Paths(path))
}

func newTokenListCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the valid tokens' names, roles and tenants",
		Long:  "List the valid tokens. Those named admin and client were made with the cluster.\n\n" + rolesHelp,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := runningPlan(cmd, &to)
			if err != nil {
				return err
			}
			type listed struct {
				Name   string `json:"name"`
				Role   string `json:"role"`
				Tenant string `json:"tenant,omitempty"`
			}
			var all []listed
			headings := []string{"TOKEN", "ROLE"}
			if p.HasTenants() {
				headings = append(headings, "TENANT")
			}
			t := newTable(cmd.OutOrStdout(), headings...)
			for _, token := range placement.Tokens(p) {
				all = append(all, listed{token.Name, token.Role.String(), string(token.Tenant)})
				sees := token.Tenant.Name()
				if token.SeesAll() {
					sees = "(all)"
				}
				t.row([]string{token.Name, token.Role.String(), sees}[:len(headings)]...)
			}
			if to.json {
				return printJSON(cmd.OutOrStdout(), map[string]any{"tokens": all})
			}
			return t.end()
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}

func newTokenRevokeCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Make every edge refuse a token",
		Long: `Make every edge refuse a token. The reservations that were made with it stand.
An edge that is cut off or down takes the token until it hears of the change, and is named.

The tokens named admin and client can be revoked too, but not the token that the command itself uses,
which it needs in order to see who has heard. Give another admin's --credential for that.`,
		Example: "  headroom token revoke prometheus",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.revokeToken(args[0]) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, tokenNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}

func (a *admin) revokeToken(name string) error {
	seen := false
	now, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		if seen = seen || slices.Contains(tokenNames(old), name); !seen {
			return old, nil // That also stops a 'token add' which is still on its way.
		}
		next, err := placement.RevokeToken(old, name)
		if err == nil && next != old && a.tokenName(old) == name {
			return nil, fmt.Errorf("this command uses the token %q itself, and without it could not tell which edges still take it; give another admin token's file with --credential", name)
		}
		return next, err
	})
	if err == nil && !seen { // A mistyped name must not pass for a token that is gone.
		return fmt.Errorf("the cluster has no token %q; it has %s", name, someOf(tokenNames(now)))
	}
	if err == nil {
		err = a.checkOutlasts(now, now, a.reportStragglers("may still take the token"))
	}
	return err
}

// tokenName names the admin token that the command uses. The founding one is the only one that a plan has no digest of.
func (a *admin) tokenName(p *plan.Plan) string {
	name, _ := adminNamed(p, a.options.Token)
	return name
}

func tokenNames(p *plan.Plan) (names []string) {
	for _, t := range placement.Tokens(p) {
		names = append(names, t.Name)
	}
	return names
}
