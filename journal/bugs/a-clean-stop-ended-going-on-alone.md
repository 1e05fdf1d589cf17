# Rebooting a cabinet that was cut off made it answer nothing

An edge on a trusted disk goes on alone after it loses power. After `reboot`, or a stop and a start, it waited for its home. That is the first thing that somebody tries on a cabinet whose uplink is down, and it broke promise 3.

**Cause.** A clean stop closes the log, which lets a copy of the folder take over with the same quota. So a closed log [must never go on alone](clean-restart-while-cut-off.md). One folder cannot be good for both, and the stop has to choose.

| Option | Verdict |
| --- | --- |
| Close, go on alone all the same, and fence a copy whose close home has not heard | It costs a moved folder the same fence, and needs new rules in the ledger and the models. |
| Have systemd send SIGUSR2 at a shutdown | It misses a stop and a start, and every other supervisor. It also leaves the log open when a connected machine is switched off to be moved. |
| Leave the log open if home is silent | An idle edge notices a cut only after up to 11 s. And when a cluster is stopped node by node in order to be moved, home is silent for the later ones. |
| Tell those two apart by connections that were closed | A cut ends connections too, by their timeouts. |
| **Ask home and the backups, and leave the log open if none answers in 2 s, unless a backup has said that it stops** | Chosen. To the next start the stop is then a loss of power, which the models and chaos already cover. |

Such a stop exited with 4 before too, since no backup had confirmed the close. Its message now says that the log is open.

**What got worse.** The folder of a trusted edge that was stopped while cut off used to move with no fence. Now the copy breaks. It loses nothing, and `fence end --keep-restored --never-again` ends the fence. The test of that move now runs on an untrusted disk.

**Two misses,** which only real processes showed. An edge that leads its own home answered itself, and the transport's word that a backup had hung up counted as a sign of life.

**What stays.** The log is closed if a backup answers or has stopped cleanly, if the edge has a standby, or if the cut comes after the stop. Such an edge waits for its home.

**Tests.** `stopped_cut_off_test.go`, and `TestATrustedEdgeThatIsStoppedWhileCutOffNeedsNoOtherNode` on real processes.
