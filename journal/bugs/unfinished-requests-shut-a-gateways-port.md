# Unfinished requests shut a gateway's port

**Found by** a model tester.

**How it showed.** With every place held by an unfinished health check, no new connection was served.

**Cause.** A connection was at work from a request's headers on, and one at work never made way.

**Fix.** Work begins once the request is whole. On any API port, strangers with over an eighth of the places give up their oldest, whatever it is doing.

**Cost.** At a full port, a balancer's health watch may be closed.

**Tests.** `TestAStrangerMakesWayWhateverItIsDoing`.
