# `put-back --node-dir` marked the folder of a running edge

**Found by** a model tester, and confirmed on real processes.

**How it showed.** The command exited with 0 and went on to the next steps, while the edge still believed its disk. The mark waited for some later start, which would then have discarded good replicas.

**Cause.** An edge reads the mark only when it starts, and the command did not look whether it ran.

**Fix.** The command writes the mark under the data folder's lock. If an edge holds that, it declares nothing, exits with 1, and names `put-back TARGET`.

**Test.** `TestOnlyAStoppedNodeIsDeclaredPutBackInItsFolder` fails without it.

**Cost.** A script that marks a running edge and then restarts it must stop it first. An edge that starts during the command's write finds its folder in use, and exits.
