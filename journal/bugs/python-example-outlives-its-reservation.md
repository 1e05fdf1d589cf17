# The Python example counted no suspension, and regained its first terms

A model tester found both by reading examples/renew.py.

It went by `time.monotonic`, which stands still while the machine is suspended, so on waking it went on as if it held a reservation that had expired. It now reads a clock that counts a suspension, on Linux and macOS, and waits in slices of 0.1 s.

After `data_loss` it asked for the path and rate of its command line, under the latest revision, and so undid an operator's change. It now asks for the terms that it last saw.

`TestThePythonCallerCountsASuspensionAndASlew`, which moves that clock and suspends nothing, and `TestThePythonCallerRegainsTheTermsThatItLastSaw` failed before. Cost: it wakes ten times a second.

**It also stopped late.** Another model tester paused the edge (`renew-stops-late.py`), and the example reported its loss 2 s after the expiry, once its last Release had timed out. It now releases nothing after a loss.
`TestThePythonCallerMakesNoCallOnceItsReservationIsLost` failed before. The script resumes the edge when the example speaks, which is now before the expiry, so it proves nothing as it stands. It holds if the edge stays paused for 2 s more.
