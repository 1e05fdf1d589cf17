# Through Kamailio, an emergency call got the ordinary class

**Found by** a model tester.

**How it showed.** A call to `urn:service:sos` was hung up while the band for emergencies was empty.

**Cause.** `ims_qos` sends no `Service-URN`.

**Fix.** The example passes the URN as a `Subscription-Id` of the private type, which the gateway takes in its place. A phone's own name never gets that type.

**Cost.** Users must copy the new routes.

**Tests.** `TestOnlyACallToTheEmergencyServiceGetsItsClass`.
