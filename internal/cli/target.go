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
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

const (
	callTimeout  = 10 * time.Second
	probeTimeout = 2 * time.Second
	probedEdges  = 12
)

// target says which running edge a command talks to, and with what credential.
type target struct {
	dir, edge, api, credential string

	credentialName string // its file in the cluster's folder
	avoid          string // an edge that anyEdge must not pick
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
	url     string
	options client.Options
}

func (t *target) dial(address string) (*connection, error) {
	u, err := client.ParseAddress(address)
	if err != nil {
		return nil, usageError{err}
	}
	c := &connection{url: u.String()}
	path := t.credential
	if path == "" && (u.Scheme == "https" || t.credentialName == nodedir.AdminFile) {
		path = filepath.Join(t.dir, t.credentialName)
	}
	if path != "" {
		credential, err := pki.LoadCredential(path)
		if err != nil {
			return nil, fmt.Errorf("this needs the cluster's %s, by --dir or --credential: %w", t.credentialName, err)
		}
		c.options = client.Options{TLS: credential.TLS(), Token: credential.Token}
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
		return t.dial(t.api)
	}
	folder, err := t.folder()
	if err != nil {
		return nil, err
	}
	names := edgeNames(folder.Plan)
	if t.edge == "" && len(names) > 1 {
		return nil, usagef("say which edge with --edge: %s", someOf(names))
	}
	id, ok := folder.NodeNamed(cmp.Or(t.edge, names[0]))
	if !ok {
		return nil, usagef("the cluster in %s has no edge %q; it has %s", t.dir, t.edge, someOf(names))
	}
	return t.dial(folder.Plan.Nodes[id].APIAddr)
}

// anyEdge is oneEdge if an edge is named. Otherwise it tries several at once, and prefers one
// that is in touch with its stewards.
func (t *target) anyEdge(ctx context.Context) (*connection, error) {
	if t.api != "" || t.edge != "" {
		return t.oneEdge()
	}
	folder, err := t.folder()
	if err != nil {
		return nil, err
	}
	var nodes []plan.Node
	for _, id := range folder.Plan.Unretired() {
		nodes = append(nodes, folder.Plan.Nodes[id])
	}
	if len(nodes) > 1 {
		nodes = slices.DeleteFunc(nodes, func(n plan.Node) bool { return n.Name == t.avoid })
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	var last error
	for group := range slices.Chunk(nodes, probedEdges) {
		var address string
		if address, last = t.probe(ctx, group); last == nil {
			return t.dial(address)
		}
		if status.Code(last) != codes.Unavailable && status.Code(last) != codes.DeadlineExceeded {
			return nil, plainError(last)
		}
	}
	if nodedir.IsLoopback(nodes[0].APIAddr) {
		return nil, fmt.Errorf("no edge of the cluster in %s answers; 'headroom up' with the same --dir starts it", t.dir)
	}
	return nil, fmt.Errorf("no edge of the cluster in %s can be reached; for example: %w", t.dir, plainError(last))
}

func (t *target) probe(ctx context.Context, nodes []plan.Node) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type outcome struct {
		address string
		edge    *v1.GetEdgeResponse
		err     error
	}
	outcomes := make(chan outcome, len(nodes))
	for _, n := range nodes {
		c, err := t.dial(n.APIAddr)
		if err != nil {
			return "", err
		}
		go func() {
			defer c.Close()
			edge, err := c.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
			outcomes <- outcome{n.APIAddr, edge, err}
		}()
	}
	var best outcome
	for range nodes {
		o := <-outcomes
		if o.edge.GetReady() && len(o.edge.Shares) > 0 && !slices.ContainsFunc(o.edge.Shares, (*v1.Share).GetCutOff) {
			return o.address, nil
		}
		if best.edge == nil {
			best = o
		}
	}
	return best.address, best.err
}
