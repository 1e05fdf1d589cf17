# Where the manual disagreed with itself

A model reviewer listed what 0.7.0 promised, and found 38 places where two pages differed or one took a promise back. Another listed nine promises that had been narrowed in place of a fix.
The rule for each was to keep the stronger promise if the system can. Otherwise both pages now state the weaker one, and the guarantees call that a shortfall.

## The stronger promise was kept

| Promise | By |
| --- | --- |
| One clock may be off or slewed by any amount. | [Wrong clocks](wrong-clocks.md) |
| An ended id stays dead for a minute, after a lost disk too. | [Dated Reserves](dated-reserves.md). A `Release` in the tail is still undone. |
| A trusted disk must drop two syncs to lose a write. | [Two syncs again](two-syncs-again.md) |
| A frame reaches the backups within 100 ms. | It leaves before its answers do, so the bound is one trip. |
| A link that is renamed without `was` does not overbook. | [`apply` refuses](bugs/a-rename-without-was-overbooked.md) where it can see that. The rest is listed as not covered. |
| A caller never releases after `already_exists`. | The Go comment agrees. |
| No edge is retired with events that an export lacks. | A silent edge is no exception. What the operator gives up by name is. |
| Each shortfall is a bug, and promises 1 and 2 have some. | The guarantees have a table of them. |

## The weaker one is true

These are bugs, and are among the known issues.

| The stronger page said | Why it cannot be kept |
| --- | --- |
| An old disk always catches up before it answers. | A trusted edge that waited for every node after a power loss would not start while any is dark. See [what was tried](waiting-in-both-histories.md). |
| After reboots, a majority is enough. | An untrusted member may have forgotten a vote. |
| A dead edge's quota is back within `max_ttl + lease`. | Counting its steward's downtime would trust wall clocks. That was tried and undone. |
| The stated expiry holds through a freeze. | Nothing on the machine shows a freeze. No reservation ends early. |
| A rebooted edge decides while cut off. | Quota and agreed time do not outlast the boot. |
| Nothing passes a tenant's limit. | Nobody knows whose the tail's admits were. |
| Every caller gets 5 ms. | A flood slows the others. Mending that is speed work, which was not done. |

## Only the words were wrong

- The runbook said that powering up is always safe, one step before it wanted snapshots declared first. An operator who followed the order could overbook. The steps have changed places.
- Replacing a lost steward machine needs `refound` if there are fewer than three.
- A node can go back until `finish-upgrade`, but not to the release that its folder was converted from.
- In a batch, only a `Get` gives `expiresIn`. Giving it for every admit would lengthen each answer of the busiest path, and a `Get` in the same batch does as well.
- Of the roles that see all tenants, only `admin` acts for one. The status refuses a listed tenant.
- A lowered class limit refuses renewals. A tenant's or owner's does not.
- The recipe on renewals lacked three of the reasons for a refusal.
- Comments overstated what is safe to repeat, when `outdated` is set, what a waiting operation holds up, and that a watch never skips or repeats.
