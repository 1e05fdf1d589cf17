//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// site is a few edges that are founded, run and changed only through the program's commands. Unlike a
// rig it can run any release, and its topology may have edges that never start.
type site struct {
	options
	folder    string
	network   *topology.Topology
	processes []*exec.Cmd
	client    *client.Client // of the first edge, which is the measured one
	caller    client.Options
}

// secureHost stands for a machine's own name. An edge that goes by it serves TLS, even where it listens on loopback.
const secureHost = "edge.localhost"

func newSite(ctx context.Context, o options, network *topology.Topology) (_ *site, err error) {
	s := &site{options: o, network: network, processes: make([]*exec.Cmd, len(network.Edges))}
	if s.folder, err = os.MkdirTemp(o.dir, "edge-stalls"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	network.TrustDisk = o.trustDisk()
	for n := range s.processes {
		network.Edges[n].Peer, network.Edges[n].API = fmt.Sprint("127.0.0.1:", o.port+2*n), s.listens(n)
		if o.tls {
			network.Edges[n].API = strings.Replace(s.listens(n), "127.0.0.1", secureHost, 1)
		}
	}
	if err := s.withTopology(ctx, "init", "--topology"); err != nil {
		return nil, err
	}
	if o.tls {
		if s.caller, err = secureCaller(filepath.Join(s.folder, "cluster")); err != nil {
			return nil, err
		}
	}
	for n := range s.processes {
		if err := s.start(n); err != nil {
			return nil, err
		}
	}
	for n := range s.processes {
		if err := s.awaitReady(ctx, n); err != nil {
			return nil, err
		}
	}
	s.client, err = client.New(s.address(0), s.caller)
	return s, err
}

func secureCaller(cluster string) (client.Options, error) {
	credential, err := pki.LoadCredential(filepath.Join(cluster, nodedir.ClientFile))
	if err != nil {
		return client.Options{}, err
	}
	o := client.Options{TLS: credential.TLS(), Token: credential.Token}
	o.TLS.ServerName = secureHost
	return o, nil
}

func (s *site) listens(n int) string { return fmt.Sprint("127.0.0.1:", s.port+2*n+1) }

func (s *site) address(n int) string {
	if s.tls {
		return "https://" + s.listens(n)
	}
	return "http://" + s.listens(n)
}

func (s *site) nodeFolder(n int) string {
	return filepath.Join(s.folder, "cluster", "nodes", s.network.Edges[n].ID)
}

func (s *site) markFolder(n int) string {
	return filepath.Join("/dev/shm", fmt.Sprint(filepath.Base(s.folder), "-", n))
}

func (s *site) command(ctx context.Context, args ...string) error {
	out, err := exec.CommandContext(ctx, s.binary, append(args, "--dir", filepath.Join(s.folder, "cluster"))...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("headroom %v: %w: %s", args, err, out)
	}
	return nil
}

// withTopology runs a command whose last argument is the site's topology.
func (s *site) withTopology(ctx context.Context, args ...string) error {
	f, err := os.Create(filepath.Join(s.folder, "network.yaml"))
	if err != nil {
		return err
	}
	if err := errors.Join(s.network.Write(f), f.Close()); err != nil {
		return err
	}
	return s.command(ctx, append(args, f.Name())...)
}

func (s *site) start(n int) error {
	args := []string{s.binary, "edge", "--dir", s.nodeFolder(n)}
	if s.tls {
		args = append(args, "--api-listen", s.listens(n))
	}
	environment := os.Environ()
	if n == 0 {
		environment = oneCoreEnvironment()
		args = append([]string{"taskset", "-c", strconv.Itoa(s.core)}, args...)
	}
	p := exec.Command(args[0], args[1:]...) //nolint:noctx // close ends it.
	p.Env = slices.Concat(environment, []string{"RUNTIME_DIRECTORY=" + s.markFolder(n)})
	if err := errors.Join(os.MkdirAll(s.markFolder(n), 0o700), p.Start()); err != nil {
		return err
	}
	s.processes[n] = p
	return nil
}

func (s *site) kill(n int) {
	if p := s.processes[n]; p != nil {
		_, _ = p.Process.Kill(), p.Wait() // Both only say that it has ended.
		s.processes[n] = nil
	}
}

// powerOff ends an edge and its machine's boot.
func (s *site) powerOff(n int) error {
	s.kill(n)
	return os.RemoveAll(s.markFolder(n))
}

func (s *site) awaitReady(ctx context.Context, n int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.address(n)+"/healthz", nil)
	if err != nil {
		return err
	}
	asker := http.Client{Transport: &http.Transport{TLSClientConfig: s.caller.TLS, DisableKeepAlives: true}}
	return await(ctx, "the edge is ready", func() bool {
		response, err := asker.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func await(ctx context.Context, what string, done func() bool) error {
	const patience, pause = 90 * time.Second, 100 * time.Millisecond
	for began := time.Now(); !done(); time.Sleep(pause) {
		if ctx.Err() != nil || time.Since(began) > patience {
			return fmt.Errorf("gave up waiting until %s", what)
		}
	}
	return nil
}

func (s *site) close() {
	var err error
	if s.client != nil {
		err = s.client.Close()
	}
	for n := range s.processes {
		err = errors.Join(err, s.powerOff(n))
	}
	if err = errors.Join(err, os.RemoveAll(s.folder)); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}
