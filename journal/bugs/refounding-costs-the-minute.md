# A refounding cost a running edge the dead minute

Found by chaos, in 5 of the first 1,500 seeds that checked whether [the minute](released-id-revives.md) is due.

**How it showed.** An edge had restarted with one backup silent, checked in and served. Its stewards were then refounded, or its paths moved to new ones. It admitted no new id until a minute after its start, although it had lost nothing.

**Cause.** An edge is blind if no steward has heard of it and not every backup vouches for its log. That was asked at every first check-in with a steward, and not only at the first of the run. But a steward that has checked the run in has already judged the log that it began with.

**Fix.** The first completed check-in settles the question. `TestARefoundingCostsAnEdgeThatHasCheckedInNoMinute` fails without that. It costs nothing.

## The check

A model tester of the tests pointed out that the rig forgave a minute after any event. `check/blindness.go` now fails a chaos seed or a story with `needless-minute`, unless the edge has had one of these:

- a lost, old, damaged or cloned disk, a declared put-back, or a close that a reboot cut short;
- a proof that was disproved, which `needless-doubt` judges in its turn;
- a start at which none of its stewards had an account for it. My first version allowed that only for a start with a proof, but an untrusted disk after a power loss is just as unconfirmed.

A crash, a power loss, a clean stop and a move are none of them. Two planted bugs, a minute after a power loss and one after a clean stop, show that it catches each.

A steward's "no account" that was meant for an earlier process, and delayed past a restart, also counts. It cost one seed a needless minute, which real connections rule out, since they end with the process.

It does not check how long a minute that was due lasts, beyond the final wait of a seed, and one cause excuses an edge for the rest of that seed.

The same sweep showed a gap in `needless-doubt`. An edge that is being removed can lose its trust between a power loss and its check-in, and is then rightly in doubt.
