package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// fleet is nine machines that each run one edge.
type fleet struct {
	hosts []string
	scale float64

	maxTTL, lease time.Duration
	rich          bool
	trusted       string
}

func (f *fleet) register(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.hosts, "hosts", nil, "nine hosts, three for each region in turn")
	cmd.Flags().Float64Var(&f.scale, "scale", 1, "multiplies the load and the capacities; at 0.5 the load fits on one core")
	cmd.Flags().DurationVar(&f.maxTTL, "max-ttl", 0, "a longer max_ttl than 6s, so that fences outlast the run")
	cmd.Flags().DurationVar(&f.lease, "lease", 0, "a longer lease than 4s")
	cmd.Flags().BoolVar(&f.rich, "rich", false, "use groups, classes, options, wait, owners, events and a protected path")
	cmd.Flags().StringVar(&f.trusted, "trust-disk", "", "the edges that have trust_disk: all, region:NAME, or ids joined by +")
}

func (f *fleet) network() (history.Network, error) {
	network := traffic.NewNetwork(f.scale)
	if len(f.hosts) != len(network.Edges) || f.scale < traffic.LeastScale {
		return network, fmt.Errorf("give %d --hosts, and a --scale of %v or more", len(network.Edges), traffic.LeastScale)
	}
	for i, host := range f.hosts {
		network.Edges[i].Peer, network.Edges[i].API = net.JoinHostPort(host, "7100"), net.JoinHostPort(host, "7101")
	}
	network.MaxTTL, network.Lease = max(network.MaxTTL, f.maxTTL), max(network.Lease, f.lease)
	if f.rich {
		network = traffic.Enriched(network)
	}
	network.Trust(f.trusted)
	return network, nil
}

func newTopologyCommand() *cobra.Command {
	var f fleet
	cmd := &cobra.Command{Use: "topology", Short: "Print the topology for nine machines", Args: cobra.NoArgs}
	f.register(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		network, err := f.network()
		if err != nil {
			return err
		}
		text, err := network.Topology()
		if err != nil {
			return err
		}
		_, err = fmt.Printf("%s\n", text)
		return err
	}
	return cmd
}

func newLoadCommand() *cobra.Command {
	var f fleet
	var seed uint64
	var length, skew time.Duration
	cmd := &cobra.Command{Use: "load CLIENT_JSON RECORD", Short: "Load those machines, and save the record", Args: cobra.ExactArgs(2)}
	f.register(cmd)
	cmd.Flags().Uint64Var(&seed, "seed", 1, "draws the requests")
	cmd.Flags().DurationVar(&length, "for", time.Minute, "how long, unless interrupted")
	cmd.Flags().DurationVar(&skew, "skew", 100*time.Millisecond, "how far a sound edge's clock may be from this machine's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, err := f.network()
		if err != nil {
			return err
		}
		access, err := readAccess(args[0], network)
		if err != nil {
			return err
		}
		load, err := traffic.Start(context.WithoutCancel(cmd.Context()), network, access, f.scale, seed)
		if err != nil {
			return err
		}
		load.Keep()
		ctx, cancel := context.WithTimeout(cmd.Context(), length)
		defer cancel()
		collectOnSignal(ctx)
		record, err := load.Stop()
		if err != nil {
			return err
		}
		record.Skew = skew
		return record.Save(args[1])
	}
	return cmd
}

// collectOnSignal collects garbage at each SIGUSR1, until ctx ends. With GOGC=off, whoever makes the
// faults can thus keep the load's own stalls out of settled time.
func collectOnSignal(ctx context.Context) {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	for {
		select {
		case <-asked:
			runtime.GC()
		case <-ctx.Done():
			return
		}
	}
}

func readAccess(file string, network history.Network) (traffic.Access, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return traffic.Access{}, err
	}
	var credential struct{ CA, Token string }
	roots := x509.NewCertPool()
	if json.Unmarshal(text, &credential) != nil || !roots.AppendCertsFromPEM([]byte(credential.CA)) {
		return traffic.Access{}, fmt.Errorf("%s is not the client.json that 'headroom init' makes", file)
	}
	access := traffic.Access{URLs: map[string]string{}, TLS: &tls.Config{RootCAs: roots}, Token: credential.Token}
	for _, edge := range network.Edges {
		access.URLs[edge.ID] = "https://" + edge.API
	}
	return access, nil
}

func newJudgeCommand() *cobra.Command {
	var examples int
	cmd := &cobra.Command{Use: "judge RECORD [FAULTS]", Short: "Judge a saved record, with the faults made meanwhile", Args: cobra.RangeArgs(1, 2)}
	cmd.Flags().IntVar(&examples, "examples", 2, "how many of each violation to show")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		record, err := history.Load(args[0])
		if err != nil {
			return err
		}
		if len(args) == 2 {
			faults, err := os.Open(args[1])
			if err != nil {
				return err
			}
			defer faults.Close()
			if err := record.ReadFaults(faults); err != nil {
				return fmt.Errorf("%s: %w", args[1], err)
			}
		}
		v := verdict.Judge(record)
		v.Print(os.Stdout, examples)
		return conclude(v)
	}
	return cmd
}
