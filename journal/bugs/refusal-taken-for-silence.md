# `fence end` takes an edge that refuses the token for a dead one

Found on real processes by a model tester of the operator's tools: `new-token-frees-running-edge`. An edge was cut off from its peers and serving callers. With a token that was made during
the cut, `fence end` showed it as "does not answer" and freed its quota: 1,600 Mbps were live on 1,000.

The command's direct probe counted every error as silence. Now any gRPC answer is life, and so is a certificate in the edge's name, whoever has signed it, since an edge that is cut off
knows of no new authority either. An open TCP port was rejected as the test: a load balancer in front of a dead edge has one, and its quota could then never be freed.

It costs one more handshake for each edge that seems dead. The test is `TestAnEdgeThatRefusesTheTokenOrHasAnUnknownAuthorityIsNotTakenForDead` in `cli`.
