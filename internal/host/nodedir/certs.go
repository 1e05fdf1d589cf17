package nodedir

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/host/pki"
)

// Renew gives nodes new keys and certificates, and returns the files that hold them.
func (c *Cluster) Renew(ids []unit.NodeID, validity time.Duration) ([]string, error) {
	var paths []string
	for _, id := range ids {
		cert, err := c.certificate(id, validity)
		if err == nil {
			err = save(c.NodeDir(id), cert)
		}
		if err != nil {
			return paths, err
		}
		paths = append(paths, filepath.Join(c.NodeDir(id), certFile))
	}
	return paths, nil
}

func (c *Cluster) certificate(id unit.NodeID, validity time.Duration) (file, error) {
	if err := c.loadAuthority(); err != nil {
		return file{}, err
	}
	n := &c.Plan.Nodes[id]
	host, _, err := net.SplitHostPort(n.APIAddr)
	if err != nil {
		return file{}, fmt.Errorf("the api address of %s: %w", n.Name, err)
	}
	// The loopback names are for a client on the edge's own machine.
	hosts := slices.Compact([]string{host, "127.0.0.1", "::1", "localhost"})
	text, err := c.authority.Issue(pki.Subject{ID: id, Name: n.Name, Hosts: hosts}, validity)
	return file{certFile, private, text}, err
}

// loadAuthority is left until a certificate is signed, so the key may be kept elsewhere till then.
func (c *Cluster) loadAuthority() error {
	if c.authority != nil {
		return nil
	}
	cert, certErr := os.ReadFile(filepath.Join(c.Dir, caCertFile))
	key, keyErr := os.ReadFile(filepath.Join(c.Dir, caKeyFile))
	err := errors.Join(certErr, keyErr)
	if err == nil {
		c.authority, err = pki.ParseAuthority(cert, key)
	}
	if err != nil {
		return fmt.Errorf("cannot sign certificates with %s and %s in %s: %w", caCertFile, caKeyFile, c.Dir, err)
	}
	return nil
}
