# Renewed certificates travel over the peer connections

`cert renew` wrote 400 files, and left the operator to copy each to its cabinet once a year. The command reaches only one node, and with steward machines only those, so a renewal has to pass through other nodes.
Any of them may be stolen, and [a stolen key must not become every node's](an-edges-key.md).

| Option | Outcome |
| --- | --- |
| Send `node.pem` as it is, inside the peers' TLS. | Not built. The node that passes it on reads every node's key. |
| Put the certificates into the plan. | Not built. It would reach nodes that are away, but every node would hold 400 certificates, and it needs a leader. |
| Certify the node's present public key again. | Not built. No secret travels, but no key would ever be replaced, which `cert renew` has always done. |
| The node makes a key, and sends a request that its old key has signed. | Not built. The node must keep a key that has no certificate yet through a crash, and the cluster's folder would no longer have a file that can be copied by hand. |
| Encrypt `node.pem` for the key that it replaces. | **Built**, with the standard library's HPKE over the node's P-256 key. It takes two calls for a node, and no new state. |

The last option uses one key both to sign in TLS and to agree on a secret. The two uses share no input, since HPKE derives its secret under its own labels. A second key for each node would have meant a new file, which older folders lack.

## What the command believes

The certificate that is shown for a node comes through the same untrusted nodes, so the command checks it: it must be in date, name that node and cluster, and state as many revocations as the new one.

The first design took any CA that the cluster trusts. That would have made the manual's steps for replacing a stolen CA unsafe: the thief signs a certificate for any node, shows it, and is sent a key under the new CA.
So by default only the CA that signs the new certificate is a witness. A routine change of CA takes `--old-ca-is-safe`.

A renewal that is held back and played later does nothing, since the key that it was sealed to is gone. A lying node can still claim that a renewal arrived when it did not. The alert on expiring certificates reads each node's own metric, and catches that.

The node writes `ca.crt` from the CAs that it already trusts, and never from the message. It must write it, because a node that loses its data also loses the plan that named the new CA.

## What stays by hand

A node whose certificate has expired or been revoked, a node that is away, and a gateway. The command exits with 0 when some nodes were not reached, since scripts for 0.8.0 go on to copy the files.

## What a model tester found

| Finding | Fix |
| --- | --- |
| A node checked the new certificate as it does at a start, without its dates. An operator's clock that is over 30 days fast would have given every node one that had not begun, and callers would have refused them all. | The node refuses what is not valid at its own time. |
| While a stolen CA was being replaced, its thief could send each node a certificate of that CA again. That would block `drop-old-ca`, or shut the nodes out after it. | A renewal never goes back to an older CA. |
| With 20 nodes dark, the command named eight "and 12 more", and nothing else tells which they are. | It names all. |
| Two renewals at once, or a node that was named twice, ended in a cipher's error, even where the node had the file. | The command asks again what the node shows. |
| A `ca.crt` that is mounted read-only stopped every renewal. | It is written only if it changes. |

With 192 edges and eight machines as processes on four shared cores, over TLS, three renewals took 0.5 to 0.7 s. With 20 edges paused two took 5.6 and 6.9 s, and with a machine paused beside 20 dead edges one took 8.7 s.
The audit's trial `certificates` renews under load from a folder that is not the nodes'.

**Left as it is.** After a change to your own CA, a node's `ca.crt` lacks the root above the new one, since `node.pem` does not carry it. Nodes do not need it, and callers get the cluster's file.
A node that is killed while it writes can leave a temporary file with an unused key, which has the mode of `node.pem`. Each of 14 nodes that were killed during a renewal started again.
