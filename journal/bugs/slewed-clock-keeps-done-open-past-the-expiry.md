# Slewed clock keeps done open past the expiry

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **It takes** a caller whose clock is being slewed back at chrony's default rate (8.3%), and a cut from its edge. Only that process sees the slew (slewed.py). No real chrony ran.
- **Seen** in 3 of 3. With a ttl of 30 s `Done` closed 2.7 s late, and meanwhile two holders of 600 Mbps shared a link of 1,000. It grows with the ttl, up to the size of the correction.
- **Control:** no slew.
- **Cause.** `renewer.now` and the expiry's timer go by CLOCK_MONOTONIC, which Linux slews with the wall clock. `driftPart` allows 0.1%. The edge uses CLOCK_MONOTONIC_RAW, and the client does not.

**Test.** The case `slewed-clock-keeps-done-open-past-the-expiry` is expected to fail.
