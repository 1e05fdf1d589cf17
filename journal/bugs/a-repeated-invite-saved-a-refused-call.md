# A repeated INVITE saved a refused call

**Found by** a model tester. No release had it.

**How it showed.** The gateway refused a call at its `200 OK`, and a repeat of the INVITE reached Kamailio before the `ACK`. The example never hung up, so the call went on with nothing reserved.

**Cause.** Each INVITE without a To tag cleared its Call-ID's refusal, as if it began a new call.

**Fix.** Only the first INVITE with that tag and sequence number does.

**Cost.** One more entry in the proxy's memory for a minute for each call. Not measured.

**Test.** `TestARepeatedInviteSavesNoRefusedCall`.
