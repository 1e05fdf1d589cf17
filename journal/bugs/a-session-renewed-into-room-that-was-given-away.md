# A session renewed into room that was given away

**Found by** a model tester, on real processes ([the trial](../trying-the-fixes-of-pardons-and-twins.md)). [An earlier fix](an-undone-lowering-ended-sessions-on-another-link.md) had brought it in, and no release has it.

**How it showed.** Two links were lowered. One refused a film, so the other pardoned a show. A caller on the first then hung up, and the film was renewed. The second link had no room for it, and refused the show again.

**Cause.** The second link counted the film as going, and spent its room, but did not refuse it.

**Fix.** Once no other link refuses such a session, a link that has asked its edge for refusals does, unless it has a surplus for it. That is waived if the latest topology has raised one of the session's links.

**Options.** The simulator lowered two links under random sessions. As much survived with each option.

| Option | Slowest fit in 60 runs, in ttls | Second refusals |
| --- | --- | --- |
| Before the earlier fix | 1.00 | 0 |
| With it | 1.55 | 10 |
| A pardon needs an offer from every link that counts the session | 1.68 | 8 |
| A link that has asked for refusals always refuses what it counts | 1.00 | 0 |

The third was our first guess. It fails because the refusal mostly ends with the first link's excess, and not with a pardon. The fourth would let an undone lowering end sessions again, so the fix is the fourth with the waiver. In 200 other runs it took the slowest fit from 1.62 ttls to 1.00, and second refusals from 18 to none.

**Cost.** After a raise, the second link may still have to refuse another session. Without one, a session can stay refused on a link that has asked for refusals and has no surplus because an edge is dead, as before the earlier fix.

**Test.** `TestASessionStaysRefusedOnceAnotherLinkHasGivenItsRoomAway` failed before.
