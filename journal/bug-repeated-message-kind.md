# A repeated message kind replaced the first in silence

Found by reading. No two messages shared a kind, but several changes were adding kinds at once, and `wire.register` would have let the later one decode the earlier one's bytes.
It now panics as the program starts, also for the bundle's kind, which is not in its table. `TestARepeatedMessageKindIsRefused` fails without that.
