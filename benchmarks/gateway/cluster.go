package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"headroom/api"
	"headroom/internal/host/bootmark"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// cluster is run as it is deployed, since a local one has no TLS.
type cluster struct {
	dir string
	// The edges come first in these, and the gateway last.
	processes []*exec.Cmd
	urls      []string
}

// freeAddresses keeps each port until it has all, so that they differ.
func freeAddresses(count int) (addresses []string, _ error) {
	for range count {
		l, err := net.Listen("tcp", net.JoinHostPort(*host, "0"))
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addresses = append(addresses, l.Addr().String())
	}
	return addresses, nil
}

func (c *cluster) headroom(args ...string) error {
	if out, err := exec.Command(*binary, append(args, "--dir", c.path("cluster"))...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", args[0], err, out)
	}
	return nil
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) found(apis, peers []string) error {
	links, nodes := "  - {id: core, capacity: 4000Gbps}\n", ""
	for i := range *edges {
		links += fmt.Sprintf("  - {id: up-%03d, capacity: 1000Gbps}\n", i)
		nodes += fmt.Sprintf("  - {id: e%03d, region: r%d, api: %q, peer: %q, subscribers: [10.%[1]d.0.0/16], paths: {p: [up-%03[1]d, core]}}\n", i, i%3, apis[i], peers[i])
	}
	file := c.path("network.yaml")
	return errors.Join(os.WriteFile(file, []byte("max_ttl: 1m\ntrust_disk: true\nlinks:\n"+links+"edges:\n"+nodes), 0o600),
		c.headroom("init", "--topology", file), c.headroom("cert", "gateway", *host, "--out", c.path("gateway.pem")))
}

func (c *cluster) start(ctx context.Context) error {
	addresses, err := freeAddresses(2**edges + 1)
	if err != nil {
		return err
	}
	apis := addresses[:*edges+1]
	if err := c.found(apis, addresses[len(apis):]); err != nil {
		return err
	}
	credential, err := pki.LoadCredential(c.path("cluster/" + nodedir.ClientFile))
	if err != nil {
		return err
	}
	token = credential.Token
	scheme, gateway := "http://", exec.Command(cmp.Or(*rival, *binary), "gateway", "--dir", c.path("cluster"), "--listen", apis[*edges])
	gateway.Stderr, gateway.Env = os.Stderr, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *cores))
	if !api.IsLoopback(*host) {
		scheme, trust, gateway.Args = "https://", credential.TLS(), append(gateway.Args, "--cert", c.path("gateway.pem"))
	}
	for _, address := range apis {
		c.urls = append(c.urls, scheme+address)
	}
	var nodes []*exec.Cmd
	for i := range *edges {
		edge := exec.Command(*binary, "edge", "--dir", c.path(fmt.Sprintf("cluster/nodes/e%03d", i)))
		edge.Env = append(os.Environ(), "GOMAXPROCS=2", bootmark.DirVariable+"="+c.dir)
		nodes = append(nodes, edge)
	}
	if err := c.launch(ctx, nodes...); err != nil {
		return err
	}
	return c.launch(ctx, gateway)
}

// launch starts some more processes, and waits until all are healthy.
func (c *cluster) launch(ctx context.Context, more ...*exec.Cmd) error {
	for _, cmd := range more {
		if err := cmd.Start(); err != nil {
			return err
		}
		c.processes = append(c.processes, cmd)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	web := newWeb(ctx, c.urls, false)
	for i := 0; i < len(c.processes); time.Sleep(20 * time.Millisecond) {
		switch _, err := web.call(ctx, viewer{edge: i}, http.MethodGet, "/healthz", nil, http.StatusOK); {
		case err == nil:
			i++
		case ctx.Err() != nil:
			return fmt.Errorf("%s is not healthy: %w", c.urls[i], err)
		}
	}
	return nil
}

func (c *cluster) stop() {
	for _, p := range slices.Backward(c.processes) {
		_, _ = p.Process.Kill(), p.Wait()
	}
}
