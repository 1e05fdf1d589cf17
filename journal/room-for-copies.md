# Room for copies on a shared disk

## The problem

An edge's log shares its disk with the copies that the node keeps. Each log guessed its need at four times its length, and the guesses were divided into claims, kept parts and allowances, which went to the edges. A guess changed with load and with time, and five known issues came of that.

## The rule

The plan gives one size. Each copy, with both of its logs, and the edge's own log have room for two of that size set aside, and anyone may use the rest. Nothing depends on how busy a log is.

| Question | Choice |
| --- | --- |
| Fill files with zeros, or only count? | Count. Real files would also hold the room against other programs, but a local cluster of 400 edges would write terabytes. |
| A disk that is too small for that | Equal parts. Setting it all aside would leave the edge nothing, although real logs are mostly far below the size. |
| A copy that the plan has dropped | It has no room and keeps no spares, but gets what a waiting frame needs. With no room at all it could not save a seal, and a break would wait for it. |

Twice the size was not enough at first: in 2 of 30 seeds a copy stopped two thirds of the way through its second log. Pieces have headers, a trim frees only whole segments, and the idle log of a pair kept its spares.
So room is counted in bytes on the disk, and a log gives up the spares that its twin needs.

## What it costs

On a small disk beside two quiet copies, the edge's own log gets a third, where it got about two fifths. And no backup tells an edge to compact sooner: a copy that outgrows a small disk stops until there is space.
