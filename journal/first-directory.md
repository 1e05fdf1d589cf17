# A fleet's first directory

A fleet that starts from seeds knows only the CA. One seed may be a stolen edge, and the steward machines may be away.

| Option | Outcome |
| --- | --- |
| Take only steward machines as seeds. | Not built. No gateway could start while they are away, and older certificates do not say who is one. |
| Save the directory. | [Added for restarts](bugs/a-gateway-does-not-start-beside-one-edge.md). It does nothing for a first start. |
| Have the directory signed. | Not built. A revoked seed could still show an old one, and every node would need new credentials. |
| Ask the speakers that the seed names. | Not enough. A thief names itself. |
| **Count keys.** | Chosen. It needs no change to the protocol, so it works with nodes of 0.7.0. |

The fleet asks every seed, and up to four speakers and four edges that each lists. A key backs a directory if it gives the same one under that version or a later, or lists its giver as a speaker that is not revoked.
A directory needs most of the keys that answered. One word against another gives none, since a thief and an honest edge then look alike.

One key that nobody contradicts must be believed, or a cluster of one could have no gateway. So the certificate of an edge beside steward machines now says that, and such a key is never believed alone.

That left two ways in, since a stolen seed names its own witnesses. So unless a second seed has answered, a directory also needs a key whose certificate says that it speaks for the cluster.
An older certificate says neither. It counts if another key backs it, or if it is the only seed. Refusing those too would stop every gateway of a cluster that has yet to renew, at the first seed that is down.
Edges keep their certificates when the machines go. So three keys also do, if each lists itself as a speaker ([why](bugs/no-export-starts-once-the-machines-are-gone.md)).

## What is left

- With the machines away, a fleet does not start beside one seed alone, or two edges that list different things. An honest edge and a thief look alike there.
- A thief wins if no other seed answers and its certificate is from before the first steward machine. With one from before 0.8.0, it must also be the only seed, or have a second key.
- Two stolen keys win if a second seed answers, be it one of them, and they outnumber the honest nodes in reach. Two honest edges beside one thief give the same answers, and a fleet must start there. Three win with one seed too, since they look like a cluster whose machines have gone.
- A gateway or proxy that is given as a seed is believed on the operator's word.
