# Tenants and limits in the edge

Any `reserve` token could list and release every reservation, and reserve in any class. A wholesale ISP's token, tried as an operator would, released an emergency call and then filled the link in that class.

Times below are from a machine with a load of 35 to 45 on 32 cores, so only their ratios mean much.

## Where the tenant is kept

| Option | For | Against |
| --- | --- | --- |
| A prefix that the API adds to ids | The core would not change. | A default caller can type the same prefix, and a 128-byte id no longer fits. |
| In the route, beside the class | No bytes for each entry. | Routes, spans and moves multiply by the tenants, and a replay needs the tenant for the key before it has looked the route up. |
| A number from the plan | One byte. | A log can outlast the plan that gave the number, and so can a volume of events. |
| **The name, at the end of the entry's text** | Records, copies and volumes carry it with no help. | Each record of a listed tenant grows by its name and one byte. |

Only the last was built. Its length took the slot's one byte of padding, so a slot still has 72 bytes, and the default tenant's records are byte for byte what they were.

A tenant is its name, so a rename is a removal and an addition. A topology cannot drop a tenant that still has tokens: they would be good again for whoever next had the name.

The default tenant's keys are xxh3, as logs have them. That hash makes no claim against chosen inputs, and a tenant that could make another's key could release that reservation. So a listed tenant's ids and groups are keyed by SHA-256: 171 ns against 22.
The default tenant was trusted not to try, [until it proved easy](bugs/chosen-ids-share-a-key.md).

What a tenant can still learn of others is how busy the edge is. Sequences leap over their events, a page token is a slot's number, and a link is full. Sequences of its own for each tenant would stop the edge's id and the sequence from naming an event.

## Limits

`usage.Holdings` sums each holder's use of each link, with a group counted once for each holder. Two televisions in one home on one channel take one stream of its line, and a home that joins a neighbour's stream is still charged for it.
Walking an owner's reservations would need no memory, but a limit of 200 Mbps allows 200,000 of them.

The check is in `barred`, which every Reserve, Modify, option, repeated wait and move passes through, so there is no second place to forget. It refuses only a rise.

| Change of plan | What is live |
| --- | --- |
| A limit is lowered | It stays, and is still extended. Ending calls because of a typo is worse than a holder who is over for a while. |
| A class is taken away, or the tenant is removed | It stays until its stated expiry, and can be lowered, released and moved. It is not extended, or the ISP could keep the emergency class for ever. |

Owners are counted only once a plan limits them. The entries that are there already are then counted in slices as a part of adopting that plan, so no decision rests on half a sum.

## One rule for what tenants share

Equal parts would give the main tenant a hundredth of an edge that has a hundred tenants. A limit for each in the topology would be one more thing to get wrong.
So a tenant may take more only while it holds less than twice what is free. That covers memory, the log and its copies, waits, readers and the releases that are remembered after a break.

`TestAFloodLeavesRoomForOtherTenants` has one tenant send until it is refused, and then another. These are the requests that each got in, on an edge of 48 MiB:

| Flood | Without the rule | With it |
| --- | --- | --- |
| Reservations | 27,655 and 0 | 18,639 and 6,198 |
| Long groups and owners | 3,897 and 0 | 2,605 and 870 |
| Releases of unknown ids | 59,676 and 0 | 43,401 and 11,836 |
| Reserve and release in turn | 119,336 and 0 | 79,558 and 26,224 |

With a `copy_size` of 4 MiB, the first flood took 16,121 reservations and the whole log without the rule. With it the two got 10,787 and 3,423.

The price is that one tenant gets two thirds of an edge once any tenant is listed. A flood can stop the growth of a tenant that holds more than 40%, but never its renewals or releases.

A tombstone has no room to say whose it is. A tenant is charged instead for those that it made in the last 60 to 70 s. Those that a start finds are nobody's, so for a minute a flood can take two thirds of the rest again.

## Cost

Wall time could not tell 3% from noise, so cachegrind counted the instructions of `BenchmarkReserve/plain/15000`, the simulated cluster included, for each Reserve and Release of the default tenant.

| Build | Instructions |
| --- | --- |
| Before | 18,047 |
| With tenants and atomic batches | 18,742 |
| The mode read once for each decision, and no call for an absent group | 18,289 |

So the default tenant costs 1.3% more, where the aim was nothing. Answering in place, to save a copy, added 65 instructions and was undone.

`BenchmarkTenants`, three runs, in µs for each pair:

| Caller | Time |
| --- | --- |
| The default tenant, with others listed | 4.0, 4.1, 4.8 |
| A listed tenant with a limit | 5.5, 5.6, 6.6 |
| The default tenant under `owner_limit` | 6.3, 7.0, 7.5 |
| A listed tenant in groups, under both limits | 13.5, 13.6, 14.4 |

## Subscribers

Every node has the whole fleet's prefixes, so that any can give a gateway its directory. They are packed, at 6 bytes for IPv4 and 18 for IPv6: 480 kB for 10,000 edges with two of each, and 2.9 MB with twelve of each.
`headroom check` takes 0.4 s and 64 MB for such a fleet with none, 0.6 s and 76 MB with four each, and 1.6 s and 139 MB with 24.

Host bits are refused, since 10.1.2.3/16 may be a wrong length as well as a wrong address. A mapped IPv4 prefix is read as IPv4, since it has one meaning.

## What checks it

In chaos the tenants share ids, groups and owners, and their terms change under load. 1,500 seeds with tenants and batches forced on found nothing wrong with either, and one fault in refounding. Six planted bugs were each caught within 49 seeds.

Chaos used to check only messages for fields that are too new. `TestNothingNewIsEncodedUntilTheUpgradeIsFinished` makes the encoders themselves panic, which covers the disks and boot marks too.
