# Replacing the CA, revoking a key, and a lost folder

The CA lasted as long as the cluster, a leaked node key could be ended only by retiring its edge, and a lost folder meant a cluster
that died when its certificates ran out.

## Who is trusted

| Option | Verdict |
| --- | --- |
| A bundle in each node's `ca.crt`, read again like `node.pem` | Three rounds of copying to every machine, and doing the second before the first is complete cuts edges off. |
| The old CA signs the new one | Needs the old key, which may be what was lost. |
| **The plan adds and retires authorities** | One round of copying, and the command can name the edges that have not heard. |

A node trusts its folder's authorities and the plan's, less those that the plan retires. The folder must count, or an edge that slept through the
change could never fetch the plan. We first checked a node's certificate when loading it, as before. An edge that had been given only a new `node.pem` then
ran on but could not restart, because the plan that names its CA is read later.

## Revocation

A list of serial numbers needs the operator to know every certificate that was ever issued, and a date depends on the operator's clock. So the plan
counts each node's revocations, and a certificate states the count at its issue. Older certificates state none, which is zero. Open connections
are checked again when the plan changes. Callers have no list, so against them only a new CA helps.

An operator's CA may sign for two clusters, whose nodes have the same names. Certificates therefore name their cluster now. Peers trust the signing
certificate itself and not its root, so a sibling CA cannot make edges.

## A lost folder

Any node's key could have been made to count as an admin's, but [credentials.md](credentials.md) avoided just that. Editing `node.json` needs a restart of every edge,
and does nothing once the founding token has been revoked. So the proof is a file in the edges' folders, with the hash of a token that is used once and then
destroyed. Forgotten copies are harmless.

Left as it was: a node with a valid key can still send its peers a plan.
