# A change of group undid a refusal

**Found by** a model tester, on real processes.

**How it showed.** Sessions that had been told to give way changed channel and were renewed, 16 times. After four ttls a link of 70 Mbps still carried 90.

**Cause.** A refusal is filed under the group, and was dropped when the last member left. Within an atomic batch it did not follow any change.

**Fix.** A reservation that takes the room along takes the refusal along, to a new group or to none. It may not raise another group's stream, whose members would have to go with it.
A batch's trial moves refusals as the real change does, and puts them back.

**Cost.** That one `Modify` is rejected. No format changes.

**Test.** `TestARefusalFollowsItsReservation`.
