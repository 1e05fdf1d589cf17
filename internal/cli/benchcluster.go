package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/config/topology"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/local"
	"headroom/internal/lab/workload"
)

// benchCluster is the cluster that bench runs against: a running one, one of its own, or one
// of which it runs this machine's edges.
type benchCluster struct {
	file, credential string
	dir              string
	nodes, binary    string
	skipFaults       bool

	own       *local.Cluster
	part      *local.Part
	temporary bool
}

func (c *benchCluster) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&c.file, "cluster", "", "use the running, empty cluster whose addresses are in this `FILE`: its cluster.json or its topology")
	flags.StringVar(&c.credential, "credential", "", "that cluster's client.json `FILE`, needed off loopback")
	flags.StringVar(&c.dir, "dir", "", "keep the new cluster's data and logs in this `DIR` (default: a temporary one in the user's cache)")
	flags.StringVar(&c.nodes, "nodes", "", "start this machine's edges from nodes/ in this `DIR`, as 'headroom init' made it, and do their faults")
	flags.StringVar(&c.binary, "edge-binary", "", "start the edges from this `PROGRAM`, such as an earlier version (default: this one)")
	flags.BoolVar(&c.skipFaults, "skip-faults", false, "leave out the workload's faults, as when they are made from outside")
	cmd.MarkFlagsMutuallyExclusive("cluster", "dir", "nodes")
	cmd.MarkFlagsMutuallyExclusive("cluster", "edge-binary")
}

// open says in cfg how to reach the cluster. It leaves a part's edges to be started.
func (c *benchCluster) open(cmd *cobra.Command, cfg *bench.Config) error {
	if i := slices.IndexFunc(cfg.Workload.Events, func(e workload.Event) bool { return e.Action.OnlySimulated() }); i >= 0 && !c.skipFaults {
		return usagef("the workload's %s cannot be done to real processes; use 'headroom sim', or --skip-faults", cfg.Workload.Events[i].Action)
	}
	reach := c.start
	if c.file != "" {
		reach = c.find
	} else if c.nodes != "" {
		reach = c.openPart
	}
	edges, err := reach(cmd, cfg)
	cfg.Addresses = local.Addresses(cfg.Workload.Topology, edges)
	if c.skipFaults {
		cfg.Fault = nil
	}
	return err
}

func (c *benchCluster) start(cmd *cobra.Command, cfg *bench.Config) ([]loopback.Edge, error) {
	if err := c.makeDir(); err != nil {
		return nil, err
	}
	t := cfg.Workload.Topology
	cmd.PrintErrf("Starting %d edge processes that share %d links\n", len(t.Edges), len(t.Links))
	if len(t.Stewards) > 0 {
		cmd.PrintErrf("and %d steward machines\n", len(t.Stewards))
	}
	began := time.Now()
	cluster, err := local.Start(cmd.Context(), local.Config{Dir: c.dir, Topology: t, Binary: c.binary})
	if err != nil {
		return nil, err
	}
	cmd.PrintErrf("Every edge can admit after %.1f s\n", time.Since(began).Seconds())
	c.own, cfg.Fault = cluster, cluster.Fault
	return append(cluster.Edges(), cluster.StewardMachines()...), nil
}

func (c *benchCluster) openPart(cmd *cobra.Command, cfg *bench.Config) (_ []loopback.Edge, err error) {
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	c.part, err = local.OpenPart(local.Config{Dir: c.nodes, Topology: cfg.Workload.Topology, Binary: c.binary, Log: log}, cfg.Only)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(cfg.Workload.Events, local.NeedsAdmin); i >= 0 && !c.skipFaults {
		if _, err := pki.LoadCredential(filepath.Join(c.nodes, nodedir.AdminFile)); err != nil {
			return nil, fmt.Errorf("the workload's %s is an operator's command, so each part needs %s: %w", cfg.Workload.Events[i].Action, nodedir.AdminFile, err)
		}
	}
	cfg.Only, cfg.Fault, cfg.OwnEdges = c.part.IDs(), c.part.Fault, true
	return c.part.Edges(), useCredential(cmp.Or(c.credential, filepath.Join(c.nodes, nodedir.ClientFile)), cfg)
}

func useCredential(file string, cfg *bench.Config) error {
	credential, err := pki.LoadCredential(file)
	if err == nil {
		cfg.Client.TLS, cfg.Client.Token = credential.TLS(), credential.Token
	}
	return err
}

func (c *benchCluster) makeDir() error {
	if c.dir != "" {
		if entries, _ := os.ReadDir(c.dir); len(entries) > 0 {
			return usagef("%s is not empty; to use a cluster that runs there, give --cluster %s", c.dir, filepath.Join(c.dir, loopback.EdgesFile))
		}
		return nil
	}
	// The system's temporary folder is often in memory, where a sync would cost nothing.
	cache, err := os.UserCacheDir()
	if err == nil {
		err = os.MkdirAll(cache, 0o700)
	}
	if err == nil {
		c.dir, err = os.MkdirTemp(cache, "headroom-bench-")
	}
	c.temporary = err == nil
	return err
}

func (c *benchCluster) find(_ *cobra.Command, cfg *bench.Config) ([]loopback.Edge, error) {
	listed, err := topology.LoadAddresses(c.file)
	if err != nil {
		return nil, fmt.Errorf("--cluster wants a cluster.json or a topology: %w", err)
	}
	var edges []loopback.Edge
	for _, e := range listed {
		edges = append(edges, loopback.Edge{ID: e.ID, API: e.API, StandbyAPI: cmp.Or(e.Standby, new(topology.Edge)).API, Region: e.Region})
	}
	if c.credential != "" {
		if err := useCredential(c.credential, cfg); err != nil {
			return nil, err
		}
	}
	cfg.CheckLinks = true
	dir := filepath.Dir(c.file)
	cfg.Fault = func(ctx context.Context, ev workload.Event) error { return local.SendFault(ctx, dir, ev) }
	if c.skipFaults || !slices.ContainsFunc(cfg.Workload.Events, func(ev workload.Event) bool { return ev.Action != workload.Shift }) {
		return edges, nil
	}
	if err := cfg.Fault(context.Background(), workload.Event{Action: workload.Shift}); err != nil {
		return nil, fmt.Errorf("the workload has faults, which only a cluster of 'headroom up' accepts; give --nodes in place of --cluster, or --skip-faults (%w)", err)
	}
	return edges, nil
}

func (c *benchCluster) stop() error {
	switch {
	case c.own != nil:
		return c.own.Stop()
	case c.part != nil:
		return c.part.Stop()
	}
	return nil
}

// discard removes a temporary folder, unless its logs may explain a failure.
func (c *benchCluster) discard(cmd *cobra.Command, failure error) {
	if !c.temporary {
		return
	}
	if failure != nil && cmd.Context().Err() == nil {
		cmd.PrintErrf("The edges' data and logs are kept in %s\n", c.dir)
	} else if err := os.RemoveAll(c.dir); err != nil {
		cmd.PrintErrln(err)
	}
}
