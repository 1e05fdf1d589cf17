# The gate obeyed a foreign page

**Found by** a model tester.

**How it showed.** An image's address on a foreign page took 95% of a link, through a gateway on loopback.

**Cause.** The library's check of origins passes every GET.

**Fix.** The gate is judged as a POST is, unless the request has a header that no foreign page can add. So a web server may still pass on its viewer's `Origin`.

**Cost.** None.

**Tests.** `TestWhatAGatewayMustRefuseReachesNoEdge`.
