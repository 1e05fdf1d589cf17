# The last release's command made an upgraded cluster forget

**Found by** a model tester of the operator's tools, by reading, and then shown on real processes (`earlier-command-forgets.py`).

**How it showed.** After the upgrade and before `finish-upgrade`, cadb773's `token add` succeeded and dropped a link's former names from the plan. Former backups, former addresses and the date on which a longer `max_ttl` lapses
go the same way. Each is part of another fix: without the former backups, an edge that loses its disk does not look where its only copy may be.

**Cause.** A command decodes the plan, edits it and proposes the whole. These fields came with no feature version, since they must work from the first start. [The guard](features-without-a-version.md) knew only of steward machines and `wait`.

**Fix.** All of them follow from the two plans. So the node that orders a change from an earlier command works out what they should be (`placement.Forgets`), and refuses the change if it has less.
That also covers what the old command fails to record, such as the backup that its own `apply` replaces.

**What lost.** The node could put the fields back. But the command writes its own version to the cluster's folder and to new nodes' folders, so there would be two plans under one version.
Refusing every change by an earlier command is shorter, and breaks scripts that do no harm.

**Test.** `TestAnEarlierCommandMakesThePlanForgetNothing` in `serve/operator` failed before.

**Cost.** Once a plan has any of these fields, cadb773's command can change it no more, and is told to upgrade. Its reads, `link-down` and `link-up` still work.
