# Waiting in both histories: what was tried

Where a node cannot tell a harmful history from a harmless one, it can often wait or refuse in both. A model tried that on the issues about orders, old disks and protection.
It worked for [declarations](bugs/declarations-lapsed-by-the-snapshots-max-ttl.md), and in part for [changes](bugs/a-confirmed-change-was-lost-at-a-refounding.md) and [renames](bugs/a-rename-without-was-overbooked.md). A dead edge's `fence end` is now [kept in the plan](bugs/fence-end-went-with-its-stewards-disks.md). A replaced machine [asks its backups](bugs/a-replaced-machine-lifted-a-refoundings-fence.md) before it lifts a fence. The rest is below.

## Built, and undone

All were run in the simulator or in unit tests only.

| Issue | Attempt | Outcome |
| --- | --- | --- |
| An edge that was replaced while off evicts its replacement | A start names its log. Home gives an old log no number until it has probed the present run. | It failed in 5 of 5 seeds. We had overlooked that messages go to the machine that spoke last, so the probe reached the old one. |
| The same | Home instead waits for that run's next report, for up to two renewals, if a break has followed the log. | The replacement ran on in 5 of 5. But an old disk that returns because the new one has died then waits up to 21 s. Three stories that allow 1 to 5 s failed, such as `TestATombstoneOnAnOldDiskDoesNotDenyALaterAdmit`. A quick probe needs messages that name a process, and not a node. |
| A trusted disk goes back, and a backup that knows better is late | After a power loss, wait for every backup and not for 2 s. | It cured the late backup's story. But one dark backup then keeps a sound edge down, which is the wait that `trust_disk: false` already gives. `TestARebootedEdgeNeedsNoBackup` and two more failed. It cannot help an edge that was cut off, since no backup knows better. |
| Books from before feature version 7 go back to before their first commit | Believe an edge's bare word if the books were founded with no secret. | It cured the story. But any edge's key could then stop such a steward if that had never served it: `TestLaterBooksThatBeganWithTheirSecretTakeNoBareWord` failed. A refounding at version 7 ends both risks. |

## Argued only

| Issue | Why it stays |
| --- | --- |
| A stranded reservation stays live beside those that fill its protection | Both were acknowledged before the cut, and neither may be ended early. So only a refusal beforehand helps, which means booking both routes at all times. A path that lists the links of both does that. |
| One `protect` list is wrong for another cut | The topology does not say which links the traffic takes then. To refuse in every case, each link-down would have to stop admission on all links of the network, and the moved traffic would still overfill the detour. |
| A refounding with no books fences by the plan alone | The plan may have forgotten any edge and any `max_ttl`. So every link would be fenced for 732 days at each such refounding, for edges that no plan names and that can never report. Only an operator's word could end that, and `refound` asks for it already. |
| A refounding by a slow clock | The generation already exceeds that of the newest plan which the folder, or any node in reach that may order one, has. An edge's claim cannot count beside steward machines, or a stolen key could use the numbers up. To wait for every node is to wait for the dead ones for which the command is run. |
| An `apply` goes with a lone member's clone | Failing the command changes nothing in the story: the original grants by its own plan, as after a plain reboot. Three steward machines avoid it. |
| `fence end` on an edge that is only cut off | It admits alone until its horizon. A shorter lease to wait out would stop cut-off edges from deciding, and would not end what they had admitted. |

## Second reading

Another model read the arguments, and did not repeat the attempts.

| Issue | Verdict |
| --- | --- |
| Replaced while off | A real attempt, rightly undone. It does not show that no fix exists, and it names one. |
| A late backup; books from before version 7 | Sound. Each fix would take away what a setting or a guard is for. |
| A stranded reservation; one `protect` list; `fence end` on a cut-off edge | Sound. A fix would break another promise, or needs what no node is told. |
| A refounding with no books | It shows that waiting costs too much, and not that it is impossible. |
| A slow clock | Sound for the choice of the number. It does not ask whether nodes could refuse the undone plan when it returns. |
| A lone member's clone | Sound for the double grant only. A command that failed would at least not confirm a change that is then lost. |
