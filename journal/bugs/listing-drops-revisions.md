# `headroom list --json` showed every revision as zero

**Found by** a model tester of the clients, with `list-json-shows-revision-zero.py`.

**How it showed.** Zero means "no revision", so a script that listed and then modified or released had none of the protection that it asked for. Its Modify undid a later one.

**Cause.** The command keeps its own compact copy of each reservation until it has sorted them, and that copy did not gain the new field. Its test compared whole messages, but none had a revision.

**Fix.** The copy keeps the revision, for 8 bytes a row. `TestAListingInJSONIsOneListResponseSoonestFirst` in `internal/cli` now gives one.

Another model tester found the same mistake with `linksKey` (`list-json-drops-links-key.py`), which left a script that restates a listed route open to [a rename](regained-on-the-other-fibre.md). The copy now keeps it, and the same test fails without that.
