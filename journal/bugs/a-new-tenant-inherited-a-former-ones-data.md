# A new tenant inherited a former one's data

**Found by** a model tester.

**How it showed.** A tenant that was given a removed one's id read and released its reservations. `apply` said nothing.

**Cause.** The plan forgot the id.

**Fix.** It remembers the last 1,024, and `apply` brings none back unless the operator confirms. Refusing for good would bar the return of a tenant that was removed by mistake, and only the operator can tell the two apart.

**Cost.** Two fields of the plan, from feature version 7. Tenants that were removed before `finish-upgrade` are not known, so a cluster that may have had such asks about every new tenant. So does one that has removed over 1,024.

**Tests.** `TestAFormerTenantsIDIsNotReusedUnasked`, `TestATenantThatLeftBeforeTheUpgradeIsNotBroughtBackUnasked`.
