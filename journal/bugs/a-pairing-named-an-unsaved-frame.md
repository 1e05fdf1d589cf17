# A pairing that was given up named an unsaved frame

Chaos seed 270113663 failed as a needless break, and a model tester traced it. A trusted leader's disk stalled on the frame that begins a pairing. It asked home to go on alone, lost power, and broke. We did not try it on real processes.

**Cause.** Since [that frame tells twins apart](../a-name-is-not-a-machine.md#safety-one-frame-tells-the-two-apart), a pairing names a position that is not yet synced. The request to pair waited for it, but the request to part carried it too, and did not. Home then bore witness to a frame that the disk never had. 0.9.0 named only a synced position.

**Fix.** A request to part leaves out a position that is not synced.

**Test.** `TestAPairingThatIsGivenUpNamesNoUnsavedFrame`.
