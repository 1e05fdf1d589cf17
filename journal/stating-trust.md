# Stating `trust_disk`, and names that exist by being typed

## The problem

With the key unset, a power loss on links 80% to 93% full lost 79% to 97% of the sessions. With `true` it lost none. But `true` lets an old image of a disk overbook a link, and
nothing on a machine shows which risk its owner runs. `init` asked on a terminal, and that failed twice over: a script was never asked, and a "yes" was not in the file, so the next `apply` took it back.

## `init`

It refuses a topology with an address off loopback until every node has a setting, its own or the file's. The question is gone, since the file is the only place where an answer lasts. A trial on loopback needs no key.

## `apply` of a file that leaves the key out

| Option | Why, or why not |
| --- | --- |
| Keep the running setting | The file would no longer describe the cluster. Someone who deletes the line to end the trust, as the manual allowed, would keep it, and that is the unsafe direction. |
| Refuse, even with `--yes` | `route --down X \| apply --yes -` runs during outages, and should not stop for this. |
| Ask, as for other hazards (chosen) | Without a terminal it refuses, and `--yes` prints the warning and goes on. `trust_disk: false` is never asked about. |

It also asks when a file that trusts disks one by one adds a node without the key.

## `West` beside `west`

Links, classes and nodes are declared, so a wrong spelling is an unknown name. Regions and ducts are not, and both mean "these fail together". A second spelling gave one real region a steward's majority, and would make `--down river` miss a circuit.

Reading both as one name would rename regions in running clusters, and move their stewards. A warning is lost in a script. So a new second spelling is refused, where two names are alike if they differ only in case, Unicode form,
Latin accents, punctuation or leading zeros. A cluster that has both can still apply its file. Edit distance was not used, since `az-a` and `az-b` are real neighbours. So `wset` still passes.
