# Commands succeed with nothing committed, land late, or land twice

Found by model testers on real processes: `link-down-is-not-committed`, `apply-through-old-leader-does-nothing`, `fence-end-claims-success` and `late-fence-end-frees-running-edge`
in the `fences` cases, `late-link-up-undoes-link-down` and `link-down-hits-other-fibre` in the `plans` cases, and `kb13a-change-made-twice` in the `known` cases.

| How it showed | Cause |
| --- | --- |
| `link-down` exits with 0, and 20 of 20 reservations go on the cut link. | The leader waited for its books to show the state, and a deposed leader's books showed an older `link-down`. |
| `apply` says that the cluster has this topology, and 2,000 Mbps are admitted on 1,000. | `GetPlan` believed any node that took itself for the leader. |
| An abandoned `link-up` undoes a confirmed `link-down`. | The order was dated when it arrived. |
| `link-down a` takes down b. | The edge that was asked turned the name into a number by its own, older plan. |
| A delayed `fence end` frees a running edge's quota: 1,600 of 1,000 Mbps. | When an edge was last heard was only in the leader's memory. |
| A revoked admin token is valid again. | After a lost answer, the command took an equal difference to mean that nothing had happened. |
| `fence end` says that fences have ended which stand. | An edge that has just rebooted lists none. |

## The fix

[One discipline for all orders](../orders-name-their-basis.md). Besides, a command whose proposal has an open outcome stops once the plan is past that version, and `fence end` believes
a list of fences only from the same start, with every steward heard.

Going through the other commands found four more of the kind:

- A leader told edges of a link's state before the commit, and they told the next leader. So a deposed leader could undo a later order even with a compare-and-swap. It now waits for the commit.
- An abandoned `apply` could land after a later one that found nothing to do, and an abandoned `token add` after a `token revoke` that found no such token.
- A delayed `attest` could vouch for a later start, and a repeated `put-back` was carried out twice. A `put-back` was also confirmed before the disk had saved it.
- `token add --out` removed the credential of a token that might still be added. It now keeps the file unless the cluster has refused for certain.

A first design compared a link's state and not its date. That lets the late `link-up` through whenever the link is down again.

## Tests

`serve/operator/order_test.go`, `cli/change_test.go`, and `deposed_test.go` and `put_back_saved_test.go` in the rig. The costs are with the design.
