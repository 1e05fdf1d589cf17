# A closing edge confirmed a declaration that it could not keep

A model tester of starts and stops found it, with `put-back-of-a-stopping-edge-is-lost.py`.

**How it showed.** An edge's close waited a second for a backup that hung, and `put-back` succeeded in that time. The next start believed the closed log. After `refound`, a live id gave `not_found`, and a link of 1,000 Mbps carried 1,900.

**Cause.** A run that is closed or superseded takes no declaration. So nothing was left to save, and the wait for the disk passed at once.

**Fix.** Such a run refuses with `unavailable`, before the order counts as taken, so a repeat is refused too.

**Test.** `TestAnEdgeThatIsClosingConfirmsNoPutBack` in `operator` failed before.

**Cost.** The operator must declare that edge again, or with `--node-dir`.

**The other orders.** `fence end` is refused in those stages already. Link states, forfeits and plans wait for a steward's commit. `attest` speaks only to one process: if that stops, the next start waits again, and says so.
