package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/plan"
	"headroom/internal/nodedir"
	"headroom/internal/pki"
	"headroom/internal/placement"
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

func (t *target) plan() (*plan.Plan, error) {
	folder, err := nodedir.OpenCluster(t.dir)
	if err != nil {
		return nil, usagef("%w; give --dir or --api", err)
	}
	return folder.Plan, nil
}

// oneEdge connects to the edge that the command line names.
func (t *target) oneEdge() (*connection, error) {
	if t.api != "" {
		return t.dial(t.api)
	}
	p, err := t.plan()
	if err != nil {
		return nil, err
	}
	nodes := runningNodes(p)
	if t.edge == "" && len(nodes) == 1 {
		return t.dial(nodes[0].APIAddr)
	}
	if id, ok := placement.NodeNamed(p, t.edge); ok && p.Nodes[id].State != plan.Retired {
		return t.dial(p.Nodes[id].APIAddr)
	}
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	if t.edge == "" {
		return nil, usagef("say which edge with --edge: %s", someOf(names))
	}
	return nil, usagef("the cluster in %s has no edge %q; it has %s", t.dir, t.edge, someOf(names))
}

// anyEdge is oneEdge if an edge is named. Otherwise it tries several at once, and prefers one
// that is in touch with its stewards.
func (t *target) anyEdge(ctx context.Context) (*connection, error) {
	if t.api != "" || t.edge != "" {
		return t.oneEdge()
	}
	p, err := t.plan()
	if err != nil {
		return nil, err
	}
	nodes := runningNodes(p)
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
		return nil, fmt.Errorf("no edge of the cluster in %s answers; 'headroom up --dir %s' starts it", t.dir, t.dir)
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

func runningNodes(p *plan.Plan) []plan.Node {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(n plan.Node) bool { return n.State == plan.Retired })
}

// someOf lists the first few names.
func someOf(names []string) string {
	const shown = 8
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}

// plainError drops the "rpc error: code = ..." wrapping from a gRPC status.
func plainError(err error) error {
	s, ok := status.FromError(err)
	switch {
	case err == nil || !ok:
		return err
	case s.Code() == codes.DeadlineExceeded:
		return errors.New("the edge did not answer in time")
	case s.Code() == codes.Canceled:
		return errors.New("interrupted; it is safe to run the command again")
	case s.Code() == codes.Unavailable && strings.Contains(s.Message(), "unknown authority"):
		return errors.New("the edge is not of the cluster that the credential is for; check --dir or --credential")
	case s.Code() == codes.Unavailable && strings.Contains(s.Message(), "server preface: http2"):
		return errors.New("that address does not serve plain gRPC; if it is an edge's, use https")
	case s.Code() == codes.Unavailable && strings.HasPrefix(s.Message(), "connection error"):
		_, cause, _ := strings.Cut(s.Message(), "transport: ")
		return fmt.Errorf("cannot reach the edge: %s", strings.TrimSuffix(cmp.Or(cause, s.Message()), `"`))
	}
	return errors.New(s.Message())
}
