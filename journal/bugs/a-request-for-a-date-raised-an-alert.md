# A request for a date raised an alert, and status hid the minute

**Found by** a model tester.

**How it showed.** After a lost disk, an emergency call that was asked for its date and then admitted fired `FirstClassRefused`, and stood in `rejections` and in the counts. `status EDGE` did not say why undated callers were rejected.

**Cause.** [The request](../dated-reserves.md) is a rejection like any other.

**Fix.** It is held back by its id. Any other answer to a Reserve of that id cancels it, and otherwise it counts after 5 to 10 s. Never to count it would hide the callers that give no date, who are truly refused. `status EDGE` says when the minute ends.

**Cost.** Such a refusal shows that much later, and one id's repeats within that time count once. Past 10,000 in 5 s, they count at once. `headroom_answers_total` still counts every answer. Nothing was timed.

**Tests.** `TestARequestForADateCountsAsARejectionOnlyIfNoneFollows`, `TestARequestForADateIsARefusalOnlyIfNoneFollows`.
