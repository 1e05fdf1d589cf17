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

## A second stranger

The first tester had not found pages from symptoms, had used trusted disks, and had tried only one client. So a second model tester began from a clone and its README, and read each incident's page only after it had caused the fault.

Its network was an inventory of five edges in three regions, with two classes and a duct, under `headroom up` with the default settings. It wrote a caller with each of the three clients, in projects outside the clone, and left them running through the faults with ttls of 30 s and 90 s.

| Task | From the manual alone? |
| --- | --- |
| Install, and run a cluster of its own | Yes. |
| A caller in Go | Yes, at the second try. |
| A caller in TypeScript | Only with knowledge of Node.js, since the page did not say how to run one. |
| A caller in Python | Only after it had worked out why the copied folder was missing. It did not try `pip` with an index. |
| A fibre cut | Yes, but its first way to stage one led to the wrong page. |
| A dead disk | Yes, but all three sessions of the edge ended while it read the page. |
| A blackout | Yes. Every session survived. |

It saw no wrong answer. Like the first tester, it read the callers' output and `status`, and judged no record of the calls.

| What it met | What was done |
| --- | --- |
| In a clone, `examples/headroom` is a symbolic link, so `cp -r` made a dangling one. The page did say "from a release". | Clients names the folder for a clone too. |
| Go's one command to install comes first on its page. Run before there is a program, it succeeds and leaves the module unrequired. | The page says to write the program first, and why. |
| The TypeScript program failed under `node` as `.ts` and as `.js`, and under `tsx`, in a new npm project. | Clients says which names work. A test checks that the program is also JavaScript. |
| Each of the three programs begins by printing `stop`, which looked like a failure. They need a path `iptv`, which the network of Start lacks. | Clients gives the output, and names the path. |
| The page said that Python's `get` takes and returns the API's JSON. It takes an id, as do `extend`, `modify` and `release`, and both clients' `get` returns the bare reservation. | A table has each method's form. |
| It staged a fibre cut with `fault cut`, which refuses a circuit's name and takes an edge's. `status` then led to the page for a dead edge. | "Rehearse" has the steps for all three faults, and a test runs its commands. Two pages say that `status` cannot see a cut fibre. |
| A dead disk's steps 2 and 3 do not apply under `headroom up`. | "Rehearse" says to go on from step 4. |
| The edge whose disk died was back within a second, on a link that was 60% full. None of its three sessions of 200 Mbps renewed, and all ended 23 s later. The pages said that "some" renew, and that a session is lost only while the edge is away. | They say "or none", what the callers see, and how long there is to act. |
| `status` says silent, fenced and stranded, and the table of symptoms had none of those words. | It has them. |
| `list --stranded` shows the dead links, and not the detour. | The page says so. |
| `status EDGE` showed a class with more quota than its link, and `status` showed 1.4 Gbps frozen for 600 Mbps of sessions. | Monitoring explains the row, and that the total is over all links. |
| `status` suggested `--every-fence` after one blackout, and the page did not. | Both pages about fences say when that matters. |

It repeated the dead disk with six sessions of 100 Mbps on a link of 1 Gbps. The fence held 810 Mbps, since it covers the edge's slack too, so one session renewed. `fence end` after 12 s saved all six.
With the default ttl of 90 s, the three clients gave up 55 to 64 s after their edge was killed just before a renewal.

These were left as they are:

- `status` never named the pages for a dead disk or a blackout. The pages that it did name link to them, and the command that it suggested worked each time.
- While every node is off, `status` says that `headroom up` starts the cluster, although `up` is still running and `fault restart` is what is needed.
- Python's and TypeScript's plain calls take their arguments in different forms.
