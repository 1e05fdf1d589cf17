# Groups without pointers

## The problem

A group was an object with a list of cohorts, one for each route, each with a sorted list of rates. Three costs followed, all within the stated limits.

- What a group takes of a link was found by going through its cohorts. Ten channels over 9,000 homes made each move cost 9,000 steps, and a recount their square.
- 700,000 groups were 2.8 million objects for the collector.
- Each new rate was inserted into a sorted list, so 160,000 members at their own rates took far more than four times as long as 40,000.

## What is kept

| Part | Why |
| --- | --- |
| A group is a 128-bit hash, in a Go map with no pointers. | The book already takes ids that way. Go's maps grow one small table at a time, so no own table was needed. |
| A group with one route and one rate is 16 bytes and nothing else. | That is every group of one member. Without this case each would need a flow on every link, about four times the memory. |
| Any other group has a flow on each link: a treap of its classes and rates, in one array. | The highest rate without one member takes a few steps, for any number of routes or rates. |
| Each link keeps its use by class, and by set of classes where a stream serves several. | The use of a new limit then follows from a few numbers. Otherwise adding a class means a pass over all groups, during which admits would need the answer. |

Weighed on paper and not built: one library B-tree over (group, link, class, rate) needs no own structure, but a request on four links makes about twenty
searches of it. A recount in slices for new limits needs every change to know whether the scan has passed it, for groups as well as entries.

`TestTheSumsAgreeWithAPlainList` holds the table against sums over a plain list. [Slices](slices.md) has the measurements.
