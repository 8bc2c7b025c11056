"""Eight game servers use Redisson in cluster mode, with its default map refresh, and each holds 30 locks. One node at a
time is cut off for two seconds, with seven seconds between. Once the cluster is whole, every server must be able to use every
key, and must still have its locks. Instead some get "RedisClient is shutdown" for all keys of one healthy node, for good.
Their renewals then fail, so a rival takes locks that they hold. The control uses the ordinary port.

docs/clients.md: a stock cluster client "fails over by itself", "a stale map costs only a hop", and Redisson's RLock
works unmodified. P6, P141.

Cause: a node that returns is often given none of the shards that it led, so two maps that are 5 s apart can name the
same master with wholly different slots. Redis does not do that. Redisson's `checkSlotsMigration` counts a master's slots,
shuts its client down if the old ones go first, and then gives the new ones to that dead client."""

import subprocess
import time

from game_programs import GameServer
from more_programs import java
from overtaken_redirect import RoutingCluster
from rig import CONTROL, SetUpFailed, judge, require, unshare

PROGRAM = """
import java.util.*;
import org.redisson.Redisson;
import org.redisson.api.RedissonClient;
import org.redisson.config.Config;

public class Main {
  static RedissonClient connect(String[] arguments) {
    var config = new Config().setNettyThreads(2).setThreads(2);
    if (arguments[0].equals("cluster")) config.useClusterServers().addNodeAddress("redis://" + arguments[1]);
    else config.useSingleServer().setAddress("redis://" + arguments[1]);
    return Redisson.create(config);
  }

  public static void main(String[] arguments) throws Exception {
    var servers = new ArrayList<RedissonClient>();
    for (var input = new Scanner(System.in); input.hasNext(); ) {
      String order = input.next();
      int count = 0;
      var answers = new ArrayList<java.util.concurrent.CompletionStage<Boolean>>();
      var rival = order.equals("steal") ? connect(arguments) : null;
      for (int server = 0; server < 8; server++) {
        if (order.equals("lock")) {
          Thread.sleep(400);
          servers.add(connect(arguments));
        }
        for (int n = 0; n < 30; n++) {
          var lock = (rival == null ? servers.get(server) : rival).getLock("lock:" + server + ":" + n);
          if (order.equals("look")) answers.add(lock.isLockedAsync().handle((is, error) -> ("" + error).contains("is shutdown")));
          else answers.add(lock.tryLockAsync());
        }
      }
      for (var answer : answers) count += answer.toCompletableFuture().get() ? 1 : 0;
      System.out.println(count);
    }
    System.exit(0);
  }
}
"""


class Cuttable(RoutingCluster):
    def options(self, node):
        """A node's sockets are known by their group."""
        return {"group": 70 + node}

    def cut_off(self, node, seconds):
        own, peers = self.peer_port(node), f"{self.peer_port(0)}-{self.peer_port(2)}"
        rules = f"tcp dport {own} drop; tcp sport {own} drop; meta skgid {70 + node} tcp dport {peers} drop"
        subprocess.run(["nft", f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules}; }}; }}"], check=True)
        time.sleep(seconds)
        subprocess.run(["nft", "delete table ip cut"], check=True)


def check():
    unshare("--net", "ip", "nft")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cuttable(memory_mib=512) as cluster:
        program = java(cluster.root, "locks", PROGRAM)
        cluster.settle()
        how = ("single", cluster.address(0)) if CONTROL else ("cluster", f"127.0.0.1:{cluster.cluster_port(0)}")
        with GameServer(program, *how) as servers:
            if servers("lock") != "240":
                raise SetUpFailed("the servers did not get their locks")
            cuts = 0
            while cuts < 5 and servers("look") == "0":
                cluster.cut_off(cuts % 3, 2)
                cuts += 1
                time.sleep(7)
            time.sleep(32)
            failing, stolen = servers("look"), servers("steal")
        seen = f"32 s after {cuts} short cuts, {failing} of 240 keys still failed, and a rival took {stolen} held locks"
        require(failing == stolen == "0", seen)


judge(check)
