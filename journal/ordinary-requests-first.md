# An edge's ordinary requests come first

## The problem

Model testers showed promise 5 broken with no fault, on links that are not thin. Each find had its own trigger: a crowd at another link, hints, a burst, a class's limit, a long allowance or two viewers on an own uplink.
All had one cause. Something was served before the slack that an edge needs for its next request, or that slack was capped by a fixed part of the link.

## The rule

A steward already had, for each edge, a curve of the rejects that each further kbps prevents. The **ordinary** slack is the part of those curves that leaves one request in a million to be rejected, and the floors.
Hints and crowds of retries get only what that leaves, and the bound for untrusted disks does not touch it.

A link's only sharer measures the same thing for itself, since it must also give it up within 16 s of a feed's end, which a steward's curve does not.
