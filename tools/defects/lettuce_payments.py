"""Sixteen callers pay with blocks through Lettuce, while their node is restarted."""

from __future__ import annotations

import signal
import time

from game_programs import GameServer, lettuce
from rig import CONTROL, Cluster, eventually, require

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
        if (SAVES_PROFILE) redis.set("profile:{p" + n + "}", "x".repeat(40_000));
        redis.incrby("payee:{q" + n + "}", 1);
        isSettled = redis.exec().size() == (SAVES_PROFILE ? 4 : 3);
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


def pay_across_restarts(how: signal.Signals, saves_profile: bool) -> None:
    source = PROGRAM.replace("SAVES_PROFILE", str(saves_profile).lower())
    with Cluster(memory_mib=512) as cluster:
        program = lettuce(cluster.root, source)
        cluster.settle()
        with GameServer(program, cluster.address(0)) as server:
            server("begin")
            for _ in range(8):
                time.sleep(2)
                if not CONTROL:
                    cluster.stop(0, how=how)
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
