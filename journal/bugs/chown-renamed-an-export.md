# `chown` renamed an export

**Found by** a model tester, on real processes. [An earlier fix](retire-forgot-exports.md) caused it.

**How it showed.** A container had a new host name at each run, and ran `chown -R` on its volume. Each run left a name that `retire` awaited for ever.

**Cause.** The lock file was known by its change time, which a new owner, mode or label moves.

**Fix.** It is known by its birth time.

**Cost.** None. A file system without birth times still goes by the change time, since an inode alone could make two exports pass for one.

**Test.** `TestAStateFileKeepsItsHostOnlyWhileItIsNoCopy` fails without it.
