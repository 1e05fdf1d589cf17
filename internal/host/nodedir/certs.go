package nodedir

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/pki"
)

// Renew gives nodes new keys and certificates, and returns the files that hold them. It also brings
// their lists of authorities up to date.
func (c *Cluster) Renew(ids []unit.NodeID, validity time.Duration) ([]string, error) {
	trusted, err := c.TrustedPEM()
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, id := range ids {
		cert, err := c.certificate(id, validity)
		if err == nil {
			err = save(c.NodeDir(id), file{caCertFile, public, trusted}, cert)
		}
		if err != nil {
			return paths, err
		}
		paths = append(paths, filepath.Join(c.NodeDir(id), certFile))
	}
	return paths, nil
}

func (c *Cluster) certificate(id unit.NodeID, validity time.Duration) (file, error) {
	authority, err := c.Authority()
	if err != nil {
		return file{}, err
	}
	subject, err := SubjectOf(c.Plan, id)
	if err != nil {
		return file{}, err
	}
	later := plan.Keys{Revocations: c.LaterRevocations}
	subject.Revocations = max(c.Plan.Keys.RevocationsOf(id), later.RevocationsOf(id))
	text, err := authority.Issue(subject, validity)
	return file{certFile, private, text}, err
}

// SubjectOf returns all that a node's certificate states under a plan, but for its revocations.
func SubjectOf(p *plan.Plan, id unit.NodeID) (pki.Subject, error) {
	if int(id) >= len(p.Nodes) || p.Nodes[id].State == plan.Retired {
		return pki.Subject{}, fmt.Errorf("the cluster has no node number %d", id)
	}
	n := &p.Nodes[id]
	host, _, err := net.SplitHostPort(n.APIAddr)
	if err != nil {
		return pki.Subject{}, fmt.Errorf("the api address of %s: %w", n.Name, err)
	}
	// The loopback names are for a client on the edge's own machine.
	hosts := slices.Compact([]string{host, "127.0.0.1", "::1", "localhost"})
	speaks := n.StewardMachine || !p.HasStewardMachines()
	return pki.Subject{Cluster: p.Cluster, ID: id, Name: n.Name, Hosts: hosts, Speaker: speaks, MereEdge: !speaks}, nil
}
