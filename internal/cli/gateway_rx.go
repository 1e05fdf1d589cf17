package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"github.com/zeebo/xxh3"

	"headroom/client"
	"headroom/internal/host/bootmark"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/host/stopwatch"
	"headroom/internal/serve/rx"
)

// rxDoor is the gateway's flags for Diameter Rx.
type rxDoor struct {
	address string
	peers   []string
	peerCA  string
	config  rx.Config
}

func (d *rxDoor) register(cmd *cobra.Command) {
	flags, c := cmd.Flags(), &d.config
	flags.StringVar(&d.address, "rx", "", "also serve Diameter Rx at this `host:port`; its usual port is 3868")
	flags.StringSliceVar(&d.peers, "rx-peer", nil, "an Rx peer's Origin-Host and its IP address or prefix, as `NAME=ADDRESS`; repeatable, and needed off loopback")
	flags.StringVar(&d.peerCA, "rx-peer-ca", "", "serve Rx only over TLS, with --cert, to peers whose certificate names them and is from an authority in this PEM `FILE`")
	flags.StringVar(&c.Host, "rx-host", "", "the gateway's Origin-Host (default: this machine's `name`, or localhost on loopback)")
	flags.StringVar(&c.Realm, "rx-realm", "", "the gateway's Origin-Realm (default: each peer's own `realm`)")
	flags.StringVar(&c.UpPath, "rx-up-path", "up", "the `path` of what a subscriber sends in a call")
	flags.StringVar(&c.DownPath, "rx-down-path", "down", "the `path` of what a subscriber receives in a call")
	flags.StringVar(&c.Class, "rx-class", "", "the `class` of calls (default: the last)")
	flags.StringVar(&c.EmergencyClass, "rx-emergency-class", "", "the `class` of calls whose Service-URN is sos (default: --rx-class)")
	flags.DurationVar(&c.Lifetime, "rx-lifetime", 2*time.Hour, "end a call this long after its peer last asked for it, or sooner if max_ttl is less")
	flags.IntVar(&c.MaxSessions, "rx-max-sessions", 2_000_000, "the most Rx sessions to keep track of, in the whole fleet")
}

// open checks the flags and listens. Without --rx, serve is nil.
func (d *rxDoor) open(fleet *client.Fleet, ownTLS *tls.Config, metrics prometheus.Registerer, log *slog.Logger) (serve func(context.Context) error, err error) {
	if err := d.check(fleet.Directory()); err != nil || d.address == "" {
		return nil, err
	}
	c := d.config
	c.Fleet, c.Metrics, c.Log = rx.FleetOf(fleet), metrics, log
	for _, text := range d.peers {
		peer, err := rx.ParsePeer(text)
		if err != nil {
			return nil, fmt.Errorf("--rx-peer %q: %w", text, err)
		}
		c.Peers = append(c.Peers, peer)
	}
	if d.peerCA != "" {
		if ownTLS == nil {
			return nil, usagef("--rx-peer-ca needs --cert, which 'headroom cert gateway' makes")
		}
		authorities, err := pki.Watch(log, func() ([]*x509.Certificate, error) { return pki.LoadAuthorities(d.peerCA) }, d.peerCA)
		if err != nil {
			return nil, fmt.Errorf("--rx-peer-ca: %w", err)
		}
		c.TLS, c.PeerAuthorities = ownTLS, authorities.Current
	}
	if c.Host, err = d.host(); err != nil {
		return nil, err
	}
	l, err := net.Listen("tcp", d.address)
	if err != nil {
		return nil, fmt.Errorf("--rx: %w", err)
	}
	if path, err := cachePath(fmt.Sprintf("rx-%016x", xxh3.HashString(fleet.Directory().Cluster()+" "+c.Host+" "+l.Addr().String()))); err == nil {
		c.Notebook = path // Whoever has the port has the file.
	} else {
		log.Warn("Rx has no folder for its sessions, so a restart will forget what it owes", "cause", err)
	}
	if name, err := bootmark.ClockName(); err == nil { // Without it, every restart counts as a reboot.
		c.Boot = rx.Boot{Name: xxh3.HashString(name), Age: stopwatch.SinceBoot}
	}
	server, err := rx.New(c)
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	log.Info("serving Diameter Rx", "address", l.Addr().String(), "tls", c.TLS != nil, "origin_host", c.Host, "lifetime", min(c.Lifetime, c.Fleet.MaxTTL()).String(), "file", c.Notebook)
	return func(ctx context.Context) error { return server.Serve(ctx, l) }, nil
}

func (d *rxDoor) check(cluster *client.Directory) error {
	for _, class := range []string{d.config.Class, d.config.EmergencyClass} {
		if class != "" && !slices.Contains(cluster.Classes(), class) {
			return fmt.Errorf("the topology has no class %q for Rx", class)
		}
	}
	switch {
	case d.address == "" && len(d.peers) > 0:
		return errors.New("--rx-peer needs --rx")
	case d.address == "" && d.peerCA != "":
		return errors.New("--rx-peer-ca needs --rx")
	case d.address != "" && len(d.peers) == 0 && !nodedir.IsLoopback(d.address):
		return fmt.Errorf("--rx %s is not a host:port on loopback, so list who may use it with --rx-peer NAME=ADDRESS", d.address)
	case d.config.Lifetime < time.Second:
		return errors.New("--rx-lifetime must be at least 1s")
	case d.config.MaxSessions < 1:
		return errors.New("--rx-max-sessions must be at least 1")
	}
	return nil
}

func (d *rxDoor) host() (string, error) {
	switch {
	case d.config.Host != "":
		return d.config.Host, nil
	case nodedir.IsLoopback(d.address):
		return "localhost", nil
	default:
		return os.Hostname()
	}
}
