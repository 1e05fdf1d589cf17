package trial

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// Each direction has 10 Mbps.
const enforced = `
max_ttl: 1h
trust_disk: true
classes: [{id: call}, {id: tv}]
links: [{id: inward, capacity: 10Mbps}, {id: outward, capacity: 10Mbps}, {id: core, capacity: 1Gbps}]
edges:
  - {id: e0, subscribers: [127.0.10.0/24], paths: &paths {up: [inward], down: [core, outward]}}
  - {id: e1, subscribers: [127.0.11.0/24], paths: *paths}
  - {id: e2, subscribers: [127.0.12.0/24], paths: *paths}
`

const (
	onTrial     = enforced + "enforce: false\n"
	home        = "127.0.11.7" // This is a subscriber of e1.
	unprotected = "are not protected, for any class"
)

type network struct {
	*rig.Cluster
	t    *testing.T
	edge *client.Client // This is home's.
}

// places bounds the networks that run at once.
var places = make(chan struct{}, 6)

func start(t *testing.T, yaml string) *network {
	t.Helper()
	t.Parallel()
	places <- struct{}{}
	t.Cleanup(func() { <-places })
	c := rig.StartCluster(t, yaml)
	return &network{c, t, rig.Connect(t, c.API("e1"), client.Options{})}
}

func (n *network) apply(yaml string) string {
	n.t.Helper()
	return n.Headroom("apply", rig.WriteFile(n.t, "network.yaml", yaml), "--yes")
}

func request(id string, kbps uint32, ttl time.Duration) *v1.ReserveRequest {
	return &v1.ReserveRequest{Id: id, Path: "down", Kbps: kbps, Ttl: durationpb.New(ttl)}
}

// fill books so much of the way down, as "filler".
func (n *network) fill(kbps uint32) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		_, err := n.edge.Reserve(n.t.Context(), request("filler", kbps, time.Hour))
		return err
	})
}

// holds waits until home's edge has just these rates on the way down.
func (n *network) holds(want ...uint32) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		page, err := n.edge.Admission.List(n.t.Context(), new(v1.ListRequest))
		var got []uint32
		for _, r := range page.GetReservations() {
			if r.Path == "down" {
				got = append(got, r.Kbps)
			}
		}
		slices.Sort(got)
		return errors.Join(err, rig.Unless(slices.Equal(got, want), "the edge holds %v, and not %v", got, want))
	})
}

func has(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is not in:\n%s", part, text)
		}
	}
}

// advised lists the edges and classes whose rejections are advisory.
func (n *network) advised() (where []string) {
	for _, edge := range []string{"e0", "e1"} {
		for _, class := range []string{"call", "tv", ""} {
			r := request("huge", 20_000, time.Minute)
			r.Class = class
			_, err := n.Client(edge).Reserve(n.t.Context(), r)
			if rejected, ok := errors.AsType[*client.RejectedError](err); !ok {
				n.t.Fatalf("a request above the capacity gives %v", err)
			} else if rejected.Advisory {
				where = append(where, edge+"/"+class)
			}
		}
	}
	return where
}

func (n *network) advises(want string) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		got := fmt.Sprint(n.advised())
		return rig.Unless(got == want, "advisory are %s, and not %s", got, want)
	})
}

func TestFromTrialToEnforcementInSteps(t *testing.T) {
	n := start(t, onTrial)
	n.advises("[e0/call e0/tv e0/ e1/call e1/tv e1/]")
	checked, err := rig.Run(rig.Binary, "check", rig.WriteFile(t, "network.yaml", onTrial))
	rig.Check(t, err)
	for _, said := range []string{checked, n.Headroom("status"), n.apply(onTrial)} {
		has(t, said, "in the whole network", unprotected)
	}
	refused, _ := rig.Run(rig.Binary, "reserve", "x", "--edge", "e1", "--path", "down", "--rate", "20Mbps", "--ttl", "1m", "--dir", n.Dir)
	has(t, refused+n.Headroom("rejections", "--edge", "e0"), "rejected at link outward", "Rejected at link outward", "only as advice")

	partly := strings.NewReplacer("{id: tv}", "{id: tv, enforce: false}", "{id: e1,", "{id: e1, enforce: false,").Replace(enforced)
	if _, err := rig.Run(rig.Binary, "apply", rig.WriteFile(t, "network.yaml", partly), "--dir", n.Dir); err == nil {
		t.Error("enforcement began, and nobody confirmed it")
	}
	has(t, n.apply(partly), "It enforces rejections", "at edge e1 and for class tv", unprotected)
	n.advises("[e0/tv e0/ e1/call e1/tv e1/]")

	said := n.apply(enforced)
	n.advises("[]")
	rig.Eventually(t, func() error { // The status may be a second old.
		all := said + n.Headroom("status")
		return rig.Unless(!strings.Contains(all, unprotected), "after the trial:\n%s", all)
	})
}

func TestATrialInAnInventoryOutlastsAnOutage(t *testing.T) {
	const inventory = `
max_ttl: 1h
trust_disk: true
classes: [{id: call, enforce: false}, {id: tv}]
nodes: [{id: e0, edge: true}, {id: e1, edge: true, enforce: false}, {id: e2, edge: true}, {id: hub}]
circuits:
  - {id: C0, ends: [e0, hub], capacity: 10Mbps}
  - {id: C1, ends: [e1, hub], capacity: 10Mbps}
  - {id: C2, ends: [e2, hub], capacity: 10Mbps}
  - {id: ROUND, ends: [e1, e0], capacity: 10Mbps, metric: 5}
services: [{id: down, from: [hub]}]
`
	n := start(t, inventory)
	n.Headroom("outage", "add", "C1")
	n.advises("[e0/call e1/call e1/tv e1/]")
	n.apply(strings.Replace(inventory, "true, enforce: false", "true", 1))
	n.Headroom("outage", "end", "C1")
	n.advises("[e0/call e1/call]")
}

func TestTheManualsTopologyIsOnTrialWhereItSays(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/operating/trial.md")
	rig.Check(t, err)
	_, example, _ := strings.Cut(string(manual), "```yaml")
	example, _, _ = strings.Cut(example, "```")
	checked, err := rig.Run(rig.Binary, "check", rig.WriteFile(t, "network.yaml", example))
	rig.Check(t, err)
	has(t, checked, "at edge edge-001 and for class tv")
}
