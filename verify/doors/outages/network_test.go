package outages

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/pki"
	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// The hub east has three ways to the head end: its own, by way of west, and a narrow last resort.
const inventory = `
max_ttl: 10m
trust_disk: true
classes: [{id: call}, {id: tv}]
nodes: [{id: e1, edge: true}, {id: e2, edge: true}, {id: w1, edge: true}, {id: east}, {id: west}, {id: head}]
stewards: [{id: s1}, {id: s2}, {id: s3}]
circuits:
  - {id: A1, ends: [e1, east], capacity: 10Gbps}
  - {id: A2, ends: [e2, east], capacity: 10Gbps}
  - {id: A3, ends: [w1, west], capacity: 10Gbps}
  - {id: B3, ends: [w1, west], capacity: 10Gbps, metric: 2}
  - {id: EAST, ends: [east, head], capacity: 4Gbps, ducts: [river]}
  - {id: WEST, ends: [west, head], capacity: 1Gbps}
  - {id: CROSS, ends: [east, west], capacity: 2Gbps}
  - {id: LAST, ends: [east, head], capacity: 300Mbps, metric: 10}
services: [{id: vod, from: [head]}]
`

var edges = []string{"e1", "e2", "w1"}

type cluster struct {
	*rig.Cluster
	t *testing.T
}

func start(t *testing.T) cluster { return cluster{rig.StartCluster(t, inventory), t} }

// token makes one with a role, and returns it with a credential file that has it.
func (c cluster) token(name, role string) (token, file string) {
	c.t.Helper()
	file = c.t.TempDir() + "/credential.json"
	c.Headroom("token", "add", name, "--role", role, "--out", file)
	credential, err := pki.LoadCredential(file)
	rig.Check(c.t, err)
	return credential.Token, file
}

// saved is what a command would write to a file, which leaves out its notes.
func (c cluster) saved(args ...string) string {
	c.t.Helper()
	cmd := exec.CommandContext(c.t.Context(), rig.Binary, append(args, "--dir", c.Dir)...)
	cmd.Stderr = c.t.Output()
	out, err := cmd.Output()
	rig.Check(c.t, err)
	return string(out)
}

func (c cluster) outages() []*v1.Outage {
	c.t.Helper()
	var list v1.GetOutagesResponse
	rig.Eventually(c.t, func() error { // During an election a note comes with the list.
		return protojson.Unmarshal([]byte(c.saved("outage", "list", "--json")), &list)
	})
	return list.Outages
}

// await waits until just so many of a name's outages are as wanted.
func (c cluster) await(name string, count int, wanted func(*v1.Outage) bool) {
	c.t.Helper()
	rig.Eventually(c.t, func() error {
		all := c.outages()
		found := slices.DeleteFunc(slices.Clone(all), func(o *v1.Outage) bool { return o.Name != name || !wanted(o) })
		return rig.Unless(len(found) == count, "waiting for %d such outages of %s among %v", count, name, all)
	})
}

func firing(o *v1.Outage) bool { return o.Until == nil }

func (c cluster) refuses(message string, args ...string) {
	c.t.Helper()
	if out, err := rig.Run(rig.Binary, append(args, "--dir", c.Dir)...); err == nil || !strings.Contains(out, message) {
		c.t.Errorf("headroom %v should fail with %q; got %v: %s", args, message, err, out)
	}
}

func (c cluster) prints(message string, args ...string) {
	c.t.Helper()
	rig.Eventually(c.t, func() error {
		out, _ := rig.Run(rig.Binary, append(args, "--dir", c.Dir)...) // A rejection is a failure too.
		return rig.Unless(strings.Contains(out, message), "headroom %v does not print %q:\n%s", args, message, out)
	})
}

// alertmanager is the real one, which tells a gateway of its alerts at once.
type alertmanager struct {
	t   *testing.T
	url string
}

func (c cluster) startAlertmanager(hold time.Duration) alertmanager {
	c.t.Helper()
	program := rig.Installed(c.t, "prometheus-alertmanager")
	token, _ := c.token("alarms", "operate")
	config := rig.WriteFile(c.t, "alertmanager.yml", fmt.Sprintf(`
route: {receiver: headroom, group_wait: 0s, group_interval: 100ms}
receivers:
  - name: headroom
    webhook_configs:
      - url: %s/alerts?hold=%v
        http_config: {authorization: {credentials: %q}}
`, c.StartGateway().URL, hold, token))
	address := rig.FreeAddress(c.t)
	p := rig.Start(c.t, program, "--config.file", config, "--storage.path", c.t.TempDir(), "--web.listen-address", address, "--cluster.listen-address=")
	p.AwaitListening(address)
	return alertmanager{c.t, "http://" + address}
}

// set raises an alarm about a circuit or clears it, as Prometheus would.
func (a alertmanager) set(name, circuit string, fires bool) {
	a.t.Helper()
	labels := map[string]string{"alertname": name}
	if circuit != "" {
		labels["headroom_outage"] = circuit
	}
	alert := map[string]any{"labels": labels}
	if !fires {
		alert["endsAt"] = time.Now()
	}
	body, err := json.Marshal([]any{alert})
	rig.Check(a.t, err)
	answer, err := http.Post(a.url+"/api/v2/alerts", "application/json", strings.NewReader(string(body)))
	rig.Check(a.t, err)
	defer answer.Body.Close()
	rig.Check(a.t, rig.Unless(answer.StatusCode == http.StatusOK, "Alertmanager answers %s", answer.Status))
}

// active counts the alerts that fire.
func (a alertmanager) active() int {
	a.t.Helper()
	answer, err := http.Get(a.url + "/api/v2/alerts")
	rig.Check(a.t, err)
	defer answer.Body.Close()
	var alerts []struct{}
	rig.Check(a.t, json.NewDecoder(answer.Body).Decode(&alerts))
	return len(alerts)
}
