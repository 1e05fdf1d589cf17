# A tenant pinned pages that were nobody's

**Found by** a model tester.

**How it showed.** By keeping one reservation in forty, a flood left another tenant no room.

**Cause.** The edge counted whole pages of text, and charged a tenant only for its texts.

**Fix.** Tenants share no page, and each is charged for its own. The other tenant then got 6,831 more, in one run. Moving texts together was not built, since a cell does not know its entry.

**Cost.** Up to one part-filled page of 16 KiB for each tenant and width of text.

**Tests.** `TestATenantIsChargedForThePagesThatItsTextsPin`.
