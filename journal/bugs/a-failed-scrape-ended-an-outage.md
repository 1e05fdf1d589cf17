# A failed scrape ended an outage

**Found by** a model tester, with a real Prometheus and Alertmanager.

**How it showed.** A cut circuit's router failed one scrape. Its alarm cleared, the outage ended, and 12 Gbps was booked on a real route of 10.

**Cause.** The manual's rule was `ifOperStatus != 1`. A failed scrape makes the series stale, and an alert with no series resolves.

**Fix.** A recording rule keeps the router's last word, by reading its own last value. It lasts for as long as Prometheus runs, and through a stop of up to a day.

**Options.** `last_over_time` on the router's series, and `keep_firing_for`, both pass the tester's script. But each ends the outage after some fixed silence, and a router behind a cut is silent until the repair. Keeping the word for each circuit, and not for each series, would let one end's "up" clear the other's "down".

**What remains.** Prometheus gives each alert an end, four resend delays ahead. If Prometheus itself falls silent, Alertmanager resolves the alert then, and its notification is the same as for a real end. The gateway cannot tell the two apart, so the manual said to lengthen that delay. That was [fixed later](a-silent-prometheus-ended-an-outage.md).

**Test.** `TestTheManualsRuleClearsAnAlarmOnlyOnTheRoutersWord` runs the page's rule through three days of silence.
