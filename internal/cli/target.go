package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

const (
	callTimeout  = 10 * time.Second
	probeTimeout = 2 * time.Second
	probedEdges  = 12
	mostProbed   = 256
)

// target says which running edge a command talks to, and with what credential.
type target struct {
	dir, edge, api, credential string

	credentialName string             // It names the credential's file in the cluster's folder.
	avoid          string             // The method anyEdge does not pick this edge.
	moving         *topology.Topology // The edges may be at its addresses already. It is set only by apply.
	json           bool
}

func (t *target) register(cmd *cobra.Command, credentialName, edgeUsage string) {
	t.credentialName = credentialName
	flags := cmd.Flags()
	flags.StringVar(&t.dir, "dir", nodedir.DefaultDir, "find edges and credentials in the `DIR` that 'up' or 'init' made")
	flags.StringVar(&t.edge, "edge", "", edgeUsage)
	flags.StringVar(&t.api, "api", "", "talk to the edge at this `URL` instead of looking one up")
	flags.StringVar(&t.credential, "credential", "", "the credential `FILE` (default DIR/"+credentialName+")")
	flags.BoolVar(&t.json, "json", false, "print JSON")
	cmd.MarkFlagsMutuallyExclusive("edge", "api")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("edge", complete(&t.dir, edgeNames)))
}

// anyEdgeUsage describes --edge for a command that any edge can serve.
const anyEdgeUsage = "ask through the edge with this `ID` (default any that answers)"

// connection is an open line to one edge.
type connection struct {
	*client.Client
	name       string
	url        string
	options    client.Options
	credential pki.Credential
}

// dial connects to an address, at which it expects the edge with this name, or with "" any edge.
func (t *target) dial(name, address string) (*connection, error) {
	u, err := client.ParseAddress(address)
	if err != nil {
		return nil, usageError{err}
	}
	c := &connection{name: name, url: u.String()}
	path := t.credential
	if path == "" && (u.Scheme == "https" || t.credentialName == nodedir.AdminFile) {
		path = filepath.Join(t.dir, t.credentialName)
	}
	if path != "" {
		if c.credential, err = pki.LoadCredential(path); err != nil {
			return nil, fmt.Errorf("this needs the cluster's %s, by --dir or --credential: %w", t.credentialName, err)
		}
		c.options = client.Options{TLS: c.credential.TLS(), Token: c.credential.Token}
		if name = cmp.Or(name, t.edgeAt(u.Hostname())); name != "" {
			expectEdge(c.options.TLS, name, u.Hostname())
		}
	}
	c.Client, err = client.New(c.url, c.options)
	return c, err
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
		return t.dial("", t.api)
	}
	folder, err := t.folder()
	if err != nil {
		return nil, err
	}
	n, err := t.namedEdge(folder)
	if err != nil {
		return nil, err
	}
	return t.dial(n.Name, n.APIAddr)
}

func (t *target) namedEdge(folder *nodedir.Cluster) (*plan.Node, error) {
	names := edgeNames(folder.Plan)
	if t.edge == "" && len(names) > 1 {
		return nil, usagef("say which edge with --edge: %s", someOf(names))
	}
	id, ok := folder.NodeNamed(cmp.Or(t.edge, names[0]))
	if !ok {
		return nil, usagef("the cluster in %s has no edge %q; it has %s", t.dir, t.edge, someOf(names))
	}
	return &folder.Plan.Nodes[id], nil
}

// anyEdge is oneEdge if an edge is named. Otherwise it tries several at once, and prefers one
// that is in touch with its stewards.
func (t *target) anyEdge(ctx context.Context) (*connection, error) {
	if t.api != "" || t.edge != "" && t.moving == nil {
		return t.oneEdge()
	}
	folder, err := t.folder()
	if err != nil {
		return nil, err
	}
	nodes, err := t.candidates(folder)
	if err != nil {
		return nil, err
	}
	var last error
	// Each round is four times the last, so that a fleet that is mostly dark costs a few rounds.
	for size, left := probedEdges, nodes; len(left) > 0; size = min(4*size, mostProbed) {
		group := left[:min(size, len(left))]
		left = left[len(group):]
		var best probed
		if best, last = t.probe(ctx, group); last == nil {
			return t.dial(best.name, best.address)
		}
		if status.Code(last) != codes.Unavailable && status.Code(last) != codes.DeadlineExceeded {
			return nil, plainError(last)
		}
	}
	if isLocal(nodes[0]) {
		return nil, fmt.Errorf("no edge of the cluster in %s answers; 'headroom up' with the same --dir starts it", t.dir)
	}
	return nil, fmt.Errorf("no edge of the cluster in %s can be reached; for example: %w", t.dir, plainError(last))
}

func isLocal(n *plan.Node) bool { return nodedir.IsLoopback(n.APIAddr) }

// candidates lists the edges that anyEdge may pick, in random order.
func (t *target) candidates(folder *nodedir.Cluster) ([]*plan.Node, error) {
	if t.edge != "" {
		n, err := t.namedEdge(folder)
		return []*plan.Node{n}, err
	}
	var nodes []*plan.Node
	for _, id := range folder.Plan.Unretired() {
		nodes = append(nodes, &folder.Plan.Nodes[id])
	}
	if len(nodes) > 1 {
		nodes = slices.DeleteFunc(nodes, func(n *plan.Node) bool { return n.Name == t.avoid })
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes, nil
}

// probed is what came of asking for an edge at one address.
type probed struct {
	name, address string
	edge          *v1.GetEdgeResponse
	err           error
}

func (t *target) probe(ctx context.Context, nodes []*plan.Node) (probed, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var asked []probed
	for _, n := range nodes {
		for _, address := range t.addressesOf(n) {
			asked = append(asked, probed{name: n.Name, address: address})
		}
	}
	outcomes := make(chan probed, len(asked))
	for _, o := range asked {
		c, err := t.dial(o.name, o.address)
		if err != nil {
			return probed{}, err
		}
		go func() {
			defer c.Close()
			o.edge, o.err = c.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
			if status.Code(o.err) == codes.Unauthenticated { // The edge is up, and the command's own call may be one that the token is good for.
				o.edge, o.err = &v1.GetEdgeResponse{}, nil
			}
			outcomes <- o
		}()
	}
	var best probed
	for range asked {
		o := <-outcomes
		if o.edge.GetReady() && len(o.edge.Shares) > 0 && !slices.ContainsFunc(o.edge.Shares, (*v1.Share).GetCutOff) {
			return o, nil
		}
		if best.edge == nil {
			best = o
		}
	}
	return best, best.err
}
