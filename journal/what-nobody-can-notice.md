# What nobody can notice

Each of these is two histories that are the same to every node that can be heard. Those with a test in `rig/unnoticed_test.go` are expected to fail there.

| Case | The harmless history | The harmful one | The only safe course, and why we do not take it |
| --- | --- | --- | --- |
| A cluster of one is put back to a clean stop, or on a trusted disk | It was off or idle since the snapshot. | It admitted more, and was put back. | Put every start in doubt. A start that is in doubt anyway [admits nothing new](bugs/cluster-of-one-is-put-back.md). |
| Members are put back out of reach of every witness | See [forgetful-stewards.md](forgetful-stewards.md). | | Freeze each dark edge's links after a blackout. |
| A trusted disk is put back unheard | It was cut off and idle, and lost power. | It admitted while cut off, and was put back. | Doubt it. That is `trust_disk: false`. |
| An edge is restarted cleanly while cut off | Nothing happened in between. | In between its closed folder was copied and started elsewhere, or a backup's closed log was, and took the quota over unfenced. Or its offer of slack arrived, and only the answer was lost. | Wait, which is what it does. |

We expected the last to be fixable, since a crash in the same boot costs nothing. But a crash leaves no closed log, so any other start is in doubt and fences the quota. A close hands that quota to whoever next checks in.
A stop could leave its log open when it finds itself cut off. Then the usual reason for stopping a cut-off machine, to move or reboot it, would end in a fence of hours in place of a wait for the network.
An operator who wants the process restarted while it is cut off can kill it. After a power loss on a trusted disk the edge must wait too: `fence end` may have freed its quota while it was off.
