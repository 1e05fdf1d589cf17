# A new folder's stamp vouched for old logs

**Found by** a model tester.

**How it showed.** An edge's folder was restored from a backup, and the folder that `init` had made was copied over it for its certificate. The edge continued as trusted, and a link of 1,000 Mbps had 1,045.

**Cause.** A founder's stamp skipped every check, whether or not there were logs.

**Fix.** A first start saves its origin before it writes any log. Logs under a founder's stamp with no such note are a copy.

**Cost.** One more small file at a first start.

**Test.** `TestANewFolderThatIsCopiedOverLogsDoesNotVouchForThem`.
