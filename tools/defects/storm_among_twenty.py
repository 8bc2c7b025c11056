"""tools/defects/ping_storm.py with 20 nodes instead of 16, on the same switch of 10 Mbit/s, of which they use about a third
when idle. After a cut of three seconds they keep the switch full, and no shard serves a minute later. So do 16 nodes on
7 Mbit/s. The change removes this bug from docs/known-bugs.md, but has only moved its threshold. The control has no cut.

The brief: "All other shards keep serving", and cutting nodes off "may cost time" (README.md).

The cause was not traced. The remedies bound each node's reports and some of its padding, but nothing fits the total of reports,
dials and resends to what the network carries, and each new connection is still told every report (core/transport/src/link.rs)."""

from pathlib import Path

import rig

source = Path(rig.__file__).with_name("ping_storm.py").read_text()
assert "= 16, 10, 3, 60" in source
exec(source.replace("= 16, 10, 3, 60", "= 20, 10, 3, 60"))
