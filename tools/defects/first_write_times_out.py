"""A Lettuce program has a command timeout of half a second. Its callers share a connection, on which they read a key a
hundred times a second, and one of them then adds a coin. There is no fault and no block. No command may time out.

A program that worked on the previous release must keep working, and docs/clients.md says of a shared connection "That
works as it is". Instead the write, and every read behind it, waits a second. The write times out, and is then made.
That recurs on each new connection, and so after each reconnection. No document tells of the wait.

Cause: core/redis/src/session/first_write.rs holds a Lettuce connection's first write until 50 ms of silence, or for
MAX_HOLD, even when the connection has been served reads for seconds. The control changes the library's name."""

from game_programs import lettuce, result
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
import io.lettuce.core.*;
import java.time.Duration;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

public class Main {
  public static void main(String[] arguments) throws Exception {
    var uri = RedisURI.create("redis://" + arguments[0]);
    if (arguments[1].equals("True")) uri.setLibraryName("other");
    var client = RedisClient.create(uri);
    client.setOptions(ClientOptions.builder().timeoutOptions(TimeoutOptions.enabled(Duration.ofMillis(500))).build());
    var timer = Executors.newScheduledThreadPool(1);
    var reads = new AtomicInteger();
    int writes = 0;
    for (int round = 0; round < 5; round++) {
      var connection = client.connect();
      Runnable read = () -> connection.async().get("motd").exceptionally(error -> "" + reads.incrementAndGet());
      var readers = timer.scheduleAtFixedRate(read, 0, 10, TimeUnit.MILLISECONDS);
      Thread.sleep(2000);
      try {
        connection.sync().incr("coins");
      } catch (RedisCommandTimeoutException error) {
        writes++;
      }
      Thread.sleep(1000);
      readers.cancel(false);
    }
    System.out.println("[" + writes + "," + reads + "]");
    System.exit(0);
  }
}
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        writes, reads = result(lettuce(cluster.root, PROGRAM), cluster.address(0), CONTROL)
        coins = int(cluster.client().insist("GET", "coins"))
        require(writes < 3, f"on 5 connections, {writes} of 5 writes and {reads} reads timed out; {coins} writes were made")


judge(check)
