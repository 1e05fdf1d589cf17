# A stolen seed took a gateway over

**Found by** a model tester.

**How it showed.** With one edge's key, a thief got other edges' callers' tokens and then the admin's. A restarted gateway also sent tokens to a revoked key.

**Cause.** A fleet believed the first seed that answered. That directory said who was asked next.

**Fix.** A fleet [counts keys](../first-directory.md) before it begins, and then asks a speaker at once. It refuses revoked keys itself, which only the commands did before.

**Cost.** A start fetches up to nine directories for each seed. It takes up to 3 s if nodes are dark, and fails if it reaches just one edge of a cluster with steward machines. Such edges' certificates have one more organizational unit.

**Tests.** `TestOneEdgesKeyDoesNotGiveAFleetItsFirstDirectory`, `TestAnEdgeBesideStewardMachinesIsNotBelievedAlone`, `TestAFleetRefusesARevokedSeedFromItsStart`.
