# A half that was cut off hid the leader

**Found by** model testers: `cut-off-half-keeps-python-boxes-from-the-leader`, `rebooted-half-hides-the-leader-from-go-clients`, `event-watch-stays-with-the-old-leader` and `gateway-sends-listrefused-to-the-old-leader`.

**How it showed.** A half that stood by refused a new token or subscriber by its old plan, so its callers never asked the leader. A watch with one address, and `ListRefused` through a gateway, stayed with the old leader.

**Cause.** The guard came before the question of who leads. A watch forgot the other half with each stream, and the gateway's list of calls for the leader lacked one.

**Fix.** A half that stands by answers `NOT_LEADER` in place of any refusal that rests on its plan. A watch keeps its line between streams, and the gateway's list is whole.

**Cost.** A bad token takes one more call to be told so.

**Test.** `TestOnlyTheLeaderRefusesATokenOrASubscriber` and `TestReadersFollowATakeover`.
