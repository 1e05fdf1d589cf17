# Names and addresses

## The problem

Every test had used IP addresses on loopback. Three scripts that ran real nodes in a network namespace, with a mock name server, each failed:

| Trigger | What happened | Cause |
| --- | --- | --- |
| `apply` changes addresses to host names, on the same ports. | No edge served at its new address. | A name means every interface, and the kernel refuses such a socket while one for a single address has the port. The node's own old socket was the obstacle. |
| The first of two name servers is dead. | No command reached a healthy cluster, and a Go session never reconnected. | Each lookup takes 5 s. A command gave a node 2 s and the client gave a connection 5 s, lookup included, and cancelling the dial threw the lookup away. |
| A host name ends in a dot. | Python refused the certificate. | The dot was copied into it. |

Reading the code for the same kinds found more. A change from one name to another warned for ever that the port was taken. An IPv6 address with a zone
went into the certificate as a DNS name, and the client could not parse it. An API host under `node.headroom.invalid` gave one node another's name.

## Slow name servers

| Option | Why not |
| --- | --- |
| Longer time limits | Two dead servers take 10 s, and search domains multiply that. Every probe of a dead node would take as long, and each reconnection would still cost 5 s. It does nothing when all servers are dead. |
| gRPC's own `dns:` resolver | It keeps the last answer, but looks a name up again at most every 30 s, and that is set for the whole process. Sessions would lapse when an edge moves. It does not serve the peers or the commands' own dials. |
| **A lookup that outlives its dial, and whose answer is kept** | Chosen. |

Only the last was built. Every dial begins a lookup, unless one is under way. If that takes over 100 ms or fails, the dial uses the name's last answer.
So a name that moves is followed at once while the servers are well, and one lookup later while they are slow. An old answer cannot mislead, since TLS says who is there.
Commands start counting a node's 2 s after the lookup, so that a slow name never reads as a dead node.

Dialling addresses in place of a name gives up the standard library's fallback between them, so the package races them 250 ms apart. The library gives each address of
one family at least 2 s, which was all the time that a probe had. If one address refuses and another is silent, the error is the silence, because callers take a refusal for a dead process.

With one dead server, a Python call and then `reserve`, `status` and `link-down` now all succeed, in 32 s together. A command is a new process, so each pays for at least one lookup.

## Widening a port

`SO_REUSEPORT` would let both sockets stand, but would also let a second copy of the node take half of the connections in silence. So the narrow sockets close first, and are opened
again if the wide one cannot be had. Connections that were accepted stay.

## What stays

Python sends a name's final dot in the TLS greeting, and Go's TLS refuses that before Headroom sees it. Such a caller must leave the dot out of its URL. The topology may keep it.
