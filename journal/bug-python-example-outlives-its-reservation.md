# The Python example counted no suspension, and regained its first terms

A model tester found both by reading examples/renew.py.

It went by `time.monotonic`, which stands still while the machine is suspended, so on waking it went on as if it held a reservation that had expired. It now reads a clock that counts a suspension, on Linux and macOS, and waits in slices of 0.1 s.

After `data_loss` it asked for the path and rate of its command line, under the latest revision, and so undid an operator's change. It now asks for the terms that it last saw.

`TestThePythonCallerCountsASuspension`, which moves that clock and suspends nothing, and `TestThePythonCallerRegainsTheTermsThatItLastSaw` failed before. Cost: it wakes ten times a second.
