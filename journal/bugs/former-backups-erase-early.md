# Former backups erased their copies before the new ones had any

Found by model testers: `former-backups-erase-early` in the `fences` cases.

## How it showed

One `apply` removed both of an edge's backups, and its machine was lost 3 s later. None of 50 reservations came back, although both former backups still ran.

## Cause and fix

A backup that adopted the plan first offered its copy at once. The edge still had the older plan, and answered for the old backups, the sender among them.
An offer now names its plan. `Discard` waits for that plan, and until the present backups have synced all that the former had.

## Tests

`TestAnEdgeWithAnOlderPlanLetsNoFormerBackupErase`, in `rig/former_copies_test.go`, keeps the plan from the edge. It loses its admits if the edge does not compare plans.
Wrong guess: it first passed with that rule undone, although it failed on the commit before the fix. The fix's other rule covered for it until the story let the edge rest for a minute. Undo each rule by itself.

The case's own set-up no longer arises, since placement prefers a backup that runs. With the edge cut off from all but its former backups instead, cadb773 restores 0 of 50 and the fix 50 of 50, in three runs each.
