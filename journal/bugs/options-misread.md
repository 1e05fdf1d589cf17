# Two mistakes about a request's options

**Found by** a model tester, in the `record` cases. Both tests are in `internal/core/edge/answers_test.go`, and neither fix costs anything.

**`stranded-cannot-restate-terms`.** A stranded reservation could be lowered where it lay, but not if the Modify named its path: that got `LINK_FULL`, even for the present terms.
A named path was always resolved to its current links, and so weighed as a move. A stranded reservation's own path now counts as left out. So a Modify is no longer a way to ask for a move, which the edge makes by itself as soon as there is room.
The simulator's checker had the old meaning too, and failed seed 307. It now lets such an answer keep its route, by the same rule as for a Modify that names none. My first version did so for any reservation, and the checker's own tests objected: one that is not stranded must get the path's present names.
The test is `TestAStrandedReservationCanRestateItsPath`.

**`refused-counts-wrong-option`.** Ten rejections of 8 Mbps showed as 20,000 Mbps refused on a link of 100. The rejection named the link of one option, and the count took the rate of the first.
It now takes the rate of the option that the rejection is about. The test is `TestALinkCountsTheRateThatItRefused`.
