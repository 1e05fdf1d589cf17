# A disk that was declared while it restored founded a steward again

A model tester of the operator's tools found it, with `early-put-back-founds-again.py`.

**How it showed.** A fleet went back to before a steward was added. Its first region was declared while it still waited for its backups. After `refound`, it founded that steward again with empty books, and a link of 1,000 Mbps carried 1,900.

**Cause.** An old image of an untrusted disk passes for a power loss, which keeps the disk's birth time. A declaration cleared that only by beginning an incarnation, and a start that is restoring has begun one already.

**Fix.** The declaration itself clears it.

**Test.** `TestADeclarationBeginsANewHistoryOfADiskThatIsStillRestoring` in `recovery` failed before.

**Cost.** None that a declaration in another stage does not have.
