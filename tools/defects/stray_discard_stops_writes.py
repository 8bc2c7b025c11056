"""With no fault at all, a Lettuce caller reads a wallet, finds too little, and its error handler calls `discard()`, although
it had not reached `multi()`. That gets "ERR DISCARD without MULTI", as in Redis. Later plain writes on the connection
must be served. If it had not written before, they all get ERR for 60 seconds, while PING and reads succeed.

P39: a malformed request gets ERR and has no effect. P47: an error in one command does not affect the others.

Cause: `refuse_tail` (core/redis/src/client/tail.rs) enters `Tail::Behind` at a DISCARD on any new connection of Lettuce,
even one whose reads have been answered and that has shown no other sign of a tail. The control leaves out the DISCARD."""

from game_programs import lettuce, result
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
import io.lettuce.core.*;

public class Main {
  public static void main(String[] arguments) throws Exception {
    var redis = RedisClient.create("redis://" + arguments[0]).connect().sync();
    try {
      if (redis.get("wallet") == null) throw new IllegalStateException("too poor");
      redis.multi();
      redis.decr("wallet");
      redis.exec();
    } catch (IllegalStateException poor) {
      try {
        if (arguments[1].equals("False")) redis.discard();
      } catch (RedisCommandExecutionException noBlock) {}
    }
    int refused = 0;
    String error = "";
    for (int n = 0; n < 100; n++, Thread.sleep(100)) {
      try {
        redis.set("session", "ann");
      } catch (RedisCommandExecutionException it) {
        refused++;
        error = it.getMessage();
      }
    }
    System.out.println("[" + refused + ", " + '"' + error + '"' + "]");
    System.exit(0);
  }
}
"""


def check():
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:
        cluster.settle()
        refused, error = result(lettuce(cluster.root, PROGRAM), cluster.address(0), CONTROL)
        require(not refused, f"{refused} of 100 SETs in the next ten seconds got {error}")


judge(check)
