"""An import misses a failover, and exits with 0 without later writes, if two replicas have one address in INFO.

A Redis has two replicas, which listen on the same port of different hosts (here 127.0.0.2 and 127.0.0.3). Both reach
the master from one source address, as they do through a NAT, a TLS tunnel or a service mesh's sidecar, so its INFO
lists `ip=127.0.0.1,port=P` twice. While `import --follow` runs, one is promoted with REPLICAOF NO ONE, and the game
trades there. The operator stops the writers and ends the import. It has seen two replicas and now sees one, but prints
"the cluster now has every key that Redis has" and exits with 0. Every trade since the failover is missing.

docs/operate/import.md: "the import waits until every replica that it has seen acknowledges something new from its
master", and "The import fails if such a replica has left". P181 and N33.

The cause: `Standing::replicas` (shell/cli/src/import/standing.rs) is a set of `ip:port`, and `await_replicas`
(source.rs) asks only that some replica still has each address. The one that stays answers for the one that has left.
Keeping the greatest count seen for each address would mend it.

The control gives the replicas different ports, and makes the same failover.
"""

import time

from promoted_replicas import REPLICA, import_across_promotion
from rig import CONTROL, judge

judge(lambda: import_across_promotion(REPLICA + CONTROL, lambda *_: time.sleep(2)))
