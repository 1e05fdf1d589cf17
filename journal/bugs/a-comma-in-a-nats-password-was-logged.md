# A comma in a NATS password was logged

**Found by** a model tester.

**How it showed.** The export never connected, and logged the password up to its comma.

**Cause.** The library splits its address at commas.

**Fix.** They stay percent-encoded.

**Cost.** None.

**Tests.** `TestANATSPasswordWithACommaReachesTheServerAndNoError`.
