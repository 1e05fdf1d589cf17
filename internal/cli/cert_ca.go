package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// caFlags name an authority that the operator brings.
type caFlags struct{ cert, key string }

func (f *caFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.cert, "ca-cert", "", "sign with your own CA, whose certificate and chain are in this PEM `file`")
	cmd.Flags().StringVar(&f.key, "ca-key", "", "that CA's key, in a PEM `file`; it is copied into the cluster's folder")
	cmd.MarkFlagsRequiredTogether("ca-cert", "ca-key")
}

// load returns nil if the operator brings no authority.
func (f *caFlags) load() (*pki.Authority, error) {
	if f.cert == "" {
		return nil, nil //nolint:nilnil // The caller then makes one.
	}
	return pki.LoadAuthority(f.cert, f.key)
}

// warnOfAuthority says what keeps an authority's certificates from working as asked. The authority may be nil.
func warnOfAuthority(cmd *cobra.Command, a *pki.Authority, validity time.Duration) {
	if a == nil {
		return
	}
	if err := endsEarly(a, validity); err != nil {
		cmd.PrintErrf("Warning: %v.\n", err)
	}
	if !a.HasRoot() {
		cmd.PrintErrln("Warning: the CA's chain has no root, so Node, Python and other callers that use OpenSSL need your root beside ca.crt.")
	}
}

func endsEarly(a *pki.Authority, validity time.Duration) error {
	if time.Until(a.Expires()) >= validity {
		return nil
	}
	return fmt.Errorf("the CA expires on %s, and no certificate from it lasts longer; 'headroom cert new-ca' replaces it", a.Expires().Format(time.DateOnly))
}

// warnOfSigner is warnOfAuthority for a command that has just signed with the folder's.
func warnOfSigner(cmd *cobra.Command, folder *nodedir.Cluster, validity time.Duration) {
	a, err := folder.Authority()
	if err != nil {
		cmd.PrintErrf("Warning: the new nodes cannot start until 'headroom cert renew' has made their certificates: %v.\n", err)
	}
	warnOfAuthority(cmd, a, validity)
}

// checkSigner fails if a change adds a node for which no certificate can be made.
func (a *admin) checkSigner(old, next *plan.Plan) error {
	if len(next.Nodes) == len(old.Nodes) {
		return nil
	}
	if !a.hasFolder() {
		return errors.New("adding an edge needs the cluster's folder, to sign its certificate: give --dir")
	}
	folder, err := a.to.folder()
	if err == nil {
		_, err = folder.Authority()
	}
	return err
}

// withFolder is withAdmin for a change that needs the cluster's folder, which it brings up to date first.
func withFolder(cmd *cobra.Command, to *target, run func(*admin, *nodedir.Cluster) error) error {
	if _, err := to.folder(); err != nil {
		return err
	}
	cobra.CheckErr(cmd.Flags().Set("dir", to.dir)) // Changes are then recorded there, also with --api.
	return withAdmin(cmd, to, func(a *admin) error {
		if _, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) { return old, nil }); err != nil {
			return err
		}
		folder, err := nodedir.OpenCluster(to.dir)
		if err != nil {
			return err
		}
		return run(a, folder)
	})
}

// changeKeys commits a change, and notes it in the folder.
func (a *admin) changeKeys(folder *nodedir.Cluster, derive func(old *plan.Plan) (*plan.Plan, error)) error {
	p, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) { return derive(old) })
	if err != nil {
		return err
	}
	return folder.CatchUp(p)
}

func newCertNewCACommand() *cobra.Command {
	var (
		to  target
		own caFlags
	)
	cmd := &cobra.Command{
		Use:   "new-ca",
		Short: "Make every edge trust a new CA beside the old, and sign with it from now on",
		Long: `Begin replacing the CA. Nothing stops, and the old CA's key is not needed. Then:

  1. Give callers the new ca.crt or client.json, which trust both CAs.
  2. Run 'headroom cert renew --old-ca-is-safe'. If the old CA's key may have been stolen, leave
     that flag out, and copy each edge's node.pem and ca.crt to its machine.
  3. Run 'headroom cert drop-old-ca'.

If the old CA or all edges' certificates have expired, no edge can be asked. The command then changes
only the cluster's folder, and each edge is back as soon as it has its two files.`,
		Example: "  headroom cert new-ca --dir prod\n  headroom cert new-ca --dir prod --ca-cert issuing.crt --ca-key issuing.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			authority, err := own.load()
			if err != nil {
				return err
			}
			warnOfAuthority(cmd, authority, pki.DefaultValidity)
			folder, err := to.folder()
			if err != nil {
				return err
			}
			expired, err := allExpired(cmd.Context(), folder)
			if err != nil {
				return err
			}
			if expired {
				return replaceExpiredCA(cmd, folder, authority, to.json)
			}
			return withFolder(cmd, &to, func(a *admin, folder *nodedir.Cluster) error { return a.newCA(folder, authority) })
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	own.register(cmd)
	return cmd
}

func stageAuthority(folder *nodedir.Cluster, own *pki.Authority) (*pki.Authority, error) {
	if own != nil && slices.Contains(folder.Plan.Keys.Retired, plan.Fingerprint(own.Certificate().Raw)) {
		return nil, errors.New("the cluster has dropped that CA, and never trusts it again")
	}
	return folder.StageAuthority(own)
}

const afterNewCA = "  1. Give callers the new ca.crt or client.json in %s.\n" +
	"  2. Run 'headroom cert renew', and copy each edge's node.pem and ca.crt to its machine.\n" +
	"     If the old CA is still valid and its key is safe, --old-ca-is-safe sends them for you.\n  3. Run 'headroom cert drop-old-ca'.\n"

// replaceExpiredCA asks no edge, since none can prove itself any more. Edges learn of the new CA from the ca.crt
// that is copied to them, and the plan does when the old one is dropped.
func replaceExpiredCA(cmd *cobra.Command, folder *nodedir.Cluster, own *pki.Authority, asJSON bool) error {
	authority, err := stageAuthority(folder, own)
	if err == nil {
		err = folder.TrustStaged(authority)
	}
	if err == nil {
		err = folder.SignWithStaged()
	}
	if err != nil {
		return err
	}
	talk := cmd.OutOrStdout()
	if asJSON {
		talk = cmd.ErrOrStderr()
		added := placement.Step{Verb: placement.Add, Kind: "ca", Name: fmt.Sprintf("%.16s", plan.Fingerprint(authority.Certificate().Raw))}
		err = printJSON(cmd.OutOrStdout(), changeResult{Changes: placement.Diff{added}, Applied: true})
	}
	fmt.Fprintf(talk, "The old certificates have expired, so no edge was asked. The folder has a new CA. Next:\n"+afterNewCA, folder.Dir)
	return err
}

func (a *admin) newCA(folder *nodedir.Cluster, own *pki.Authority) error {
	trusted, err := folder.Trusted()
	if err != nil {
		return err
	}
	authority, err := stageAuthority(folder, own)
	if err != nil {
		return err
	}
	signer := authority.Certificate()
	err = a.changeKeys(folder, func(old *plan.Plan) (*plan.Plan, error) {
		// The plan lists the old authorities too, for the edges whose folders are made from now on.
		var all [][]byte
		for _, ca := range append(slices.DeleteFunc(pki.Trusted(trusted, old.Keys), signer.Equal), signer) {
			all = append(all, ca.Raw)
		}
		if slices.EqualFunc(all, old.Keys.Authorities, slices.Equal) {
			return old, nil
		}
		return placement.Amend(old, func(next *plan.Plan) { next.Keys.Authorities = all }), nil
	})
	if err == nil {
		err = folder.SignWithStaged()
	}
	if err != nil {
		return err
	}
	a.reportStragglers("need the new ca.crt beside their renewed node.pem")
	a.say("The cluster trusts the new CA. Next:\n"+afterNewCA, folder.Dir)
	return nil
}

func newCertDropOldCACommand() *cobra.Command {
	var (
		to    target
		force bool
	)
	cmd := &cobra.Command{
		Use:   "drop-old-ca",
		Short: "Make every edge trust only the newest CA",
		Long: `Finish replacing the CA. The command first asks each edge for its certificate, and refuses while
any has an old one or cannot be asked. Afterwards give callers the new ca.crt or client.json, so
that they too stop trusting the old CA.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return withFolder(cmd, &to, func(a *admin, folder *nodedir.Cluster) error { return a.dropOldCA(folder, force) })
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&force, "force", false, "go on, and cut off the edges that still have an old certificate until they are given a new one")
	return cmd
}

func (a *admin) dropOldCA(folder *nodedir.Cluster, force bool) error {
	trusted, err := folder.Trusted()
	if err != nil {
		return err
	}
	if len(trusted) < 2 {
		a.say("The cluster trusts only one CA. 'headroom cert new-ca' begins replacing it.\n")
		return folder.SaveTrust()
	}
	newest := trusted[len(trusted)-1]
	if !force {
		if err := requireCertificatesFrom(a.cmd.Context(), folder.Plan, newest); err != nil {
			return err
		}
	}
	err = a.changeKeys(folder, func(old *plan.Plan) (*plan.Plan, error) {
		now := pki.Trusted(trusted, old.Keys)
		if len(now) == 0 || !now[len(now)-1].Equal(newest) {
			return nil, errors.New("another new CA came first; run the command again")
		} else if len(now) == 1 {
			return old, nil
		}
		return placement.Amend(old, func(next *plan.Plan) {
			next.Keys.Authorities, next.Keys.Retired = [][]byte{newest.Raw}, slices.Clone(old.Keys.Retired)
			for _, ca := range now[:len(now)-1] {
				next.Keys.Retired = append(next.Keys.Retired, plan.Fingerprint(ca.Raw))
			}
		}), nil
	})
	if err == nil {
		err = folder.SaveTrust()
	}
	if err != nil {
		return err
	}
	a.reportStragglers("may still trust the old CA")
	a.say("Give callers the new ca.crt or client.json in %s, which no longer name the old CA.\n", folder.Dir)
	text, err := folder.TrustedPEM()
	if pki.StillVouchesFor(text, trusted[:len(trusted)-1]) {
		a.say("The old CA is under the same root as the new one, so callers that trust that root, as those built on OpenSSL do with these files, still accept " +
			"the old certificates until they expire. To shut out a leaked key, revoke the old CA at your root, or replace the CA with one under another root.\n")
	}
	return err
}

// requireCertificatesFrom names the edges that do not show a certificate from an authority.
func requireCertificatesFrom(ctx context.Context, p *plan.Plan, ca *x509.Certificate) error {
	ids, failures := p.Unretired(), make([]error, len(p.Nodes))
	_ = nodedir.EachNode(ids, func(id unit.NodeID) error { // Each failure is kept apart.
		failures[id] = shakeHands(ctx, certifiedAddress(&p.Nodes[id]), pki.SignedBy(ca, id))
		return nil
	})
	var old, silent []string
	for _, id := range ids {
		if _, wrong := errors.AsType[*tls.CertificateVerificationError](failures[id]); wrong {
			old = append(old, p.Nodes[id].Name)
		} else if failures[id] != nil {
			silent = append(silent, p.Nodes[id].Name)
		}
	}
	switch {
	case len(old) > 0:
		return fmt.Errorf("these edges still have a certificate from an old CA, and would be cut off: %s; run 'headroom cert renew' and copy their files, or give --force", someOf(old))
	case len(silent) > 0:
		return fmt.Errorf("these edges cannot be asked for their certificates: %s; give --force if they have new ones, or will before they start", someOf(silent))
	}
	return nil
}

func newCertTrustCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "trust CREDENTIAL_FILE...",
		Short:   "Make credential files trust the cluster's present CAs",
		Long:    "Rewrite the CA certificates, and an admin's list of signers, in files that 'headroom token add --out' made. Their tokens stay the same.",
		Example: "  headroom cert trust alice.json --dir prod",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, files []string) error {
			folder, err := nodedir.OpenCluster(dir)
			if err != nil {
				return err
			}
			text, err := folder.TrustedPEM()
			for i := 0; i < len(files) && err == nil; i++ {
				err = folder.UpdateCredential(files[i], text)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", nodedir.DefaultDir, "the cluster's `folder`")
	return cmd
}
