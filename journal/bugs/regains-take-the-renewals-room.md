# Regains take the room that was kept for restored reservations

**Found by** a model tester, on real processes. It is still open.

**How it showed.** A sole link at 40% lost its disk, with 16% that no backup had. After the first minute newcomers filled it to 95%. The 20 lost sessions then regained, and 12 of the 30 restored ones lapsed.

**Cause.** The edge cannot know how much it has lost, so it keeps no room for that from newcomers. [A regain ranks with the renewals](renewals-room-is-given-away.md), so whichever comes last finds none.

**Why it stays.** No fix was built. Putting regains behind the renewals only changes who lapses. It would also drop sessions with no newcomer at all, since an edge that was cut off restores reservations whose releases it lost, and those never renew.
Keeping the whole fence's worth from newcomers would stop all admits for the length of the doubt.

**Test.** `TestKnownIssueRegainsAfterNewcomersTakeTheRoomOfRestoredReservations`.
