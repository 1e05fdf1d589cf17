# Changes of address that had no way out

A model tester of the operator's tools gave each node a network namespace, so that addresses and TLS were real. The project's own tests ran on loopback, where neither is.
Model testers found the last case, in the `operator` cases.

## A move to new machines and addresses stopped the cluster

move-to-new-addresses-deadlocks, rolling-move-to-new-addresses and rescue-fails-after-move. Moved replicas wait for `attest`, and `apply` for a leader. Only `apply` knew the new addresses, and with `--api`
every other command demanded a certificate for the new host, which `cert renew` makes only after `apply`. 0 of 3 edges admitted, for good.

`--api` now accepts the certificate of any node of the cluster, if the folder shows that it is of this cluster and neither revoked nor retired. Without a folder the host's name must still fit,
or a leaked key could pose as any address and be sent the admin token. `apply` gives up after 10 s, and not 45, once the members have found each other and wait for a word. It prints the command and the URL.
Its suggestion lasts ten minutes, so the way is `apply`, `attest all --api URL`, `apply`.

| Option that lost | Why |
| --- | --- |
| `apply` takes the attestation itself | Scripts give `apply --yes`, which would then vouch for disks unasked. |
| Note the suggested addresses in the cluster's folder | A new stored file, which a dry run or a wrong file would leave behind, to save one flag. |

Tests: `TestAnAddressIsTrustedForAMovedNodeOfTheClusterOnly`, and `TestApplyNamesTheWayOnAfterEveryEdgeHasMovedToANewAddress` on real processes.
What is left: two moved nodes cannot dial each other until `apply` has been run, so a rolling move should apply after each machine, or it costs the steward its leader until the three commands are given.

## Loopback addresses could not be undone

loopback-addresses-cannot-be-undone. Any plan that was all on loopback was taken for a trial, whose other addresses are dropped. So a trial's file moved production to 127.0.0.1 unasked, and the right file was "already" applied.
Addresses are now dropped only while `headroom up` runs the folder, and `apply` says so. It asks before it moves a peer address onto loopback, or a cluster off it.
Refusing would have been shorter, but does not help a cluster that `init` founded without addresses. Test: `TestAMoveOntoLoopbackIsAskedAboutAndCanBeUndone`.

## An address applied before the machine had it was never listened at

renumbered-edge-never-listens. The listener tried once. It now tries every 500 ms until it succeeds. `IP_FREEBIND` needs no timer, but exists only on Linux and would hide that an address behind NAT is not the machine's.
Test: `TestAnAddressThatCannotBeHadYetIsTriedAgain`.

## An edge that was down while all ports changed never rejoined

down-during-address-change. It listened and dialled at the old ports, which the others tried only while a suggestion lasted. The plan now keeps each node's last four peer addresses,
and a node that cannot be reached is sought there, and on those ports of its present host, every 2 s. Those dials run beside the ordinary one: if it waited for an old address that drops packets,
a dead leader's refused connection would be noticed 10 s late. The field is a hint, so a program that drops it does no harm, and it needs no feature version.

Tests: `TestANodeThatMissedItsMoveIsFoundAtItsFormerAddress` and `TestAPlanKeepsTheLastFewPeerAddresses`. It costs up to eight more dials in 2 s from each peer of a node that is down and has ever moved.
A change that an earlier release made left no record, so a node that missed one still needs `--peer-listen`.
