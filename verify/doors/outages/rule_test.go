package outages

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/verify/doors/rig"
)

// manualsRules returns a file with the rules that the manual gives for Prometheus.
func manualsRules(t *testing.T) string {
	page, err := os.ReadFile("../../../docs/operating/outages.md")
	rig.Check(t, err)
	example := regexp.MustCompile("```yaml\n([^`]*- alert:[^`]*)```").FindSubmatch(page)
	rig.Check(t, rig.Unless(example != nil, "the page has no rule"))
	return rig.WriteFile(t, "rules.yml", "groups:\n- name: alarms\n  rules:\n"+string(regexp.MustCompile("(?m)^").ReplaceAll(example[1], []byte("  "))))
}

// Prometheus stops during a cut, and the circuit is repaired before it returns.
func TestAnOutageOutlastsItsPrometheusAndEndsOnTheRoutersWord(t *testing.T) {
	t.Parallel()
	c := start(t)
	alarms := c.startAlertmanager(10 * time.Minute)
	var status atomic.Int32
	status.Store(2)
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, "ifOperStatus{circuit=\"EAST\"} %d\n", status.Load())
	}))
	defer router.Close()
	config, data := rig.WriteFile(t, "prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
alerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}
scrape_configs: [{job_name: snmp, static_configs: [{targets: [%q]}]}]
`, manualsRules(t), strings.TrimPrefix(alarms.url, "http://"), router.Listener.Addr())), t.TempDir()
	startPrometheus := func() *rig.Process {
		return rig.Start(t, rig.Installed(t, "prometheus"), "--config.file", config, "--storage.tsdb.path", data,
			"--web.listen-address", rig.FreeAddress(t), "--rules.alert.resend-delay", "1s")
	}

	prometheus := startPrometheus()
	c.await("EAST", 1, firing)
	rig.Check(t, prometheus.Stop(syscall.SIGTERM))
	rig.Eventually(t, func() error { return rig.Unless(alarms.active() == 0, "Alertmanager has yet to give the alert up") })
	alarms.set("Later", "LAST", true) // Its notification follows the one that resolves the first.
	c.await("LAST", 1, firing)
	if all := c.outages(); !slices.ContainsFunc(all, func(o *v1.Outage) bool { return o.Name == "EAST" && firing(o) }) {
		t.Fatalf("silence has cleared the alarm: %v", all)
	}

	status.Store(1)
	startPrometheus()
	c.await("EAST", 0, firing)
	c.await("EAST", 1, func(o *v1.Outage) bool { return o.Flaps == 0 })
}

// The router says that the circuit is down, answers no scrape for three days, and then says that it is up.
func TestTheManualsRuleClearsAnAlarmOnlyOnTheRoutersWord(t *testing.T) {
	t.Parallel()
	_, err := rig.Run(rig.Installed(t, "promtool"), "test", "rules", rig.WriteFile(t, "test.yml", fmt.Sprintf(`
rule_files: [%q]
evaluation_interval: 10m
tests:
  - interval: 10m
    input_series: [{series: 'ifOperStatus{circuit="EAST",instance="near"}', values: "1 2 stale _x432 1"}]
    alert_rule_test:
      - {eval_time: 0m, alertname: LossOfLight}
      - {eval_time: 10m, alertname: LossOfLight, exp_alerts: &firing [{exp_labels: {circuit: EAST, headroom_outage: EAST, instance: near, headroom_down: near}}]}
      - {eval_time: 20m, alertname: LossOfLight, exp_alerts: *firing}
      - {eval_time: 3d, alertname: LossOfLight, exp_alerts: *firing}
      - {eval_time: 3d30m, alertname: LossOfLight}
      - {eval_time: 0m, alertname: LightIsBack}
      - {eval_time: 3d, alertname: LightIsBack}
      - {eval_time: 3d30m, alertname: LightIsBack, exp_alerts: &back [{exp_labels: {circuit: EAST, headroom_outage: EAST, instance: near, headroom_up: near}}]}
  - interval: 10m # With an empty label, the repair would pass for another alarm.
    input_series: [{series: 'ifOperStatus{circuit="EAST"}', values: "2 1"}]
    alert_rule_test:
      - {eval_time: 0m, alertname: LossOfLight, exp_alerts: [{exp_labels: {circuit: EAST, headroom_outage: EAST, headroom_down: router}}]}
      - {eval_time: 10m, alertname: LightIsBack, exp_alerts: [{exp_labels: {circuit: EAST, headroom_outage: EAST, headroom_up: router}}]}
  - interval: 10m # The port comes back under another number, and the far end never saw the cut.
    input_series:
      - {series: 'ifOperStatus{circuit="EAST",instance="near",ifIndex="7"}', values: "1 2 stale"}
      - {series: 'ifOperStatus{circuit="EAST",instance="near",ifIndex="8"}', values: "_x6 1x6 stale"}
      - {series: 'ifOperStatus{circuit="EAST",instance="far"}', values: "1x30"}
    alert_rule_test:
      - {eval_time: 50m, alertname: LossOfLight, exp_alerts: [{exp_labels: {circuit: EAST, headroom_outage: EAST, instance: near, headroom_down: near}}]}
      - {eval_time: 50m, alertname: LightIsBack}
      - {eval_time: 70m, alertname: LightIsBack, exp_alerts: *back}
      - {eval_time: 70m, alertname: LossOfLight}
      - {eval_time: 4h, alertname: LossOfLight}
`, manualsRules(t))))
	rig.Check(t, err)
}
