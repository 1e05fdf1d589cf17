# Another's flood barred a tenant's releases

**Found by** a model tester.

**How it showed.** A large tenant's first repeated `Release` got `resource_exhausted`.

**Cause.** Such a release was judged by the tenant's whole share, which shrinks when another floods.

**Fix.** It also passes while the tenant's releases of that kind take under a quarter of what is free.

**Cost.** Those may take the edge a sixteenth past its room, as they may each minute without tenants.

**Tests.** `TestAnothersFloodBarsNoReleaseOfALargeTenant`.
