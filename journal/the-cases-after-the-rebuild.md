# The cases on real processes, after the rebuild of recovery

The rebuild to [continue or break](continue-or-break.md) deleted the code that many old fixes lived in. So a model that wrote none of it ran
the testers' cases again, and read each one that had held on 36f29d99 and no longer did.
None of those came to overbook, or to lose what a surviving whole copy holds.

## Results

These are of 086c625a, built with `CGO_ENABLED=0`, ten at a time on 32 cores whose load average was 60 to 90. The two long cases of the raw clock were left out.

| Set | Cases | Held on 36f29d99 | Hold | Exit with 1 | Prove nothing |
| --- | --- | --- | --- | --- | --- |
| `bugs` | 175 | 159 | 152 | 5 | 18 |
| `cases`: recovery, operator, machine, network, scale | 29 | 19 | 22 | 5 | 2 |
| `experiments/cases` | 30, and 12 before | 12 | 29 | 1 | 0 |

Fifteen held before, and do not now. [Each has a replacement](../experiments/cases/README.md), which holds.

| Cases | Now | Why |
| --- | --- | --- |
| `extension-not-restored`, `keep-restored-on-partial-copy`, `late-copy-undoes-release`, `late-backup-revives-dropped`, `late-fence-end-frees-running-edge`, `power-loss-revives-dropped`, `half-copy-reads-caught-up`, `refilling-one-backup-delays-the-other` | Prove nothing | A break waits for a dark backup. |
| `release-in-partial-copy-undone` | Proves nothing | One whole copy is read, and a partial one never. |
| `backups-late-erased`, `release-revived` | Stop in their set-up | A start waits for its home. |
| `attest-takes-steward-for-node` | Proves nothing | A trusted disk needs no backup. |
| `renewals-not-first-after-reroute`, `change-without-event` | Prove nothing | A restored reservation that fits is confirmed. |
| `unfit-keep-leaves-no-way-out` | Exits with 1 | It wants `status` to name a `fence end` that drops. The way out is now to release or to raise the link, and `status` says so. |

These did not hold before either.

| Cases | Now |
| --- | --- |
| `kb1-power-loss-ends-sessions`, `power-loss-with-class-limit` | Known, and worse on a disk that is not trusted: without `fence end` all sessions lapse, where 86 of 90 and 38 of 400 did. An overdrawn link renews nothing. |
| `kb3-released-id-revives` | Known again, since the blind minute is gone. Its replacement of that time, which held, is replaced in turn. |
| `kh6-restart-while-cut-off`, `move-small`, `lag-member-loss-never-drains`, `multicast-counted-per-edge`, `no-alert-when-class-is-full` | Exit with 1, as before. |
| `ka3-trusted-disk-goes-back` | Proves nothing, as an idle edge has less slack. Its replacement admits 1,100 Mbps on a link of 1,000, on both versions: the word `trust_disk` was false. |
| `ending-one-fence-stops-the-restore`, `former-backups-erase-early`, `kh7`, `kh9`, `link-hides-class-excess` | Prove nothing, and their replacements hold. |
| `container-restore` | Proves nothing on either version, for want of slack. Given that, it breaks and holds, even on a trusted disk. |

Ten hold that did not: both restarts with a steward away, three that the blind minute had spoilt, four of `network`, and `status-exhausts-memory`.
`operate-is-admin-before-upgrade` holds too, once it is given the earlier release.

## What was found

- **One regression.** A listed reservation stopped being `unconfirmed` with no event, so a follower's copy stayed wrong. The original case hid
  that by failing in its set-up, and `follower-sees-fence-end` showed it. It is fixed.
- **Two cases had come to hold by accident.** `fence-end-claims-success` showed it when last lines were compared between the versions, and
  `attest-misses-waiting-edge` when it was read. Two more had done so ever since `apply` began to ask for `--yes`. All four are replaced.
- **Three replacements ask less than their originals**, because less is promised. The table of replacements says what.
- An edge that keeps two copies now gets a third of a small disk, so `kh9` needs disks of 3 GiB where 2 did.
- `session-keeps-lost-rate` once proved nothing, as its backup had the change that the cut was to lose.

A wrong guess: `restart-keeps-every-old-list-of-links` first looked like a loss of memory. It was a build with cgo, on which
36f29d99 fails alike. Under the same limit such a build held 18,196 reservations, and a static one 161,449.

## Can the replacements fail?

Each of these exits with 1 on the program named, and for its own reason.

| Program | Replacements |
| --- | --- |
| Planted: a silent backup is not waited for | `dark-backup-brings-extensions`, `fence-end-spares-a-dark-copy`, `given-up-copy-stays-unread`, `partial-copy-is-never-taken` |
| Planted: a forfeit drops nothing | `dark-copy-keeps-dropped-ids-ended` |
| Planted: no witness contradicts a start | `old-closed-log-is-not-believed` |
| Planted: no revision lies in a tail | `lost-tail-is-undone-whole`, `restored-holder-spares-its-successor` |
| cadb773 | `late-fence-end-through-a-bystander`, `fence-end-across-a-reboot`, `unfit-keep-has-a-way-out`, `restored-sessions-move-before-new-ones` |
| f8b4096 | `follower-sees-fence-end`, `kept-reservations-outlast-a-lowered-max-ttl` |

The other six have not been seen to fail for their own reasons: the two of `attest`, the two of a refill, the long cut and the new class limit.

## A second run, on 8bd78980

All 234 ran again, now with orders taken only from steward machines, and with lesser classes giving way. Three differed.

| Case | Now | Why |
| --- | --- | --- |
| `lag-member-loss-never-drains` | Holds | Renewals give way. |
| `session-keeps-lost-rate` | Proves nothing | The script never saw the older rate. The edge held the session's confirmed one, so the session had probably put it back first. |
| `fence-end-across-a-reboot` | Proves nothing | An edge that is cut off from the steward machines no longer gets the order, and the command fails at once. The set-up has yet to be replaced. |

Both of those have new set-ups. Each held in every one of three or four runs, and exits with 1 on a planted fault.

| Case | Set-up | The planted fault |
| --- | --- | --- |
| `fence-end-across-a-reboot` | The edge gets the order from a follower, and reboots while only that one runs. A first try cut it off from all three, and held on the planted fault too, since the command could not read the edge. | An edge that is not ready passes for having carried the order out. |
| `session-asks-again-for-a-lost-rate` | The backups are down and not cut off, and the caller is paused until the older rate has been seen. | A Modify leaves out the rate that the edge may have lost. |
