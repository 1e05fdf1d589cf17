# A fleet's first directory

A fleet that starts from seeds knows only the CA. One seed may be a stolen edge, and the steward machines may be away.

| Option | Outcome |
| --- | --- |
| Take only steward machines as seeds. | Not built. No gateway could start while they are away, and older certificates do not say who is one. |
| Save the directory. | Not built. It does nothing for a first start, or for a Go `Fleet`. |
| Have the directory signed. | Not built. A revoked seed could still show an old one, and every node would need new credentials. |
| Ask the speakers that the seed names. | Not enough. A thief names itself. |
| **Count keys.** | Chosen. It needs no change to the protocol, so it works with nodes of 0.7.0. |

The fleet asks every seed, and up to four speakers and four edges that each lists. A key backs a directory if it gives the same one under that version or a later, or lists its giver as a speaker that is not revoked.
A directory needs most of the keys that answered. One word against another gives none, since a thief and an honest edge then look alike.

One key that nobody contradicts must be believed, or a cluster of one could have no gateway. So the certificate of an edge beside steward machines now says that, and such a key is never believed alone.

## What is left

- With the machines away, a fleet does not start beside one edge alone, or two that list different things. An honest edge and a thief look alike there. Saving the directory would mend a restart.
- A thief whose certificate is from before 0.8.0, or from before the first steward machine, wins if no other seed answers.
- Two stolen keys can back each other, and win unless more honest nodes answer.
- A gateway or proxy that is given as a seed is believed on the operator's word.
