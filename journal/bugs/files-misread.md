# Files and names were misread in silence

**Found by** a model tester: `down-name-clash`, `repeated-merge-key` and `graphml-misreads` in the `guards` cases. Each ended with 5,000 Mbps admitted on a real link of 1,000.

The mistake was the same each time: where input had two readings, the reader took one and said nothing.

| Input | It was read as | Now |
| --- | --- | --- |
| `route --down NAME`, where a duct and a node share the name | Both down | Refused. `duct:`, `node:` or `circuit:` says which. |
| `ducts: river, bridge` without brackets | One duct | Refused |
| A second `<<` in one mapping, or a key repeated in a mapping that is merged | The first | Reported as a repeated key |
| Two GraphML keys of one name, as networkx writes for mixed integers and floats | Only the first key | Every key is read. |
| A directed map or edge | Two-way circuits | Refused |
| `LinkSpeed` with no units, or a speed under 1 kbps | No speed, so `--capacity` | Refused |

Refusing the shared name in the inventory itself would have broken inventories that never use it with `--down`. Pairing a directed map's arcs into circuits was not built: a circuit has one speed and metric, and the arcs need not agree.

**Tests.** The files `readings_test.go` in `internal/config/routing` and `internal/config/topology`.
