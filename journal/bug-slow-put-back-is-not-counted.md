# A declaration is lost if its member has been replaced (open)

A model tester of the core found it, with `slow-put-back-is-not-counted.py`. cadb773 has it too. It is a hole in "Declared in turn" of [forgetful-stewards.md](forgetful-stewards.md).

**How it shows.** A fleet of seven is put back and boots. Each node in turn is stopped, declared with `put-back --node-dir` and started, and each member is away for 13 s. The old ledger lives on, and a link is booked to 111%.

**Cause.** A silent member is replaced after 10 s, and its successor copies the old ledger. A leader hears a declaration only in answer to its own messages, and sends none to a member that it has removed.

**Test.** `TestKnownIssueADeclarationIsLostIfItsMemberHasBeenReplaced` in `rig/declared_in_turn_test.go` is expected to fail. The test beside it is the same story without the delay, and holds.

**No fix has been tried**, for lack of time. One is possible. These are the two designs that we weighed.

- The tombstone tells the leader, until a commit is acknowledged, and its node takes no invitation before then. It has to name the voters of its time, but keeps only those of its last snapshot.
  The acknowledgement has to be saved, or old tombstones would speak again at every start and could void a sound ledger. And the ledger needs a `Doubt` for each roster, or one that a long-gone member began would hide the declarations of the present voters.
- The ledger lists the voters that were removed for silence within `max_ttl + lease`, with the voters of that time, and its leader goes on asking them. No old tombstone is then heard.
  The node must still keep its tombstone until it has been asked. This looks the better one.

Either makes more declarations count, so chaos, which declares sound disks put back, has to count them in the same way.
