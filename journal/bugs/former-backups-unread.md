# `--keep-restored` passed while only former backups had the log

**Found by** a model tester of the core, with `keep-ignores-former-backup.py`. The release has it too.

**How it showed.** An `apply` changed a dead edge's backups, and the former ones were restarting as it came back. `fence end --keep-restored` succeeded.
None of its 60 reservations came back, and the link reached 150%.

**Cause.** The order is refused while the log is known to lack records and a backup is unread. Only present backups counted, and they were new and empty.
An edge that has lost its disk did not know who its former backups were.

**Fix.** The plan remembers each node's former backups until they retire. An edge that takes copies asks them each second until they have answered (`edge/formers.go`),
and they count as unread until then, or until they are retired. The question is needed because one with no copy offers nothing, just like one that is down.

**Options set aside, by reasoning.** Counting every draining node misses a backup that was moved to another region. Refusing whenever nothing was restored misses
a stale copy on a present backup. Dropping former backups from the plan once they have discarded would take a change of plan for each.

**Test.** `TestRestoredReservationsAreNotKeptWhileAFormerBackupIsUnread`, in which the order passes without the fix.

**Cost.** A former backup that is down holds up such an order, even if it discarded its copy long ago. The plan has one more field. It does not know
the backups that changed before the upgrade.

## Two faults in the fix

A model tester of the change found both. The first form kept only the newest four former backups, but an absent edge's log is on the oldest, so after three changes the order passed and the link reached 150% (`third-change-forgets-former-backups`).
The plan now keeps all that are not retired, which `TestAPlanRemembersEveryFormerBackup` shows. And the refusal advised removing a lost backup, which only makes it a former one (`removing-a-lost-backup-frees-nothing`). It now says to retire it; that wording has no test.
