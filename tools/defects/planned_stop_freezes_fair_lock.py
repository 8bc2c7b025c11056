"""Six threads take turns on a Redisson fair lock, with default settings, all through node 0. Some other program has
published one message through node 2. Node 2 then gets a planned restart, by SIGTERM. The threads must get no error, and
must go on taking the lock, as they do on 0.2.0. Instead, about four seconds later, `lock()` often throws, and the lock, which
is free, is granted to nobody for 30 seconds. In the control nobody has published through node 2.

P65, docs/scaling.md: "Clients of other nodes get no errors because of" a SIGTERM.

Cause: a node that stops in good order does not tell the others that its last round was delivered. After four silent
checks each of them takes it for a publisher that died with messages, and closes all of its subscribers
(`check_senders` in core/node/src/pubsub/receiver.rs). No message had been lost until then. Now those of the healthy
publishers are, until the subscribers are back. A fair lock wakes only its next waiter, and only once."""

import signal
import time

from game_programs import GameServer
from more_programs import java
from rig import CONTROL, Cluster, SetUpFailed, judge, require

# For each line it prints how many turns and errors there have been.
PROGRAM = """
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;
import org.redisson.Redisson;
import org.redisson.config.Config;

public class Main {
  public static void main(String[] arguments) {
    var config = new Config();
    config.useSingleServer().setAddress("redis://" + arguments[0]);
    var lock = Redisson.create(config).getFairLock("auction");
    AtomicInteger turns = new AtomicInteger(), errors = new AtomicInteger();
    for (int thread = 0; thread < 6; thread++) {
      new Thread(() -> {
        while (true) {
          try {
            lock.lock();
            turns.incrementAndGet();
            lock.unlock();
          } catch (RuntimeException error) {
            errors.incrementAndGet();
          }
        }
      }).start();
    }
    for (var input = new Scanner(System.in); input.hasNext(); input.next()) System.out.println(turns + " " + errors);
    System.exit(0);
  }
}
"""


def check():
    with Cluster(memory_mib=512) as cluster:
        program = java(cluster.root, "locks", PROGRAM)
        cluster.settle()
        with GameServer(program, cluster.address(0)) as server:

            def counts(after):
                time.sleep(after)
                return list(map(int, server("count").split()))

            counts(0)
            if counts(3)[0] < 10:
                raise SetUpFailed("the threads do not take turns")
            for restart in range(1, 4):
                if not CONTROL:
                    cluster.client(2).insist("PUBLISH", "news", "hello")
                time.sleep(1)
                cluster.stop(2, how=signal.SIGTERM)
                cluster.start(2)
                (before, _), (turns, errors) = counts(10), counts(12)
                require(
                    turns > before and not errors,
                    f"after planned restart {restart} of another node, the threads got {errors} errors, and "
                    f"{turns - before} turns in 12 s",
                )


judge(check)
