# A repeated message kind replaced the first in silence

Found by reading. No two messages shared a kind, but several changes were adding kinds at once, and `wire.register` would have let the later one decode the earlier one's bytes.
It now panics as the program starts, also for the bundle's kind, which is not in its table. `TestARepeatedMessageKindIsRefused` fails without that.

The first form of that test passed without the fix too. Its stand-in had `kind` from an embedded message, which panics on a nil pointer, and the test took any panic for the refusal. It now wants the refusal's words, and has been seen to fail.
