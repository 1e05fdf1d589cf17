# A stray request ended a live call

**Found by** a model tester, by reading [the fix that caused it](a-stray-request-that-failed-late.md): `stray-request-ends-a-live-call`. No release has it.

**How it showed.** After Kamailio had restarted, a call's first refresh got a late 491, and its second had succeeded meanwhile. A request for a fork that did not exist was under way, and got 481. The call was released, and went on unbooked.

**Cause.** Any leg was forgotten if its first request failed, even if a later one had shown that it exists. The stray leg was then the call's only one, and its 481 ended the call.

**Fix.** A leg is forgotten only if none of its requests has succeeded.

**Cost.** The example has one more table, with an entry for ten minutes at most for each leg that resumes.

**Test.** `TestAStrayRequestEndsNoCallThatHasBeenRefreshedAfterTheProxyRestarts` failed without the fix.
