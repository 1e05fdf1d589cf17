# A restarted Kamailio served before it had a gateway

**Found by** a model tester.

**How it showed.** Refreshes of the first second after a restart were hung up, and the calls that ended then stayed booked.

**Cause.** With no gateway connected, the module for Rx sends nothing and forgets the request.

**Fix.** A recalled call's offer is dropped until a gateway is connected, and the phone repeats it. A BYE is passed on at once, and its release waits in a queue. That holds for every call that ends while no gateway is connected.

**Cost.** The example needs the module `mqueue`, which is in Kamailio's base package. A second restart loses the queue.

**Tests.** `TestAByeWaitsForTheProxysFirstGateway`, `TestARefreshWaitsForTheProxysFirstGateway`.
