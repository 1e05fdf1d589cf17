# Kamailio took silence for a refusal

**Found by** a model tester.

**How it showed.** A few in a thousand of the refreshes that met a hung gateway were hung up, although they needed nothing.

**Cause.** The module gives one code for both, so the example goes by the time. It counted whole seconds, and the module's own clock lags by a tick.

**Fix.** The example counts milliseconds, and draws the line at 4.8 s. A gateway answers within 4 s.

**Cost.** None.

**Tests.** `TestAHungGatewayRefusesNoRefreshAtTheTurnOfASecond` failed three times of three with the old rule. `TestACallThatNeedsNoMoreOutlastsAnOutage` covers the usual case.
