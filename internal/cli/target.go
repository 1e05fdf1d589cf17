package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/names"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/serve/directory"
)

const (
	callTimeout  = 10 * time.Second
	probeTimeout = 2 * time.Second
	probedEdges  = 12
	mostProbed   = 256
)

// probeContext gives the node at some addresses probeTimeout to answer, however long its name takes to look up.
func probeContext(ctx context.Context, addresses ...string) (context.Context, context.CancelFunc) {
	names.Await(ctx, addresses...)
	return context.WithTimeout(ctx, probeTimeout)
}

// shakeHands connects to an address only to have its certificate judged.
func shakeHands(ctx context.Context, address string, config *tls.Config) error {
	ctx, cancel := probeContext(ctx, address)
	defer cancel()
	raw, err := names.Dial(ctx, address)
	if err != nil {
		return err
	}
	c := tls.Client(raw, config)
	defer c.Close()
	return c.HandshakeContext(ctx)
}

// target says which running edge a command talks to, and with what credential.
type target struct {
	dir, edge, api, credential string

	subscriber netip.Addr // It names the edge in place of its id.
	tenant     string     // Every call names it.
	seeds      []string   // They stand for api in a command that talks to every edge.

	credentialName string             // It names the credential's file in the cluster's folder.
	avoid          string             // The method anyEdge does not pick this edge.
	failed         []string           // Nor these, or others of their regions, while it has a choice.
	moving         *topology.Topology // The edges may be at its addresses already. It is set only by apply.
	tokenless      bool               // No token is sent, since the node may be in other hands.
	revoked        *pki.Revoked       // Nil until revokedKeys has read it.
	loopback       *loopbackRules     // Nil until onLoopback has read it.
	json           bool
}

func (t *target) register(cmd *cobra.Command, credentialName, edgeUsage string) {
	t.registerFolder(cmd, credentialName)
	flags := cmd.Flags()
	flags.StringVar(&t.edge, "edge", "", edgeUsage)
	flags.StringVar(&t.api, "api", "", "talk to the edge or gateway at this `URL` instead of looking one up")
	flags.BoolVar(&t.json, "json", false, "print JSON")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("edge", complete(&t.dir, edgeNames)))
	if edgeUsage != anyEdgeUsage && credentialName == nodedir.ClientFile {
		flags.Func("subscriber", "name the edge by the IP `ADDRESS` of one of its subscribers", func(text string) (err error) {
			t.subscriber, err = netip.ParseAddr(text)
			return err
		})
		cmd.MarkFlagsMutuallyExclusive("edge", "subscriber")
	}
}

func (t *target) registerFolder(cmd *cobra.Command, credentialName string) {
	t.credentialName = credentialName
	cmd.Flags().StringVar(&t.dir, "dir", nodedir.DefaultDir, "find edges and credentials in the `DIR` that 'up' or 'init' made")
	cmd.Flags().StringVar(&t.credential, "credential", "", "the credential `FILE` (default DIR/"+credentialName+")")
}

func (t *target) namesEdge() bool { return t.api != "" || t.edge != "" }

func (t *target) lacksCredential(err error) error {
	return fmt.Errorf("this needs the cluster's %s, by --dir or --credential: %w", t.credentialName, err)
}

// anyEdgeUsage describes --edge for a command that any edge can serve.
const anyEdgeUsage = "ask through the edge with this `ID` (default any that answers)"

// connection is an open line to one edge.
type connection struct {
	*client.Client
	name       string
	url        string
	address    string // host:port
	options    client.Options
	credential pki.Credential
}

// dial connects to an address, at which it expects the edge with this name, or with "" any edge.
func (t *target) dial(name, address string) (*connection, error) {
	u, err := client.ParseAddress(address)
	if err != nil {
		return nil, usageError{err}
	}
	c := &connection{name: name, url: u.String(), address: u.Host}
	guarded := u.Scheme == "https" || t.showsOwnTokenOnLoopback() || t.onLoopback().mayWantToken && t.hasSpareFor(name, u.Host)
	if guarded && !isFile(filepath.Join(t.dir, t.credentialName)) && t.hasSpareFor(name, u.Host) {
		t.credentialName = nodedir.AdminFile
	}
	path := t.credential
	if path == "" && (guarded || t.credentialName == nodedir.AdminFile) {
		path = filepath.Join(t.dir, t.credentialName)
	}
	if path != "" {
		if c.credential, err = pki.LoadCredential(path); err != nil {
			return nil, t.lacksCredential(err)
		}
		c.options = client.Options{TLS: c.credential.TLS(), Token: c.credential.Token}
		if t.tokenless {
			c.options.Token = ""
		}
		if u.Scheme == "https" {
			t.expectServer(c.options.TLS, cmp.Or(name, t.edgeAt(u.Hostname())), u.Hostname())
		}
	}
	if c.options.Subscriber, c.options.Tenant = t.subscriber, t.tenant; t.api != "" {
		c.options.Edge = t.edge // The address may be a gateway's.
	}
	c.Client, err = client.New(c.url, c.options)
	return c, err
}

// loopbackRules is what the folder says of calls without TLS.
type loopbackRules struct {
	mayWantToken bool // The cluster has had tenants.
	takesClient  bool
}

func (t *target) onLoopback() *loopbackRules {
	if t.loopback == nil {
		t.loopback = new(loopbackRules)
		if folder, err := t.folder(); err == nil {
			*t.loopback = loopbackRules{folder.Plan.EverHadTenants(), len(clientsToken.validIn(folder.Plan)) > 0}
		}
	}
	return t.loopback
}

// showsOwnTokenOnLoopback is false for a token that is revoked or missing, since the nodes' own account gets through with none.
func (t *target) showsOwnTokenOnLoopback() bool {
	rules := t.onLoopback()
	return rules.mayWantToken && (rules.takesClient || t.credentialName != nodedir.ClientFile) && isFile(filepath.Join(t.dir, t.credentialName))
}

func (t *target) folder() (*nodedir.Cluster, error) {
	folder, err := nodedir.OpenCluster(t.dir)
	if errors.Is(err, nodedir.ErrNoCluster) {
		return nil, usagef("%w; give --dir or --api", err)
	}
	return folder, err
}

// oneEdge connects to the edge that the command line names.
func (t *target) oneEdge() (*connection, error) {
	if t.api != "" {
		return t.dialWithSpare("", t.api)
	}
	folder, err := t.folder()
	if err != nil {
		return nil, err
	}
	n, err := t.namedEdge(folder)
	if err != nil {
		return nil, err
	}
	n = t.leadingHalf(folder.Plan, n)
	c, err := t.dialWithSpare(n.Name, n.APIAddr)
	if err != nil || !isLocal(n) {
		return c, err
	}
	if err := checkLocalEdge(c, folder.Plan, n); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// checkLocalEdge asks who answers at a loopback address. It leads to whichever node runs on this machine, and
// no certificate says which that is.
func checkLocalEdge(c *connection, p *plan.Plan, n *plan.Node) error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	e, err := c.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
	shared := slices.ContainsFunc(p.Unretired(), func(id unit.NodeID) bool { return p.Nodes[id].Name != n.Name && p.Nodes[id].APIAddr == n.APIAddr })
	if status.Code(err) == codes.PermissionDenied { // A tenant's token reads no status, but an edge that knows tenants heeds the header.
		_, err = c.Admission.List(metadata.AppendToOutgoingContext(ctx, api.EdgeHeader, n.Name), &v1.ListRequest{PageSize: 1})
		e = &v1.GetEdgeResponse{Id: n.Name}
	}
	switch {
	case err != nil && shared, api.IsWrongEdge(err):
		return plainError(err)
	case err == nil && e.Id != n.Name:
		return fmt.Errorf("%s serves its API only on its own machine, and here %s answers at %s; run the command on %[1]s's machine", n.Name, printable(e.Id), n.APIAddr)
	}
	return nil // The command's own call may wait for an edge that is starting, and explains any failure.
}

// hasSpare reports whether the command would use the folder's client.json, and admin.json lies beside it. The
// callers' founding token may have been revoked, and the operator's own commands must outlast that.
func (t *target) hasSpare() bool {
	return t.credential == "" && t.credentialName == nodedir.ClientFile && isFile(filepath.Join(t.dir, nodedir.AdminFile))
}

// hasSpareFor is false for an edge without authority, which could otherwise get the admin's token by refusing the callers'.
func (t *target) hasSpareFor(name, address string) bool {
	if !t.hasSpare() {
		return false
	}
	folder, err := nodedir.OpenCluster(t.dir)
	if err != nil || !folder.Plan.MachinesOnly {
		return true
	}
	return slices.ContainsFunc(folder.Plan.Nodes, func(n plan.Node) bool {
		return n.StewardMachine && (n.Name == name || name == "" && n.APIAddr == address)
	})
}

func isFile(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// edgeOnceStarted waits out the moment for which an edge that has just started takes no token.
func (c *connection) edgeOnceStarted(ctx context.Context) (*v1.GetEdgeResponse, error) {
	const pause = 20 * time.Millisecond
	for {
		edge, err := c.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
		if reason.Of(err) != reason.JustStarted {
			return edge, err
		}
		time.Sleep(pause)
	}
}

func refusesToken(err error) bool {
	return status.Code(err) == codes.Unauthenticated || reason.Of(err) == reason.EarlyToken
}

func (t *target) dialWithSpare(name, address string) (*connection, error) {
	c, err := t.dial(name, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := probeContext(context.Background(), c.address) // The command's own time begins after the lookup too.
	defer cancel()
	if c.options.Token == "" || !t.hasSpare() {
		return c, nil
	}
	if _, err := c.edgeOnceStarted(ctx); !refusesToken(err) || !t.hasSpareFor(name, c.address) {
		return c, nil // The command's own call explains any other failure.
	}
	_ = c.Close() // It has changed nothing.
	t.credentialName = nodedir.AdminFile
	return t.dial(name, address)
}

func (t *target) namedEdge(folder *nodedir.Cluster) (*plan.Node, error) {
	edges, name := edgeNames(folder.Plan), t.edge
	if t.subscriber.IsValid() {
		d, err := client.NewDirectory(directory.Of(folder.Plan))
		if err != nil {
			return nil, err
		}
		n, err := d.EdgeOf(t.subscriber)
		if err != nil {
			return nil, plainError(err)
		}
		name = n.ID
	}
	if name == "" && len(edges) > 1 {
		return nil, usagef("say which edge with --edge: %s", someOf(edges))
	}
	id, ok := folder.NodeNamed(cmp.Or(name, edges[0]))
	if !ok {
		return nil, usagef("the cluster in %s has no edge %q; it has %s", t.dir, t.edge, someOf(edges))
	}
	return &folder.Plan.Nodes[id], nil
}
