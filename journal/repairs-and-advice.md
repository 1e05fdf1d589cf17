# Repairs that need nothing broken, and advice that is true

Each of these was found by running the manual's own steps against a real cluster.

## An expired CA

`cert new-ca` committed the new CA through the cluster, over TLS that the old CA vouched for. After the expiry there was no way in. Nothing warned either: a node's file
does not hold the root, so it could not see the root's date.

- A certificate now ends with the earliest CA above it. The existing metric, alert and log line then cover the CA with no new path. A second metric for the CA was the other option, and would have needed the root on every node.
- Once every trusted CA has expired, `new-ca` changes only the folder. Nodes already read a `ca.crt` that is copied to them. A flag such as `--offline` was rejected, since the date already says which case it is.
- The trap: the plan's authorities were listed after the folder's, and `drop-old-ca` keeps the last. After an offline change it would have dropped the new CA for good. The plan's now come first.
- `cert renew` exits with 1 in the CA's last 30 days. A warning alone is not seen by a job that renews by itself.

## The root in `ca.crt`

OpenSSL wants a chain to end in a root, so callers need it. Edges must not trust it, or any certificate from a company's root could pass for an edge. One file serves both,
with a comment line above the root. Working out which certificates are "above" from their signatures was the first idea, and is wrong while a cluster moves from a root to an intermediate under it.

## The role `operate`

Roles were a ladder, stored by number. This one is beside `reserve`, so `Allows` replaces the comparison. `refound` is a change of plan, and is one of the answers to a fault. The node that commits
rebuilds the plan that a pure refounding would give, and compares the bytes. Listing the forbidden fields would have let every later field through.

## A view from a cut-off node

A node cannot tell a partition from the death of the others, and the remedies for death overbook links if the others live. If it reaches at most half of a sample of 25, it now says only that.
But a cluster that has really lost most of its machines needs those remedies. `status` therefore tries other edges, and gives the remedies only if every missing node's machine refuses the connection.
Silence is no evidence, since the operator may be on the same side. A machine that is powered off is silent too, and then `status` points to the manual.

One case is left: a majority that is cut off from the steward machines sees them as dead. `refound` still asks for the operator's word on that.

## The list to upgrade

It was ranked by refused bandwidth alone, so one request in bps outweighed 200 viewers. Leaving out requests above the capacity mends that case, but not a 25 Gbps typo on a half-empty 40 Gbps link.
Capping each refusal at 5% of the link was tried on paper, and still loses there (2 Gbps against 1.6). Links that are nearly full are now ranked first.
