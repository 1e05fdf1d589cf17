# Credentials for clients and operators

**Problem.** Off loopback the API must refuse strangers. On loopback it asks for nothing, yet a web page in the operator's browser must not be able to
use it. Changes to the cluster need a separate credential everywhere.

| Option | Why or why not |
| --- | --- |
| Client certificates, as peers use | No shared secret, but a browser needs a certificate installed to show the live page, and each caller needs renewals. Not built. |
| A token for each caller | Needs a replicated store of tokens and commands to manage it. Not built. |
| **Two bearer tokens over TLS; nodes keep only their hashes** | One header, which curl, grpcurl, Prometheus and the page all send. Tried with each against edges serving TLS. |

The cost: all callers are one principal, and the tokens last as long as the cluster.

**The admin token travels with a change.** Any edge takes an admin call and forwards it to the node that acts. Had that node trusted the peer's certificate,
every edge's key would have been an admin credential. It checks the token again instead. The node that acts thereby sees the token, as it would if the
command had gone to it directly.

**Browsers.** Three checks, because each leaves a hole. Requiring a JSON or protobuf content type stops forms and simple requests. `Origin` and
`Sec-Fetch-Site` stop the rest of what is cross-origin. Neither stops a page whose own name is re-pointed at 127.0.0.1, so where no token is asked for,
`Host` must be a loopback address or `localhost`. In Chromium, a page on another local origin tried a no-cors POST and a JSON POST, and reserved nothing.
The page keeps its token in a variable and never in a cookie or Basic credentials, which the browser would attach for anyone.

**Admin calls are not served as gRPC.** A plan can be megabytes, and grpc-go has one message limit for the whole server. Raising it would have let any client
make the edge buffer that much for each call. Over net/http the limit is by route, and the token is checked before the body is read.
