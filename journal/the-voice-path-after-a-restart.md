# The voice path after a restart

Kamailio forgets its dialogs when it restarts. Model testers showed five results of that: a rate that fell to the default, a phone that booked itself as an emergency, calls that could not end on an overfull link, refreshes that were hung up there, and a first second with no gateway.

## Where the truth is kept

| Option | Verdict |
| --- | --- |
| Save Kamailio's tables to a file | Not built. `htable` writes its tables only at a clean stop or on command, so a crash loses them. A write for each message needs a database server, or a process for each. |
| Put the rates in the route | Not built. A route is fixed by the first INVITE, and the rates are not. |
| Sign the route | Not built. The secret must outlast a restart and be made by each operator, so the example would be unsafe or broken as shipped. A signed route could also be replayed after its call. |
| **Believe only the edge** | Chosen. The edge already has each call's subscriber, class and total, under seven digits of its Call-ID. |

So a recalled call's route only says where to look. The gateway opens a session if it finds the call there, lowers nothing while a rate is unknown, and can release the call without opening anything.

The edge has totals, and no streams. To add the stated rates to the old total would be safe, but it doubles the booking of every phone that never states a rate for its audio. So the example asks for the higher of the two.

## What I got wrong

I first released the former session wherever the example forgets a recalled call. But it also forgets one whose first refresh has failed, as with 491, and that call goes on. Only a BYE or a hang-up releases it now.

I meant to drop a BYE until a gateway is connected, like an offer. The other phone would then never hear of the end if the gateways stayed away for 32 s. So the BYE passes, and the release waits.

## What stays open

**A refresh on an overfull link is hung up.** A takeover is a release and an admit, and the admit needs room. The gateway could renew the old session under its old name. But then Kamailio would go on ignoring its aborts, and the call could outlast its booking. An edge would have to rename a reservation.

**An update with media gets 5012 while its edge is dead,** unless it comes from the example. A tester asked that the gateway which last changed the call should grant it. That gateway cannot tell these two histories apart:

1. It granted 2,000 kbps, and the edge died.
2. It granted 2,000 kbps and lost its way to the edge. The other gateway lowered the call to 500, and the peer now returns to 2,000.

To grant both leaves a call short for as long as the cut lasts. A refused connection does not settle it, since the lowering may have been confirmed just before the edge died. So both are refused. The example is granted because it says that it needs no more.

**A restart forgets the forks,** and Kamailio cannot hang up a call that has sent nothing since. Both need a database.
