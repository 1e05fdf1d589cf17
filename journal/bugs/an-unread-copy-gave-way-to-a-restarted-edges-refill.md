# An unread copy gave way to a restarted edge's refill

**Found by** a model tester.

**How it showed.** After a blackout both backups failed to read their copies for a while. The edge lost its disk in the middle of refilling them, and 3,600 to 5,200 of 8,000 reservations went.

**Cause.** A backup guessed how far the unread copy went from where the shipments began. A restarted edge begins at its base, so the first whole refill passed for enough.

**Fix.** A shipment that is not full ends at the log's head. The unread copy stays until the refill has synced that much, and a second refill goes over the first.

**Cost.** None. At first a new field named the head. That was a regression: until `finish-upgrade` no refill replaced an unread copy, so a break waited for it. 0.7.0 fills its shipments by the same rule, so the field has gone.

**Test.** `TestAnUnreadableCopyOutlastsTheRefillsOfARestartedEdge`, `TestOnlyAShipmentThatEndsTheLogShowsItsHead` and `TestBackupsThatCanReadNeitherLogAreRefilledOneAtATime`.
