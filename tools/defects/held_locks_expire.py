"""A game server holds a Redisson RLock for each of its 12,000 players' sessions, with default settings, so Redisson
renews them every ten seconds. Nothing fails, and the cluster is otherwise idle. A minute later a second server must
get none of those locks, as on Redis. Instead it gets thousands, while the first still believes that it holds them.
In the control the locks share a hash tag. Redisson's read locks fail sooner: all of 300 are lost.

P141, docs/clients.md: Redisson's RLock works unmodified.

Cause: Redisson renews 100 locks in one script, which looks at an HEXISTS for each, and sends one such script at a time.
A script across shards runs again from the top, and reads all of its steps again, for each reply that it looks at
(core/redis/src/commands/scripts/in_session.rs). So each batch takes 100 round trips and 5,000 reads, and a pass
outlasts the lease of 30 s. A real network needs fewer locks. It depends on the machine's speed."""

import time

from game_programs import GameServer
from more_programs import java
from rig import CONTROL, Cluster, SetUpFailed, judge, require

LOCKS = 12_000
# For each line "PREFIX COUNT" it tries to take so many locks, keeps them, and prints how many it got.
PROGRAM = """
import java.util.Scanner;
import org.redisson.Redisson;
import org.redisson.config.Config;

public class Main {
  public static void main(String[] arguments) {
    var config = new Config();
    config.useSingleServer().setAddress("redis://" + arguments[0]);
    var redisson = Redisson.create(config);
    try {
      for (var input = new Scanner(System.in); input.hasNext(); ) {
        String prefix = input.next();
        int taken = 0;
        for (int left = input.nextInt(); left > 0; left--) taken += redisson.getLock(prefix + left).tryLock() ? 1 : 0;
        System.out.println(taken);
      }
    } finally {
      System.exit(0);
    }
  }
}
"""


def check():
    with Cluster() as cluster:
        program, order = java(cluster.root, "locks", PROGRAM), f"{'{session}' if CONTROL else 'session'}: {LOCKS}"
        cluster.settle()
        with GameServer(program, cluster.address(0)) as first, GameServer(program, cluster.address(1)) as second:
            if int(first(order)) != LOCKS:
                raise SetUpFailed("the first server did not get its locks")
            time.sleep(55)
            stolen = int(second(order))
        require(not stolen, f"with no fault, a second server took {stolen} of the {LOCKS} locks that the first holds")


if __name__ == "__main__":
    judge(check)
