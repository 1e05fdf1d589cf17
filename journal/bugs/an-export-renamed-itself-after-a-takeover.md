# An export renamed itself after a takeover

**Found by** a model tester, on real processes of 0.9.0.

**How it showed.** An export ran 35 times while a standby led. When the edge's own node led again, the export took a new name, and every `retire` waited for the old one.

**Cause.** Each half records the last run that it has heard. The export remembered one such run for each edge, and otherwise only its last 32.

**Fix.** The answer to a report says whether the standby gave it, and the export goes on naming the last run that the other half has heard.

**Options.** A half could forget its record whenever it takes the lead, which would help older exports too. But it could then not tell [a clone](a-clone-reported-for-its-export.md) after any restart. The halves could share one record, but a report would then wait for both, and a half that was away would still be behind.

**Cost.** One field in the answer, and two runs for each pair in the state file.

**Test.** `TestAnExportKeepsItsNameThoughTheHalvesOfAPairLeadInTurn`.
