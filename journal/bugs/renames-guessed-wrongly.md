# A rename was guessed wrongly, and the books lay on another fibre

**Found by** model testers: `swap-back-ignored`, `second-rename-ignored` and `rollback-of-renames` in the `plans` cases, and `metrics-fail-on-twin-names` in the `guards` cases.

**How it showed.** Each of the first three ended with 1,800 Mbps on a fibre of 1,000. In the fourth, two removed links were both named `(removed A)`, and `/metrics` failed.

**Cause.** A `was` line may stay in the file, so each one is either a new rename or the trace of an old one. The matcher always picked a reading, on weak evidence:

- It took a rename as made whenever the link of that name had the same `was`, even if that link had been removed, or was being renamed away by the same file.
- It told a swap back from a repeated swap by the paths alone, and left out protection routes. The paths cannot decide: "swap the names back" and "keep the names, and exchange the two fibres in the paths" are
  the same file, byte for byte, when the capacities are equal. [Renaming links](../renaming-links.md) kept that rule in the belief that they could.
- A name that matched beat a former name, so the file from before `c1 -> c2, c2 -> c3` removed `c3` and moved its paths onto the wrong books.

**Fix** (`placement/renames.go`). A `was` counts as made only if its link is in service and nothing else in the file renames it away. What then stays ambiguous is a ring of made renames. It is a repeat if nothing
points the other way, and a swap back if both the paths and the capacities say so. Otherwise the file is refused, with both readings and the way to state each. A file that removes a renamed link in favour of the present holder of its former name is refused likewise.
A link's first name now counts for a rollback too, and a removed link's name is numbered if it is taken.

Asking for confirmation was rejected: `--yes` answers every question, and neither answer says which reading is meant. Clearing a link's former name when a file leaves `was` out would have made a swap back unambiguous, but it loses the rollback.

**A second fault, which this fix made.** A model tester of the change broke it (`stale-was-steals-link`). A link `old, was: core` was taken out of the file and put back, while a later circuit had the name `core`. Its `was` no longer counted as made,
so it took the live `core` and its books: 1,800 Mbps on 1,000, where the release had held. I had assumed that an explicit `was` outranks everything. The same tester found that rolling back a second rename did likewise on the release (`rollback-swaps-two-fibres`).
Both rename a link away while the file keeps a plain link of that name. My first answer let that pass if the paths showed that the renamed link took all of its places. The next tester broke it (`stale-was-steals-protection`), since the detour of a repair looks just so.
It is now always refused for a link in use, so renaming a link and reusing its name takes two changes. Twice I trusted the paths to tell two meanings apart, and twice they could not.

**A third.** A model tester of the operator's tools found the same shape again (`swapped-link-returns-swapped.py`): of two links that had swapped names, one went out for repair and came back with its old `was`, and took the live one's books.
The refusal above looked only for a plain link of the old name. It now covers any, if the `was` is the very one that the removed link had.

That tester also wrote a random search over short histories of renames, removals and rollbacks, which showed a family of older files that were misread with no question. In each, a former name of a link in use goes to another link, which starts empty or gets a path that the first loses.
`apply` now asks then (`placement/formernames.go`), unless the file has the rename's `was` and so is from after it. Refusing was tried first. It broke `second-rename-ignored`, whose operator calls each new circuit `next`, and that is plain use.
Of 60,000 histories, 3,021 still end with a fibre on another's number if the operator answers yes, mostly rollbacks of a swap. Two of those had no question: both roll back a swap of two links that lie on one path, along with a removal.
Neither link loses a path there, but the path crosses them in the opposite order, so that now counts too (`TestApplyAsksAboutAFileFromBeforeASwapOfTwoLinksOnOnePath`, which fails without it). The search was not run again.

**A fourth, and the rule for all.** A model tester swapped two names, renamed the paths, and applied the first file (`rollback-of-swap-unasked.py`): no question, and 1,800 Mbps on 1,000.
Each earlier patch looked for a sign that the file was old, in paths of the same name, and took the lack of one for consent. The burden is now the other way round (`mayPredate`).
If a file gives a route or a new capacity to a link that has another's former name, `apply` asks and names both readings, unless the file has the rename's `was`, or leaves the renamed link its capacity and every route.
If that link has no route, the namesake must keep all of its own, and have one. So the current file, added or removed paths, and a change to one of the two links go through.
Without the `was`, a change to both at once now asks, such as new names for the paths of both, or two new capacities. The question stays a question, for the reason above.
An old file that equals the current one plus some paths cannot be told from that edit, since a plan does not keep former files. It takes rerouting the paths onto their old names after the swap.
Five rows of `TestApplyAsksAboutASwappedNameUnlessTheFileShowsThatItIsCurrent` failed before.

**Cost.** Two links of equal capacity swap back in two changes, by way of a third name. `TestAFibreKeepsItsNumberThroughRenames` expected that in one change, which was the guess itself. That row now takes two, and the one-step file must be refused.

**A name from the middle.** At first a plan kept only a link's first and latest former names, so after three renames a file from between two of them read as a new, empty link on the same fibre. `apply` asked about it, but
`--yes` then allowed the fibre to be booked twice. A link now keeps every former name once (`Link.Between`), at a few bytes for each rename. Names that an earlier release has already dropped cannot come back.

**Tests.** `TestApplyAsksAboutAFormerNameUnlessTheFileKnowsOfTheRename`, `TestAFileFromBetweenTwoRenamesMeansTheSameFibre`, `TestARenameIsMadeAlthoughOneLikeItWasMadeBefore` and `TestAFileWithTwoReadingsIsRefused`, in `internal/config/placement`.

**A fifth.** A model tester swapped two names, swapped them back, doubled both capacities, renamed the paths, and applied the first swap's file (`rollback-after-swap-back-unasked.py`): no question, and 1,800 Mbps on 1,000.
One of its capacities agreed by chance, which counted as a sign that its swap was already made. Now all must agree, or else a path. `TestOneCapacityThatAgreesByChanceDoesNotShowThatASwapIsMade` failed before.
