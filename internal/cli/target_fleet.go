package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"headroom/client"
	"headroom/internal/host/pki"
	"headroom/internal/serve/directory"
)

// registerFleet is register for a command that talks to every edge.
func (t *target) registerFleet(cmd *cobra.Command, credentialName string) {
	t.registerFolder(cmd, credentialName)
	cmd.Flags().StringSliceVar(&t.seeds, "api", nil, "learn the topology from the node at this `URL` instead of from DIR; give several, in case one is away")
}

// openFleet begins with the seeds if there are any, and otherwise with the folder's plan.
func (t *target) openFleet(ctx context.Context, o client.FleetOptions) (*client.Fleet, error) {
	o.Tenant = t.tenant
	var urls []string
	for _, seed := range t.seeds {
		u, err := client.ParseAddress(seed)
		if err != nil {
			return nil, usageError{err}
		}
		urls = append(urls, u.String())
	}
	if len(urls) == 0 {
		folder, err := t.folder()
		if err != nil {
			return nil, err
		}
		o.Known = directory.Of(folder.Plan)
	}
	for _, n := range o.Known.GetNodes() {
		urls = append(urls, n.Url)
	}
	if t.credential != "" || t.showsOwnTokenOnLoopback() || slices.ContainsFunc(urls, func(u string) bool { return strings.HasPrefix(u, "https:") }) {
		path := cmp.Or(t.credential, filepath.Join(t.dir, t.credentialName))
		credential, err := pki.Watch(cmp.Or(o.Log, slog.New(slog.DiscardHandler)), func() (pki.Credential, error) { return pki.LoadCredential(path) }, path)
		if err != nil {
			return nil, t.lacksCredential(err)
		}
		o.For = func(n *client.Node) client.Options {
			options := o.Options
			options.Token, options.TLS = credential.Current().Token, expectNode(credential, n)
			options.LatestToken = func() string { return credential.Current().Token }
			return options
		}
		if isService := o.Log != nil; isService && o.Known == nil {
			fleet, err := savedDirectory{t.seeds, o.Log}.openFleet(ctx, o)
			return fleet, plainError(err)
		}
	}
	fleet, err := client.NewFleet(ctx, t.seeds, o)
	return fleet, plainError(err)
}

// expectNode is expectServer for a node of a directory, or for a seed. Each handshake goes by the authorities that the credential names by then.
func expectNode(credential *pki.Watched[pki.Credential], n *client.Node) *tls.Config {
	judge := func(leaf *x509.Certificate) error {
		u, err := client.ParseAddress(n.URL)
		switch {
		case err != nil:
			return err
		case n.ID == "":
			return leaf.VerifyHostname(u.Hostname())
		}
		return checkEdge(leaf, n.ID, u.Hostname())
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, VerifyConnection: func(s tls.ConnectionState) error {
		config := credential.Current().TLS()
		judgeSubject(config, judge)
		return config.VerifyConnection(s)
	}}
}
