# Sessions outlived their reservations

**Found by** a model tester, on real processes.

**How it showed,** each time after a lost disk.

- A lost session whose class had been removed got `invalid_argument` 150 times, and `Done` stayed open.
- 16 of 20 sessions stayed open up to 2 s past the restored expiry that they showed.
- The Python example ran for 38 s after its reservation had been released, and exited with 0.

The comment on `Client.Reserve` also advised a release after any error. After `already_exists` that ends somebody else's reservation.

**Cause.** The client knew only `not_found` and `data_loss` as final, and the example only the first. A session took a restored reservation's terms, and not its expiry.

**Fix** (`client/renewal.go`, `examples/renew.py`). Once the edge has said that it lacks the reservation, any refusal that waiting cannot mend ends the session. A session that shows a restored reservation ends by that one's expiry.
The example also stops if the revision goes back, since it does not restate changes. The comment is corrected.

**Cost.** A session whose class is put back within its ttl used to recover, and has now ended.

**Test.** `TestASessionEndsWhenReservingAgainIsRefusedForGood`, `TestDoneClosesByTheRestoredExpiryThatASessionShows`, `TestThePythonCallerStopsWhenReservingAgainIsRefusedForGood` and `TestThePythonCallerStopsWhenTheEdgeHasLostAChange` fail without it.
