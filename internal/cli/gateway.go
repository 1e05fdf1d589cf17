package cli

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"headroom/api"
	"headroom/client"
	"headroom/internal/host/daemon"
	"headroom/internal/host/fsync"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/serve/gateway"
)

// gatewayFlags are all that a gateway is told.
type gatewayFlags struct {
	to                target
	logs              serviceLog
	rx                rxDoor
	listen, cert, key string
}

func newGatewayCommand() *cobra.Command {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway --listen HOST:PORT [--rx HOST:PORT]",
		Short: "Serve the API of every edge at one address",
		Long: `Serve the whole API, until SIGINT or SIGTERM. Each call goes to the edge that its header
Headroom-Subscriber or Headroom-Edge names, with the caller's own token. A List with an owner and
neither header searches every edge. GET /gate admits a web server's viewers, and POST /alerts
turns Alertmanager's alerts into outages.

Gateways share no state, so run as many as you like. It follows the topology with its own credential,
which needs only the role read, and goes on with the last topology while the stewards are away.
Diameter peers have no tokens, so with --rx that credential makes their reservations, and needs the role reserve.

Off loopback it needs --cert, and asks callers for a token. It takes up a new certificate by itself.`,
		Example: "  headroom gateway --listen 127.0.0.1:7000\n" +
			"  headroom gateway --listen :7000 --cert gateway.pem --credential gateway.json --api https://10.0.0.1:7101,https://10.0.1.1:7101",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.logs.run(cmd, func(log *slog.Logger) error { return f.run(cmd, log) })
		},
	}
	f.to.registerFleet(cmd, nodedir.ClientFile)
	f.logs.register(cmd)
	f.rx.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "", "serve at this `host:port`")
	flags.StringVar(&f.cert, "cert", "", "serve TLS with the certificate in this PEM `FILE`, such as one from 'headroom cert gateway'")
	flags.StringVar(&f.key, "key", "", "the `FILE` with the certificate's key, if that is another")
	cobra.CheckErr(cmd.MarkFlagRequired("listen"))
	return cmd
}

func (f *gatewayFlags) run(cmd *cobra.Command, log *slog.Logger) (err error) {
	config := gateway.Config{Metrics: prometheus.NewRegistry(), Log: log}
	if config.TLS, err = f.serverTLS(config.Metrics, log); err != nil {
		return err
	}
	fleet, err := f.to.openFleet(cmd.Context(), client.FleetOptions{Log: log})
	if err != nil {
		return err
	}
	defer fleet.Close()
	config.Topology, config.NodeTLS = fleet, fleet.TLS
	l, err := net.Listen("tcp", f.listen)
	if err != nil {
		return err
	}
	defer l.Close()
	serveRx, err := f.rx.open(fleet, config.TLS, config.Metrics, log)
	if err != nil {
		return err
	}
	doors, ctx := errgroup.WithContext(cmd.Context())
	if serveRx != nil {
		doors.Go(func() error { return serveRx(ctx) })
	}
	daemon.ManageMemory(ctx)
	log.Info("serving", "address", l.Addr().String(), "tls", config.TLS != nil, "edges", len(fleet.Directory().Edges()))
	doors.Go(func() error { return gateway.Serve(ctx, l, config) })
	return doors.Wait()
}

// serverTLS is nil for a gateway that serves plain text on loopback.
func (f *gatewayFlags) serverTLS(metrics prometheus.Registerer, log *slog.Logger) (*tls.Config, error) {
	switch host, _, err := net.SplitHostPort(f.listen); {
	case err != nil:
		return nil, usagef("--listen takes a host and a port, such as 127.0.0.1:7000, and not %.80q", f.listen)
	case f.cert == "" && f.key != "":
		return nil, usagef("--key needs --cert")
	case f.cert == "" && api.IsLoopback(host):
		return nil, nil
	case f.cert == "":
		return nil, usagef("off loopback a gateway serves only TLS, since callers send it their tokens; give --cert, which 'headroom cert gateway' makes")
	}
	pair, err := pki.Watch(log, func() (*tls.Certificate, error) { return pki.LoadKeyPair(f.cert, cmp.Or(f.key, f.cert)) }, f.cert, f.key)
	if err != nil {
		return nil, err
	}
	expiry := prometheus.GaugeOpts{Name: "headroom_gateway_certificate_expiry_timestamp_seconds", Help: "When the certificate that it serves runs out."}
	metrics.MustRegister(prometheus.NewGaugeFunc(expiry, func() float64 { return float64(pair.Current().Leaf.NotAfter.Unix()) }))
	return pki.ServerConfig(pair.Current), nil
}

func newCertGatewayCommand() *cobra.Command {
	var f certFlags
	var out string
	cmd := &cobra.Command{
		Use:   "gateway HOST... --out FILE",
		Short: "Make a key and certificate for a gateway",
		Long: `Write a key, and a certificate for the names and IP addresses at which callers reach a gateway.
Callers that trust the cluster then trust the gateway. The key cannot pass for a node's.
To renew it, run this again and copy the file over the old one.`,
		Example: "  headroom cert gateway gateway.example.net 10.0.0.9 --out gateway.pem",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, hosts []string) error {
			cluster, _, err := f.openToSign(cmd, nil)
			if err != nil {
				return err
			}
			authority, err := cluster.Authority()
			if err != nil {
				return err
			}
			text, err := authority.IssueGateway(hosts, f.validity())
			if err != nil {
				return err
			}
			warnOfSigner(cmd, cluster.Cluster, f.validity())
			return fsync.WriteFile(out, text, 0o600)
		},
	}
	f.register(cmd)
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}
