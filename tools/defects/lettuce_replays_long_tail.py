"""Lettuce, with its default settings, pays 900 players one coin each in one block with a TXID. The connection breaks
once, after the first packet of the replies (1,448 bytes) has arrived. The caller then sends the whole block again with
its ID. Every player must have exactly one coin. In the control the connection does not break.

P31: a block runs whole or not at all, and P22: once. docs/clients.md: "If Lettuce resends the tail of a block with
`TXID`, the node refuses it, and `EXEC` gets `UNKNOWN`."

Cause: the withheld replies take several packets, so a tail need not begin with the TXID. `look_for_tail`
(core/redis/src/client/tail.rs) then knows it only if its EXEC is already in the parser's buffer when the first command
runs. A tail that takes two reads is judged `Outside`, and each of its commands runs again by itself."""

import socket
from collections import Counter
from contextlib import suppress

from far_links import spawn
from game_programs import lettuce, result
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require

PLAYERS, PACKET = 900, 1448
PROGRAM = """
import io.lettuce.core.RedisClient;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.*;

public class Main {
  public static void main(String[] arguments) {
    var client = RedisClient.create("redis://" + arguments[0]);
    for (int tries = 0; tries < 5; tries++) {
      try (var connection = client.connect()) {
        var redis = connection.sync();
        redis.multi();
        var id = new CommandArgs<>(StringCodec.UTF8).add("season-1");
        redis.dispatch((ProtocolKeyword) "TXID"::getBytes, new StatusOutput<>(StringCodec.UTF8), id);
        for (int n = 0; n < Integer.parseInt(arguments[1]); n++) redis.incrby("wallet:{p" + n + "}", 1);
        System.out.println(redis.exec().size());
        System.exit(0);
      } catch (RuntimeException error) {
        System.err.println(error);
      }
    }
    System.exit(1);
  }
}
"""


def proxy(listener, cuts):
    def carry(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 20):
                if b"+QUEUED" in data and len(data) > PACKET and not cuts and not CONTROL:
                    cuts.append(1)
                    sink.sendall(data[:PACKET])
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    for _ in range(100):
        caller, node = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        spawn(carry, caller, node)
        spawn(carry, node, caller)


def check():
    with Cluster(memory_mib=512) as cluster:
        program, cuts = lettuce(cluster.root, PROGRAM), []
        cluster.settle()
        spawn(proxy, socket.create_server(("127.0.0.1", PORT + 30)), cuts)
        result(program, f"127.0.0.1:{PORT + 30}", PLAYERS)
        if not CONTROL and not cuts:
            raise SetUpFailed("no reply was cut")
        wallets = cluster.client().insist("MGET", *[f"wallet:{{p{n}}}" for n in range(PLAYERS)])
        coins = Counter(int(it or 0) for it in wallets)
        require(coins[1] == PLAYERS, f"one block with one ID paid {coins[1]} players once and {coins[2]} twice")


judge(check)
