# No export starts once the steward machines are gone

**Found by** a model tester, on real processes of 9f70c727. **It is open.**

**How it showed.** After the manual's steps to go back to no machines, a gateway or export with one `--api` did not start on a healthy cluster. 0.7.0 did.

**Cause,** by reading. The edges' certificates still say that they do not speak for the cluster, and the guard on the [first directory](../first-directory.md) goes by those.

**To try.** Count three agreeing keys for a directory with no machines, or renew the certificates as part of going back.

**Test.** `no-export-starts-once-the-machines-are-gone`.
