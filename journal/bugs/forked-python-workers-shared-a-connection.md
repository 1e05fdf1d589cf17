# Forked Python workers heard each other's answers

**Found by** model testers: `forked-python-workers-get-each-others-answers` and `one-failed-thread-start-ends-a-python-session`.

**How it showed.** A program made one call, and forked four workers. They wrote to one socket, and a worker whose request was rejected read another's admit. A session that a child had inherited took wishes and never asked for them. One thread that failed to start ended a session.

**Cause.** Idle connections, their lock and a session's thread all assumed one process. The start of a call's thread lay outside the retries.

**Fix.** Idle connections are kept by process id, in a deque that needs no lock. In a child, an inherited session reports nothing, `tune` raises and `release` does nothing. A failed start of a thread is a transient error.

A hook from `os.register_at_fork` was passed over, since a server that forks in C need not run it. So was telling the child's `on_change` to stop, which could end a player that the parent still uses. A program that forks to become a daemon must make its sessions afterwards.

**Cost.** One `getpid` for each use of a connection.

**Test.** `TestPythonInAProgramThatForks`.
