"""A Lettuce job connects, sends a read and an INCR without waiting, and closes its connection, fifty times. There is no
fault. Nearly all the INCRs must be made, as by the previous release. The control changes the library's name.

Cause: the reply to the read bounces while core/redis/src/session/first_write.rs holds the write, which is dropped.
No write was acknowledged, and commands.md allows it, so this is only a change from the previous release."""

import time

from game_programs import lettuce, result
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
import io.lettuce.core.*;

public class Main {
  public static void main(String[] arguments) throws Exception {
    var uri = RedisURI.create("redis://" + arguments[0]);
    if (arguments[1].equals("True")) uri.setLibraryName("other");
    var client = RedisClient.create(uri);
    for (int n = 0; n < 50; n++) {
      try (var connection = client.connect()) {
        connection.setAutoFlushCommands(false);
        connection.async().touch("session");
        connection.async().incr("visits");
        connection.flushCommands();
      }
    }
    System.out.println(0);
    System.exit(0);
  }
}
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        result(lettuce(cluster.root, PROGRAM), cluster.address(0), CONTROL)
        time.sleep(2)
        made = int(cluster.client().insist("GET", "visits") or 0)
        require(made >= 45, f"{made} of 50 INCRs were made")


judge(check)
