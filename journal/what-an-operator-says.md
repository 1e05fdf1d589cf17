# Showing an edge that admits nothing

A fenced edge on a full link used to answer 200 on `/healthz` while it admitted nothing. One function now names the hindrance, and health,
status, the page and the metric all use it. An edge is hindered by its fence only if every path is barred. One that has a path left is fenced, but
healthy, since a load balancer would otherwise take away the service that is left. The cost is that a balancer which drops a hindered edge also keeps
releases from it, and a fenced cluster of one's renewals.

`attest EDGE` had one meaning, that the disk is intact. For an edge that waits for a dark backup that is the dangerous word, and usually a false one.
So the default gives the backup up, which cannot overbook, and `--disk-intact` says the other.

A session that sees a new incarnation states its terms again only if they differ, and not while its owner's own Modify may be what it sees.
Without the second condition the session would undo that Modify.
