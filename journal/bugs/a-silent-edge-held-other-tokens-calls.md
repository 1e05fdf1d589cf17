# A silent edge held other tokens' calls

**Found by** a model tester, with `silent-edge-holds-new-calls`.

**How it showed.** While a gateway counted an edge as silent, another token's new call took 10 s to fail, and not 0.6.

**Cause.** Each token has its own connection, and each found out for itself, only once it had sent something.

**The fix.** A connection that is unanswered for 150 ms has all others to that node ping too. They do not take its word, since one token's connection may be stuck while the edge is sound.

**Cost.** Beyond a round trip of 50 ms, a slow call or a quiet watch costs a ping on each of that edge's connections.

**Test.** `TestAnIdleConnectionLearnsThatItsServerIsSilent`.
