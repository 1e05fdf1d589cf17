# A repair with no instance passed for a cut

**Found by** a model tester, with a real Prometheus and Alertmanager ([the trial](../trying-giving-way-and-the-export.md)). [The alert of a repair](a-silent-prometheus-ended-an-outage.md) had brought it in.

**How it showed.** The router's series had no label `instance`. After the repair the circuit stayed out.

**Cause.** Prometheus drops a label that is empty. Without `headroom_up`, the alert of the repair is an ordinary alarm, and it fires for a day.

**Fix.** The manual's rules give both labels a value in that case too.

**Test.** `TestTheManualsRuleClearsAnAlarmOnlyOnTheRoutersWord`.
