"""A game server has a Lettuce connection that listens to a channel. On it, it moves a coin in a block with a TXID, and does some work of
its own between the commands. After any error it sends the whole block again, with that ID. Its process stands still for under a second,
while 30 MB of messages are published, so the node closes it. Each payment must be made once. In the control it does not stand still.

P4, and repeats.rs: "Whether its client could send everything again, and make no write twice."

Cause: `deliver` (core/connections/src/clients/subscribers.rs) closed at once a subscriber that has written only with IDs, even inside a block.
Its next command meets a reset, at which Lettuce drops its oldest unanswered command, the TXID, and resends the write behind it, which then
runs alone (journal/bugs/connections/lettuce-pauses-after-reset.md). A connection that lingers is not reset."""

import signal
import time

from game_programs import GameServer, lettuce
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
import io.lettuce.core.*;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.*;
import io.lettuce.core.pubsub.*;
import java.util.Scanner;

public class Main {
  public static void main(String[] arguments) throws Exception {
    var client = RedisClient.create("redis://" + arguments[0] + "?timeout=5s");
    var input = new Scanner(System.in);
    for (int payment = 0; input.hasNext(); payment++) {
      input.next();
      for (int tries = 0; tries < 5; tries++) {
        try (var connection = client.connectPubSub()) {
          var redis = connection.sync();
          redis.subscribe("world");
          redis.multi();
          var id = new CommandArgs<>(StringCodec.UTF8).add("payment-" + payment);
          redis.dispatch((ProtocolKeyword) "TXID"::getBytes, new StatusOutput<>(StringCodec.UTF8), id);
          if (tries == 0) System.out.println("begun");
          Thread.sleep(300);
          redis.decrby("payer", 1);
          Thread.sleep(1500);
          redis.incrby("payee", 1);
          redis.exec();
          break;
        } catch (RuntimeException error) {}
      }
      input.next();
      System.out.println("paid");
    }
    System.exit(0);
  }
}
"""


def check():
    with Cluster(1, 2, 2048) as cluster:
        program, publisher = lettuce(cluster.root, PROGRAM), cluster.client()
        with GameServer(program, cluster.address(0)) as server:
            for payments in range(1, 6):
                server("pay")
                if not CONTROL:
                    server.process.send_signal(signal.SIGSTOP)
                for _ in range(300):
                    publisher("PUBLISH", "world", b"x" * 100_000)
                    time.sleep(0.01 * CONTROL)
                time.sleep(0.4)
                server.process.send_signal(signal.SIGCONT)
                server("finish")
                taken, given = (abs(int(it or 0)) for it in publisher.insist("MGET", "payer", "payee"))
                require(taken == given == payments, f"{payments} payments of a coin have taken {taken} and given {given}")


judge(check)
