# Steward machines, `wait` and the role `operate` had no feature version

Found by model testers on real processes, with f8b4096 as the earlier release: `old-command-strips-plan`, `new-command-forks-plan` and `operate-token-is-admin-before-upgrade`
in the `operator` cases, and `operate-is-admin-before-upgrade` in the `guards` cases.

An old command's `token add` turned steward machines into edges and dropped `wait`. A new command's `apply` against old edges left two plans under one version. An `operate` token was an admin on old edges.
All three were added while `SupportedFeatures` stayed at 1, so no guard saw them.

## The fix

They are feature version 2. The hard part is that cadb773 uses them at version 1, so the number alone does not say what a cluster understands.

- A command does not begin to use them before `finish-upgrade`, unless the plan has a steward machine or a `wait` already. Edges that lack them drop both, so having one is proof.
  An `operate` token is none, since old edges keep its number.
- A proposal says which version its author supports. An edge refuses one from an earlier command that would leave a plan without both, and any that changes a node's kind.

The check of a node's kind is not in `Follows`, where it seems to belong. A node's log may hold just such a change from this bug, and must still open.

## What it costs

A cluster at version 1 with neither needs `finish-upgrade` before its first steward machine, `wait` or new `operate` token. After that, earlier commands that read the plan refuse to run.
cadb773's command cannot remove the `wait` of a cluster without steward machines, since that looks the same as f8b4096's loss of it.

## Tests

`TestNewFeaturesWaitForTheFeatureVersionUnlessTheClusterHasThem` in `cli`, and `TestAnEarlierCommandStripsNothingAtTheBaseFeatureVersion` in `serve/operator`.
