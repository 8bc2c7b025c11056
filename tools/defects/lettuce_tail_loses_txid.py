"""As lettuce_replays_block_tail, but each payment also saves a profile of 40 KB: MULTI, TXID, DECRBY, SET, INCRBY and
EXEC. The callers' node is killed and started again, eight times. There is no proxy. Every payment must then have
happened once, and whole.

P22 and P31. docs/clients.md: "If Lettuce resends the tail of a block with `TXID`, the node refuses it, and `EXEC` gets
`UNKNOWN`."

Cause: core/redis/src/client/tail.rs counts on Lettuce resending a TXID whose reply was withheld. After a reset it often
does not: a capture shows tails that begin with the DECRBY, since `CommandHandler.exceptionCaught` fails the oldest unanswered command and resends
the rest. Such a tail is known only if its EXEC is in the node's first read. Otherwise each command runs by itself."""

import signal
import time

from game_programs import GameServer, lettuce
from rig import CONTROL, Cluster, eventually, judge, require

PROGRAM = """
import io.lettuce.core.RedisClient;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.*;
import java.util.*;
import java.util.concurrent.*;

public class Main {
  static volatile boolean isDone;

  static int pay(RedisClient client, int n) throws Exception {
    var redis = client.connect().sync();
    int count = 0;
    for (boolean isSettled = true; !(isDone && isSettled) && count < 1_000_000; Thread.sleep(isSettled ? 1 : 100)) {
      isSettled = false;
      try {
        redis.multi();
        var id = new CommandArgs<>(StringCodec.UTF8).add("{p" + n + "}" + count);
        redis.dispatch((ProtocolKeyword) "TXID"::getBytes, new StatusOutput<>(StringCodec.UTF8), id);
        redis.decrby("payer:{p" + n + "}", 1);
        redis.set("profile:{p" + n + "}", "x".repeat(40_000));
        redis.incrby("payee:{q" + n + "}", 1);
        isSettled = redis.exec().size() == 4;
      } catch (RuntimeException error) {
        redis.getStatefulConnection().close();
        redis = connect(client);
      }
      if (isSettled) count++;
    }
    return count;
  }

  static io.lettuce.core.api.sync.RedisCommands<String, String> connect(RedisClient client) throws Exception {
    for (int tries = 0; ; tries++, Thread.sleep(100)) {
      try {
        return client.connect().sync();
      } catch (RuntimeException error) {
        if (tries == 300) throw error;
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    var client = RedisClient.create("redis://" + arguments[0]);
    var threads = Executors.newCachedThreadPool();
    var callers = new ArrayList<Future<Integer>>();
    var input = new Scanner(System.in);
    try {
      input.nextLine();
      client.connect().close();
      for (int n = 0; n < 16; n++) {
        int number = n;
        callers.add(threads.submit(() -> pay(client, number)));
      }
      System.out.println("begun");
      input.nextLine();
      isDone = true;
      var counts = new StringJoiner(" ");
      for (var caller : callers) counts.add("" + caller.get(70, TimeUnit.SECONDS));
      System.out.println(counts);
    } finally {
      System.exit(0);
    }
  }
}
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        program = lettuce(cluster.root, PROGRAM)
        cluster.settle()
        with GameServer(program, cluster.address(0)) as server:
            server("begin")
            for _ in range(8):
                time.sleep(2)
                if not CONTROL:
                    cluster.stop(0, how=signal.SIGKILL)
                    cluster.start(0)
                    eventually(40, cluster.unhealthy, "after a restart")
            counts = [*map(int, server("end").split())]
        client = cluster.client()
        taken = [-int(client.insist("GET", f"payer:{{p{n}}}")) for n in range(16)]
        given = [int(client.insist("GET", f"payee:{{q{n}}}")) for n in range(16)]
        require(
            counts == taken == given,
            f"{sum(counts)} payments of one coin, each with its ID, have taken {sum(taken)} coins and given {sum(given)}",
        )


judge(check)
