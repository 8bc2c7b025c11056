"""A game server has one Lettuce connection to node 0, with default settings, so in RESP3. It listens to a channel on it,
and four callers add to counters on it. Another program has published one message through node 2, which is then killed.
Node 0 and the connection to it have no fault, so each INCR must be made once, as on 0.2.0. Instead node 0 drops the
connection while INCRs that it has begun are unanswered. They commit, Lettuce sends them again, and they are made twice.
In the control nobody has published through node 2.

docs/reference/commands.md: "A node that ends a connection ... first delivers the replies to all the commands that it has
run."

Cause: `close_subscriber` (core/connections/src/clients/subscribers.rs) called `close`, where a stop, a QUIT and a revoked
user end the connection and let it linger. In RESP3 a subscriber may send any command, and the death of any
node that has published closes every subscriber in the cluster."""

import time

from game_programs import GameServer, lettuce
from rig import CONTROL, Cluster, SetUpFailed, judge, require

# For each line it prints how many INCRs were answered, and how many of those had been made twice.
PROGRAM = """
import io.lettuce.core.RedisClient;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;

public class Main {
  public static void main(String[] arguments) {
    var redis = RedisClient.create("redis://" + arguments[0]).connectPubSub().sync();
    redis.subscribe("prices");
    AtomicInteger answered = new AtomicInteger(), doubled = new AtomicInteger();
    for (int caller = 0; caller < 4; caller++) {
      String key = "coins:" + caller;
      new Thread(() -> {
        for (long last = -1; ; ) {
          try {
            long now = redis.incr(key);
            answered.incrementAndGet();
            if (last >= 0 && now != last + 1) doubled.incrementAndGet();
            last = now;
          } catch (RuntimeException error) {
            last = -1;
          }
        }
      }).start();
    }
    for (var input = new Scanner(System.in); input.hasNext(); input.next()) System.out.println(answered + " " + doubled);
    System.exit(0);
  }
}
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        program = lettuce(cluster.root, PROGRAM)
        cluster.settle()
        with GameServer(program, cluster.address(0)) as server:

            def counts(after):
                time.sleep(after)
                return list(map(int, server("count").split()))

            if not any(counts(1)[0] for _ in range(30)):
                raise SetUpFailed("no INCR was answered")
            for _ in range(2):
                if not CONTROL:
                    cluster.client(2).insist("PUBLISH", "news", "hello")
                cluster.stop(2)
                cluster.start(2)
                answered, doubled = counts(9)
                require(not doubled, f"another node was killed, and {doubled} of {answered} INCRs were made twice")


judge(check)
