"""One of two replicas is promoted before the import begins, and the other stays with the old master. The import reads
that master, and exits with 0 without the promoted one's writes.

Promise (P181): "If `import --follow` exits with 0, the cluster has every write that Redis took before the signal".

Cause: the master and its replica say the same as if the first replica had been retired, and neither names it.
The control promotes nothing."""

from import_failovers import MASTER, SECOND, check
from old_redis import wait_for
from rig import CONTROL, judge


def one_of_two(scene):
    scene.attach(scene.replica(SECOND, MASTER))
    scene.promote(scene.first)
    wait_for(30, lambda: CONTROL or scene.master.fact("connected_slaves") == "1", "the master to notice")
    scene.follow()


judge(lambda: check(one_of_two))
