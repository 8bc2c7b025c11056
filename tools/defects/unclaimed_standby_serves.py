"""A node of a standby is down while the standby is filled. The other two nodes of one of its shards are then lost, and
`recover` rebuilds that shard from it. The shard must answer no client, since nobody has promoted the standby.

Promise (P174; docs/operate/standby.md): "Until it is promoted, a standby serves no reads or writes."

Cause: only a row in each shard's own log said that it stands by, and the survivor's log ends before that row.
The control keeps the survivor running throughout."""

from recovered_standby_serves import check
from rig import CONTROL, judge

judge(lambda: check(losses=2, survivor_misses_claim=not CONTROL))
