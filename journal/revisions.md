# A revision that requests can name

Nothing ordered the Modifys of an id, and nothing told two holders of one id apart. So the Go client guessed from the terms what had happened, and a request
that came late did whatever it would have done on time. One word for each reservation now answers both questions.

## The word

`call.Revision` has 23 bits that tell a reservation from others with its id (the millisecond of its admit), and 40 that rise with each Modify. Only Reserve and Modify move it.
Extends, moves, renames, compaction and merges copy it with the entry.

| Call | With a revision |
| --- | --- |
| Modify | It applies only at that revision, and moves it even if the terms stay. At a later one it returns the reservation if that has terms which it asks for, and is otherwise `aborted`. |
| Extend, Release | Any revision of the reservation will do. Another holder's is left alone. |
| Reserve | It asks again for a reservation that the edge has lost, which keeps its identity. Where the edge knows of the end, it gives `not_found`. |

The low bits are the greater of one more and the clock, in ticks of 4 ms. With a plain count, an edge that lost revisions 4 and 5 with its disk would give them out again, and a late copy that
names 5 would land. More than 238 changes a second to one id run ahead of the clock, so a session takes the answer to its own Modify even if that is lower.

A Modify that changes nothing must move the revision too. Otherwise "2 Mbps" times out, "8 Mbps, as it is" is confirmed, and the first then lands. It costs a `KIND_CHANGED` event. A Modify that names no revision
and changes nothing still has none.

## What lost

- **The entry's stamp,** which exists already. Extends and moves change it, so a session's own renewals would abort its owner's Modifys.
- **A sequence number of the caller's.** It needs no read first, but two callers of one id share no counter, and a restarted one has forgotten its own.
- **Two fields,** one for the holder and one for the terms. They are easier to explain, but take 4 to 8 bytes more for each reservation, and one more field in four requests.
- **Renewing within each dead minute,** so that a session sees every release. It fails in any outage of a minute, and makes 40 times the events at a ttl of an hour.
- **A counter of 32 bits under the holder's 32.** A stream could wrap it in hours.

## What it costs

- A slot of the book grows from 64 bytes to 72, a record by 9 and a kept event by 8. By the edge's own count a reservation with an id as long as a UUID takes 10% more, so a GiB holds about 1.0 million where it held 1.1.
- `BenchmarkReserve` showed no cost above the noise of a shared machine: 2.5 µs for a plain pair before, and 2.1 after.
- `Client.Modify` and `headroom modify` read the revision first, which is a round trip. A session and a caller that passes one do not.
- Format 4 of the log has two more flags for an entry. One without them is at revision 1 until it is modified, so the logs of every release open unchanged.

## What it does not cover

A caller that names no revision is as exposed to its own late copies as before. A Modify with `links` that the disk lost is put back by the names that the session last saw, and so is a reservation that was lost whole.
If two links swap names between that renewal and the loss, it goes to the other fibre. Callers have no stable name for a link.
