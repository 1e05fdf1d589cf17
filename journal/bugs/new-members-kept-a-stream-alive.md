# New members kept a stream alive that had to give way

**Found by** two model testers, on real processes.

**How it showed.** Viewers joined channels and never renewed. Five `max_ttl` after a link was lowered to 30 Mbps it carried 90. After a fibre cut, none of ten first-class calls got onto a protection link that such channels filled.

**Cause.** Only an `Extend` was put to the steward's cut. A new member adds no rate, so it always fitted, although the stream then lasts as long as it does.

**Fix.** Whatever comes to share more of a stream with others is put to the cut as a renewal: a new member, a change of group, a move and a raise.
While room is owed, no member may join a stream that flows only for lesser classes. Two classes could otherwise take turns, and the end of neither would free anything.
A refused newcomer has no reservation to note in the boot mark. So a process that knows that a link drains, and has yet to hear the cut, takes no new members there.

Refusing every new member of a draining link would be simpler. But one long reservation would then stop all changes of channel for up to `max_ttl`, also among the channels that stay.

**Cost.** Those members are rejected. New members of a first-class stream are not, since that class never gives way. Speed was not measured; a link that lacks no room pays for one more test of a flag.

**Tests.** `TestNewMembersKeepNoStreamAboveALoweredLinkOrLimit` and `TestNewMembersKeepNoRoomFromTheStranded`.
