# Swapped ports shut out every command

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes.** One `apply` that exchanges each edge's peer and API ports.
- **Seen.** Exit 0, and `status` then reaches no edge for the 20 s that were tried. Applying the former file mends it.
- **Control.** New ports work.
- **Cause.** daemon/listen.go keeps every former socket, so each listener waits for the other's port.

**Test.** The case `swapped-ports-shut-out-every-command` is expected to fail.
