package rx

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// Each direction has 10 Mbps.
const topology = `
max_ttl: 1h
trust_disk: true
links: [{id: inward, capacity: 10Mbps}, {id: outward, capacity: 10Mbps}]
edges:
  - {id: e0, subscribers: [127.0.10.0/24], paths: &paths {up: [inward], down: [outward]}}
  - {id: e1, subscribers: [127.0.11.0/24], paths: *paths}
  - {id: e2, subscribers: [127.0.12.0/24], paths: *paths}
`

const (
	proxyName = "pcscf.example.net"
	home      = "127.0.11.7" // This is a subscriber of e1.
)

type network struct {
	*rig.Cluster
	t    *testing.T
	edge *client.Client // This is home's.
}

// places bounds the networks that run at once. Each has some twenty processes with its proxy, and a steward that starves loses its leader.
var places = make(chan struct{}, 4)

func startNetwork(t *testing.T, moreKeys ...string) *network {
	t.Helper()
	return startNetworkOf(t, topology+strings.Join(moreKeys, "\n"))
}

func startNetworkOf(t *testing.T, yaml string) *network {
	t.Helper()
	t.Parallel()
	places <- struct{}{}
	t.Cleanup(func() { <-places })
	c := rig.StartCluster(t, yaml)
	n := &network{c, t, c.Client("e1")}
	t.Cleanup(func() {
		if t.Failed() { // Kamailio does not say why a call was refused.
			ctx, cancel := context.WithTimeout(context.Background(), rig.Hung)
			defer cancel()
			t.Log(n.edge.Admission.ListRejections(ctx, &v1.ListRejectionsRequest{Owner: home}))
		}
	})
	return n
}

// holds waits until home's edge has just these reservations, such as "down=80 up=80".
func (n *network) holds(want string) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		page, err := n.edge.Admission.List(n.t.Context(), &v1.ListRequest{})
		var got []string
		for _, r := range page.GetReservations() {
			got = append(got, fmt.Sprintf("%s=%d", r.Path, r.Kbps))
		}
		slices.Sort(got)
		return errors.Join(err, rig.Unless(strings.Join(got, " ") == want, "the edge holds %v, want %q", got, want))
	})
}

// history checks all that has happened on the path down, such as "ADMITTED 80, RELEASED 80". It leaves out renewals.
func (n *network) history(want string) {
	n.t.Helper()
	n.historyOn("down", want)
}

// historyUp is for the direction whose rate a callee states.
func (n *network) historyUp(want string) {
	n.t.Helper()
	n.historyOn("up", want)
}

func (n *network) historyOn(path, want string) {
	n.t.Helper()
	rig.Check(n.t, n.hasHistory(path, want))
}

func (n *network) hasHistory(path, want string) error {
	page, err := n.edge.Admission.ListEvents(n.t.Context(), &v1.ListEventsRequest{})
	var got []string
	var kbps uint32
	for _, e := range page.GetEvents() {
		if r := e.Reservation; r.Path == path && (e.Kind != v1.Kind_KIND_CHANGED || r.Kbps != kbps) {
			got, kbps = append(got, fmt.Sprint(strings.TrimPrefix(e.Kind.String(), "KIND_"), " ", r.Kbps)), r.Kbps
		}
	}
	return errors.Join(err, rig.Unless(strings.Join(got, ", ") == want, "the events are %q, want %q", got, want))
}

type gateway struct {
	*rig.Gateway
	t          *testing.T
	host, port string
}

// Kamailio connects to a gateway's name, so that is its address.
func (n *network) gateway(flags ...string) *gateway {
	n.t.Helper()
	return n.gatewayAt(rig.FreeAddress(n.t), flags...)
}

func (n *network) gatewayAt(address string, flags ...string) *gateway {
	n.t.Helper()
	host, port, _ := net.SplitHostPort(address)
	return &gateway{n.StartGateway(append(flags, "--rx", address, "--rx-host", host, "--rx-peer", proxyName+"=127.0.0.0/8")...), n.t, host, port}
}

// counts waits for a line of the gateway's metrics.
func (g *gateway) counts(line string) {
	g.t.Helper()
	g.Await(func() error {
		response, err := http.Get(g.URL + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		ours := slices.DeleteFunc(strings.Split(string(text), "\n"), func(l string) bool { return !strings.HasPrefix(l, "headroom_rx_") })
		return errors.Join(err, rig.Unless(slices.Contains(ours, "headroom_rx_"+line), "the metrics lack %s:\n%s", line, strings.Join(ours, "\n")))
	})
}

func (g *gateway) answeredOnce(request string, code int) {
	g.t.Helper()
	g.counts(fmt.Sprintf(`answers_total{request=%q,result="%d"} 1`, request, code))
}
