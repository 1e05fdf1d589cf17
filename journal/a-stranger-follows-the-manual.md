# A stranger follows the manual

The manual of 0.9.0 was rewritten for people who have never seen Headroom. To find out whether that worked, a model tester was given only a release archive, and read no code until it had finished the tasks below.

## What it did

Its network was a ring of five edges and a head-end, as an inventory with three regions, two classes and one duct. Each node ran in a network namespace of its own, off loopback and so with TLS. It ran `headroom edge` by hand, so the package and the systemd unit were not tried.

| Task | From the manual alone? |
| --- | --- |
| Deploy with TLS | Yes. |
| A caller over plain HTTP, which reserves, renews, changes channel and releases | Yes. |
| The same with the Python client | No. The one way to install it failed, and the tester found a copy by looking through the archive. |
| A fibre cut that strands a reservation, and its repair | Yes. |
| A dead disk | Yes. |
| A blackout with trusted disks | Yes, but the way to stage it had to be inferred. |
| A blackout just after `trust_disk` was turned off | No. The page's command was refused, and the refusal named the flag that was needed. |
| Add a standby, and kill its leader | Yes. |
| Renew the certificates, with one node down | Yes. |

The callers ran through the faults, and the tester saw no wrong answer. It read their logs and `status`, and did not judge a record of the calls.
Its blackouts were `kill -9` with the boot marks deleted, so no unsynced write was lost. It read the incident pages before it caused the faults, and so did not really test finding a page from a symptom.

## What stopped or misled it

| What it met | What was done |
| --- | --- |
| `pip install` of the client needs `flit_core`, and the machine could not reach an index. | Clients says so, and that a release's `examples/headroom` is the whole client. |
| The address that a client takes was never shown off loopback, and `host:port` is refused. | Clients shows the URL. |
| A dry run said that 8 Mbps would be stranded, and the cut stranded 400 Mbps. Only Modelling explained that. | The output and the incident page say that a reservation is stranded whole. |
| "Rehearse" covered only `headroom up`. How to stage a power loss on a deployed node was implied under "Containers". | The section says how, and what that does not test. |
| The blackout's `fence end` was refused, because the disks had been trusted until a moment before. | The page has that case. |
| `mv -T` fails if the folder is an old one or a mount point, and after a dead disk it is likely to be either. | Deploy says what to do for each. |
| While a new cluster was half started, `status` offered `attest` and `refound`. Deploy covered only a cluster of three. | Deploy says that five edges need four, and to ignore those repairs. |
| "Start from the running topology" would have dropped the inventory. `apply` does warn of that. | The page and `topology --help` say to keep and edit the inventory. |
| The dead disk's page said that new requests need a date, which all clients add. Only `Reserve` needs one, and the Python and TypeScript clients do not add it. | Corrected. |
| That page said that sessions reserve again by themselves. One that has given up during the outage does not. | Corrected. |
| `status` found no problem five seconds after an edge had died, and exits with 0 when it names critical ones. | Incidents and Monitoring say so. |
| `check` listed "thin" links under "PROMISE HOLDS UP TO", and explained neither. | It explains both, and names the page. |
| `cert issue` printed only the folder's name, which was also the edge's. | It also says what the folder is for, on standard error. |
| The advice for a silent edge did not mention replacing it. That for a stranded reservation named no page. "Its log" did not say whose. A cluster that was off was taken to have moved. A column was headed "FREED ANYWAY". | Each was reworded. |
| `outage end` of a circuit changes nothing if its duct was declared. | Both pages say to give the name that was declared. |
| `history` skipped versions, which the logs put down to "(the schedule)" although nothing was planned. | Outages says why. |
| No example of an inventory had addresses. Deploy began with a build, even for somebody with an archive. | A sentence each. |
| With no token, curl 7.88 reported an error of HTTP/2 instead of the refusal. | Commit 6e4fc52d had fixed that meanwhile. 30 calls of 30 then got the refusal. |

## What was left as it is

- `fence end` asks for the attestation first, and only then refuses for want of `--never-again`. For several edges or for one, the cluster's `status` suggests the command without that flag. The refusal and `status EDGE` both explain it, so this costs one repeat.
- For several fenced edges, `status` suggests `--every-fence`, which the blackout's page adds only after repeated power losses. The advice states the condition under which that is safe, and it must also serve a rebuilt steward.
- `status` describes the nodes of a new cluster as "rebooted or been moved", and lists an edge that goes on alone as "not ready".
- `fence end` names a pair by the half that leads, and `status` names it by the edge.
