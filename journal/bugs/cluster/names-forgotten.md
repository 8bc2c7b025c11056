# A blip during an outage of the name service stopped every shard

**Fixed.** A node is dialled at the address that its name last had, while the name is looked up again.

**The bug.** A link that is silent for 1.75 s is closed, and every dial waited for a fresh lookup. With the name service down, three seconds without packets left 6 of 6 shards `UNAVAILABLE` for as long as the outage lasted.
`tools/defects/names_forgotten.py` shows it, and now holds in 4 s.

| option | why not |
|---|---|
| use the last address only after a lookup fails | A name service that is down usually times out, after 5 s or more, and the link is given up first. |
| cache each answer for a fixed time | An outage can outlast any time, and a pod that moves is found late. |
| **dial the last address at once, and look the name up beside it** | |

If the answer differs, dials that are still unanswered are closed, so a node that has moved costs 20 ms of back-off and not a timeout. The old address may belong to another node by then, which refuses the greeting.
An address from `--join` is always looked up first, since whoever answers there is believed. A node also looks up the name of a peer that dials it, because it may never have dialled that peer itself.

A node that restarts during the outage knows no addresses, and can only answer the links that others open to it.
