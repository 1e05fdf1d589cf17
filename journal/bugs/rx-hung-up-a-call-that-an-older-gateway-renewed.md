# Rx hung up a call that an older gateway had renewed

**Found by** a model tester.

**How it showed.** A peer shortened a lifetime to 6 s at a new gateway, and was then granted 3,000 s at one of f3e7481d. The new one aborted the call 9 s later.

**Cause.** The shortened ttl stands in the group's stamp, which the older gateway keeps as its tag.

**Fix.** The ttl counts only while the group's name ends with a space. The older gateway drops that when it spells out the media. Noticing a new revision under the same tag would not have helped a gateway that starts later.

**Cost.** One more character in such a name.

**Test.** `TestAnUpdateAtAGatewayOfThePreviousReleaseEndsAShortenedLifetime`.
