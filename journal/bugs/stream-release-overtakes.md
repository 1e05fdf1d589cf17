# A Release overtook the operations before it on its stream

Found by a model tester. A Modify that waited for quota, a Get, an Extend and a Release of one live id gave `not_found` three times, although a stream's batches are applied in order.

`Edge.Submit` decided a Release first and ended the id's waits afterwards, so that they take nothing. That is right for other senders, among whom there is no order.
Now the waits of the Release's own stream get their last decisions first. The Release still does not wait.

`TestAReleaseDoesNotOvertakeItsOwnStream` failed before. Cost: such a request may be admitted at a lesser option just before it is released.
