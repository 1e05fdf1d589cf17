# A silent Prometheus ended an outage

**Found by** a model, while it fixed [the failed scrape](a-failed-scrape-ended-an-outage.md).

**How it showed.** Prometheus stopped during a cut. Four resend delays later the alarm cleared, and the cluster booked on the cut fibre.

**Cause.** Prometheus dates each alert's end four resend delays ahead, or four evaluations if that is longer (`sendAlerts` in its `rules/alerting.go`), and no setting turns that off. Alertmanager resolves the alert at that time, and its webhook has no field that tells this from a real end. The gateway took "resolved" for somebody's word.

**Fix.** The word "up" is an alert of its own. The manual's rules name the router in `headroom_down` or `headroom_up`, and the gateway ignores the end of an alert that has either. If both fire, one is from a Prometheus that has stopped, and "down" stands until Alertmanager has resolved it. The second alert reads the router's fresh answer and not the remembered one, so a Prometheus that cannot reach the router never says "up".

| Option | Why not |
| --- | --- |
| A longer resend delay | It only moves the moment. |
| Compare `endsAt` with the last evaluation, which an annotation would carry | The gateway would have to know both of Prometheus's periods. A repair that Prometheus has missed while it was away would never be reported. |
| Ignore every resolved alert | Outages from the earlier rules, and from scripts, would never end. |
| An inhibit rule | It needs an alert that fires while Prometheus is silent. |

**Cost.** Each repair fires an alert for a day. A gateway of 0.9.0 would take that for a cut, so the gateways are upgraded first. An alarm with neither label still ends when it is resolved.

**Tests.** `TestAnOutageOutlastsItsPrometheusAndEndsOnTheRoutersWord` runs the manual's rules on a real Prometheus and Alertmanager. `TestOnlyItsWitnessClearsAnAlarm` has the gateway's rule.
