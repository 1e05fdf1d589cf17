# Through Kamailio, the callee's offer swapped a call's rates

**Found by** a model tester.

**How it showed.** A refresh from the callee took a call from 564/6,064 to 6,064/564 kbps, and a link was overbooked.

**Cause.** `ims_qos` takes the uplink's rate from the request, whoever sent it.

**Fix.** The example adds an SDP attribute to the reply that `ims_qos` sees, and removes it before the phone does. It arrives in `Codec-Data`, and the gateway swaps the rates back.
Comparing the offer's port with the flow's would need no mark, but cannot tell two phones that use the same port.

**Cost.** Users must copy the new routes.

**Tests.** `TestTheCalleesUpgradeIsReservedInTheRightDirections`.
