# A second reading of the replaced cases

A model that wrote none of them read the eight scripts in `experiments/cases` beside their originals, and ran them all.
Each shows its bug on cadb773, holds on b9110ae, and holds on both with `CONTROL=1`. The last column is for the replacement.

| Case | The original on b9110ae | Verdict |
| --- | --- | --- |
| `kh7` | It proves nothing, since its crash misses the window. | Stricter. The original also passed if `refound` failed. |
| `former-backups-erase-early` | It proves nothing, since a running node becomes a backup. | As strict. It checks that the old backups have the plan, and that no new one has a copy. |
| `kb3` | It proves nothing, since no new id is admitted in 15 s. | Stricter. It repeats the Reserves for 58 s, and not once. |
| `ending-one-fence` | It proves nothing, since the replacement admits nothing. | As strict. The backup is away for a minute longer. |
| `folder-keeps-undone-plan` | It proves nothing, since the edge admits nothing. | As strict, and tightened. Both passed if `cert issue` or `apply` refused, or if only the second new disk served. |
| `issued-disk-imposes-undone-plan` | It proves nothing, since nothing is admitted. | **Weaker**, and tightened. It first pressed the link a minute after the disk was replaced, so a plan that came and went would have passed. It now waits before the replacement, presses throughout, and fails to prove anything if `cert issue` refuses. |
| `old-max-ttl-outlives` | It reports a fence of 54.5 s, which is the replaced edge's documented minute. | As strict. The survivor gets 90% of the link in 5.3 s, and in 33.2 s on cadb773. |
| `ka8` | It holds by accident. `apply` was seen to choose m1 in place of m8, which the case had cut off. | Stricter. It checks the founders. |

The two that were tightened were run again in all four ways, with the same results. Another model has since read both changes, and found them at least as strict.
It remarked that the issued-disk case now waits its 61 s before the disk is replaced, so a replacement within the fleet's own minute is no longer tried. An edge that never serves gives exit 2 there, where 1 would be apter.
Neither form of `old-max-ttl-outlives` times the doubt after a power loss, which its first lines also name.
