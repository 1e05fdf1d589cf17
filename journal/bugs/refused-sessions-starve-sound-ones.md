# A Go client's refused sessions starved its sound ones

**Found by** a model tester, on real processes.

**How it showed.** One client held 80,000 sessions on one link and 5,000 on another, with a ttl of 12 s and a round trip of 50 ms. After a `link-down` of the first, up to 2,012 on the second were lost.

**Cause.** A refused session tries again ever more often as its end nears, and batches were filled by expiry alone. The doomed sessions took every place until a sound one was as near its own end.

**Fix.** `next` in `client/renewer.go`. A session counts as refused from any rejection or error until it renews, except the `data_loss` that has it reserve again.
Each further step that does not renew it earns one place for the sessions that have not been refused, so these get about half of all places if they need them.
If none of them waits, every other such place goes to the refused session that has waited longest. That helps one whose link is back past the doomed ones of another link, but only with the places that the sound sessions leave.
All other places go by expiry, and so do all places once the refusals stop.

Always serving the sound ones first is simpler. But it loses urgent sessions whose link is back, behind a backlog that could wait. The pauses are unchanged, since longer ones would delay every renewal after a `link-up`.

**Tests.** `TestRefusedSessionsDoNotStarveTheOthers` fails without the fix, for each kind of refusal. `TestRefusedSessionsRenewOnceTheirLinkIsBack` has a case that fails without the places for the longest wait, and one that fails if the sound ones always go first.

**Cost.** While a client has more to send than it can, and some of its sessions are still being refused, the most urgent refused ones get only about half of the places.

**What is left.** Refused sessions still fill whatever places are free, which is load on the edge.

Sessions whose link was back could still starve, if their client had crowds of both doomed and sound ones. A model tester showed it on real processes (`mended-sessions-starve.py`):
with 30,000 of each, a ttl of 12 s and a round trip of 100 ms, up to 287 of 2,000 on a mended link ended with a stale `LINK_DOWN`. A client of their own lost none.
The sound sessions used up the owed places, and the rest went by expiry to the doomed.
Giving the longest wait all the owed places that are left saved none in a test of that, nor did giving it every fourth ahead of the sound ones: it also has to pass every doomed session that came before.
The places for the longest wait are now [shared by link](../fate-of-the-known-issues.md#credentials-clients-and-tools), which fixed that.
