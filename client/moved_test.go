package client_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/pki"
)

func startCertified(t *testing.T, ca *pki.Authority, s pki.Subject) *fleetNode {
	t.Helper()
	s.Hosts = []string{"127.0.0.1"}
	text, err := ca.Issue(s, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		t.Fatal(err)
	}
	n := startNode(t, s.Name, grpc.Creds(credentials.NewServerTLSFromCert(&pair)))
	n.url = strings.Replace(n.url, "http:", "https:", 1)
	return n
}

// onWrite is a log's destination that only tells of each line.
type onWrite func()

func (f onWrite) Write(line []byte) (int, error) {
	f()
	return len(line), nil
}

// versionAfterAMove returns the version that a running fleet has, one round after its only machine has gone. The edge then says, in
// version 9, that the machine is where another node listens. That node has version 2.
func versionAfterAMove(t *testing.T, trust *tls.Config, machine, edge, other *fleetNode) uint32 {
	t.Helper()
	at := func(version uint32, url string) *v1.Directory {
		d := directoryOf(version, machine, edge)
		d.MachinesOnly, d.Nodes[0].StewardMachine, d.Nodes[0].Url = true, true, url
		return d
	}
	known := at(1, machine.url)
	known.Nodes[0].Revocations = 1
	publish(known, machine, edge)
	logged, note := context.WithCancel(t.Context())
	defer note()
	f := openFleet(t, client.FleetOptions{Options: client.Options{TLS: trust}, Known: known, Log: slog.New(slog.NewTextHandler(onWrite(note), nil))})
	publish(at(9, other.url), edge)
	publish(at(2, other.url), other)
	machine.server.Stop()
	f.Refresh()
	<-logged.Done()
	return f.Directory().Version()
}

func TestAFleetFindsStewardMachinesThatHaveAllMoved(t *testing.T) {
	t.Parallel()
	if v := versionAfterAMove(t, nil, startNode(t, "m"), startNode(t, "e"), startNode(t, "m")); v != 2 {
		t.Errorf("the fleet has version %d, and not the machine's", v)
	}
}

func TestAMovedMachineMustProveItsID(t *testing.T) {
	t.Parallel()
	ca, err := pki.NewAuthority("c")
	if err != nil {
		t.Fatal(err)
	}
	machine, edge := pki.Subject{Cluster: "c", Name: "m", Revocations: 1}, pki.Subject{Cluster: "c", ID: 1, Name: "e", Revocations: 1}
	for name, c := range map[string]struct {
		there *fleetNode
		want  uint32
	}{
		"the machine":       {startCertified(t, ca, machine), 2},
		"an edge":           {startCertified(t, ca, edge), 1},
		"a revoked key":     {startCertified(t, ca, pki.Subject{Cluster: "c", Name: "m"}), 1},
		"another cluster's": {startCertified(t, ca, pki.Subject{Cluster: "other", Name: "m", Revocations: 1}), 1},
		"no certificate":    {startNode(t, "m"), 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if v := versionAfterAMove(t, ca.NewCredential().TLS(), startCertified(t, ca, machine), startCertified(t, ca, edge), c.there); v != c.want {
				t.Errorf("the fleet has version %d; want %d", v, c.want)
			}
		})
	}
}
