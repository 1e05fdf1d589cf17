# Two hangs at a client's start

**Found by** a model tester: `credential-from-a-pipe-hangs-python` and `fork-during-the-first-call-hangs-the-child`.

**How it showed.** A client that was given its credential through a named pipe never started. And of 32 Python workers that were forked just after a session's first wish, 4 did not finish their first call.

**Cause.** Writing to a pipe changes its time, so the client opened it again. Python's first connection imports the `idna` codec, and a child that was forked meanwhile waited for a thread that it did not have.

**Fix.** Python and TypeScript follow only a regular file. The Python client loads the codec when it is imported.

**Cost.** None.

**Test.** `TestACredentialMayComeThroughAPipe`, and `calls_import_nothing` in `TestPythonInAProgramThatForks`.
