# A role for exports

Any token that could read could report an export, and `retire` then waited for that name until an operator gave it up. Dashboards and support have such tokens.
From feature version 8 the roles `read` and `operate` may not report, and the new role `export` may. So may `reserve` for the default tenant, which is what an export uses by default and can already fill every link. The folder's `all-tenants` token keeps the right, since exports use it by default beside tenants.

The hard part was the exports of 0.8.0, which the recipe gave read tokens. The new role cannot be given before `finish-upgrade`, since older nodes do not know it.

| Option | Why, or why not |
| --- | --- |
| Turn every read token into an export token at the upgrade | Every existing dashboard would keep the power. |
| Let a name that an edge knows already go on reporting | A new edge would not know it, and would be awaited for ever. |
| End an export whose token may not report | Billing would stop at `finish-upgrade`, and nobody could prepare for that. |
| Go on delivering, and say so (chosen) | The edges keep the names that they know, so `retire` waits for an older export until it has its new token. A new export with a read token is not awaited. It logs an error at each start, and counts each retirement that it sees as a loss. |

A model tester took 0.8.0's recipe through a rolling upgrade and `finish-upgrade`. The export logged its error at once, and `retire` waited. With a new token of the same name, `retire` ended and the stream had every event. The changelog's step had left out that `token add` refuses to write over the old credential file.
