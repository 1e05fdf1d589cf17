# Chaos put back a replica of which the boot mark knew nothing

One seed ended with `ledgers-differ`, after two members had each led a steward in term 3. It came from a build in which every seed had standbys, which had no part in it.

1. A steward machine with a trusted disk voted for one member, and helped it commit.
2. It lost its power and its disk, and started empty. It had no replica of that steward yet.
3. Its process was killed, and its disk was put back in place to before the vote. The leader was cut off.
4. It probed, made do with a bare majority after a second, and voted for the other member in the same term.

**That is outside [the guarantees](../../docs/concepts/guarantees.md):** a trusted disk went back in place across a reboot, and no node that knew better answered. Files that are restored by hand are noticed, and set the replica aside.

**Cause.** Chaos allows such a fault only where the boot mark shows it, and took a node that has been ready in this boot to have a mark of every log. A mark has only the logs that this boot has had.
It now also demands that every replica of the image is on the disk that the image replaces. The seed was not replayed, since leaving the fault out changes all that follows.
In 600 seeds the rule left out 2 of the 153 faults that rest on the mark. `TestABootMarkShowsOnlyTheReplicasThatItsBootHasHad` holds both of its sides.

**Not built.** The mark could list every log that a start has found, so that one which appears later contradicts it. It would catch only this order of faults, and not the same image after one more reboot.
