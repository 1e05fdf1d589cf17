# `reserve` did not wait for its best option

**Found by** a model tester, on real processes of f3e7481d. Twelve idle edges of twelve gave 8 Mbps for `--option 50Mbps --option 8Mbps`, on a nearly empty link. The help says that the command waits for quota.

**Cause.** It sent no `wait`, and relied on the client, which repeats only a rejection. `modify` did the same.

**Fix.** With several options, both send a `wait` of 2 s unless `--wait` is given.

**Test.** `TestSeveralOptionsWaitForTheBestUnlessToldOtherwise`.
