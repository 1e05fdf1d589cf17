package outages

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"headroom/verify/doors/rig"
)

// The router says that the circuit is down, answers no scrape for three days, and then says that it is up.
func TestTheManualsRuleClearsAnAlarmOnlyOnTheRoutersWord(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/operating/outages.md")
	rig.Check(t, err)
	example := regexp.MustCompile("```yaml\n([^`]*- alert:[^`]*)```").FindSubmatch(page)
	rig.Check(t, rig.Unless(example != nil, "the page has no rule"))
	rules := rig.WriteFile(t, "rules.yml", "groups:\n- name: alarms\n  rules:\n"+string(regexp.MustCompile("(?m)^").ReplaceAll(example[1], []byte("  "))))
	_, err = rig.Run(rig.Installed(t, "promtool"), "test", "rules", rig.WriteFile(t, "test.yml", fmt.Sprintf(`
rule_files: [%q]
evaluation_interval: 10m
tests:
  - interval: 10m
    input_series: [{series: 'ifOperStatus{circuit="EAST"}', values: "1 2 stale _x432 1"}]
    alert_rule_test:
      - {eval_time: 0m, alertname: LossOfLight}
      - {eval_time: 10m, alertname: LossOfLight, exp_alerts: &firing [{exp_labels: {circuit: EAST, headroom_outage: EAST}}]}
      - {eval_time: 20m, alertname: LossOfLight, exp_alerts: *firing}
      - {eval_time: 3d, alertname: LossOfLight, exp_alerts: *firing}
      - {eval_time: 3d30m, alertname: LossOfLight}
  - interval: 10m # The port comes back under another number, and the far end never saw the cut.
    input_series:
      - {series: 'ifOperStatus{circuit="EAST",instance="near",ifIndex="7"}', values: "1 2 stale"}
      - {series: 'ifOperStatus{circuit="EAST",instance="near",ifIndex="8"}', values: "_x6 1x6 stale"}
      - {series: 'ifOperStatus{circuit="EAST",instance="far"}', values: "1x30"}
    alert_rule_test:
      - {eval_time: 50m, alertname: LossOfLight, exp_alerts: [{exp_labels: {circuit: EAST, headroom_outage: EAST, instance: near}}]}
      - {eval_time: 70m, alertname: LossOfLight}
      - {eval_time: 4h, alertname: LossOfLight}
`, rules)))
	rig.Check(t, err)
}
