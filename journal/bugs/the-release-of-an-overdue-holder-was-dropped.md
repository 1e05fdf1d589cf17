# The Release of an overdue holder was acknowledged and not recorded

**Found by** a model tester, on real processes (`release-of-an-overdue-former-holder-is-dropped.py` and `release-of-an-overdue-successor-is-dropped.py`).

**How it showed.** An id had two holders. After a lost disk one of them lapsed as restored, and the other was live. The lapsed one was released by its revision, with every node up. After a power loss its regain was admitted, and evicted the live one.

**Cause.** A Release that leaves the live entry alone recorded nothing if its holder had any ending, even one that said only that it was overdue. [A regain passes such an ending](a-regain-passed-a-known-release.md).

**Fix.** It skips the record only if the holder has ended for certain (`edge/regain.go`).

**Test.** `TestAnOverdueHolderThatIsReleasedBesideItsSuccessorStaysEnded` fails without it.

**Cost.** One more record. Such a Release can be refused as `overloaded`, as that of an unknown holder can. No format changes.
