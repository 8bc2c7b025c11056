"""Lettuce moves a coin in a block with a TXID, and its caller pauses for 3 seconds between the two writes. The connection
is reset during the pause. The caller then sends the whole block again with its ID. Exactly one coin must have moved.
In the control the connection is closed without a reset.

Cause: at a reset Lettuce drops its oldest unanswered command, which is the TXID, and resends the DECRBY. Nothing follows
that while the node holds it (core/redis/src/session/first_write.rs), so it looks like a plain write."""

import socket
import struct
from contextlib import suppress
from select import select

from far_links import spawn
from game_programs import lettuce, result
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require

PROGRAM = """
import io.lettuce.core.RedisClient;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.*;

public class Main {
  public static void main(String[] arguments) throws Exception {
    var client = RedisClient.create("redis://" + arguments[0]);
    for (int tries = 0; tries < 5; tries++) {
      try (var connection = client.connect()) {
        var redis = connection.sync();
        redis.multi();
        var id = new CommandArgs<>(StringCodec.UTF8).add("payment-1");
        redis.dispatch((ProtocolKeyword) "TXID"::getBytes, new StatusOutput<>(StringCodec.UTF8), id);
        redis.decrby("payer", 1);
        Thread.sleep(3000);
        redis.incrby("payee", 1);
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
    def carry(caller):
        with suppress(OSError), caller, socket.create_connection(("127.0.0.1", PORT)) as node:
            while data := (source := select([caller, node], [], [])[0][0]).recv(1 << 20):
                if b"DECRBY" in data and not cuts:
                    cuts.append(1)
                    caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", not CONTROL, 0))
                    break
                (node if source is caller else caller).sendall(data)

    for _ in range(100):
        spawn(carry, listener.accept()[0])


def check():
    with Cluster(memory_mib=512) as cluster:
        program, cuts = lettuce(cluster.root, PROGRAM), []
        cluster.settle()
        spawn(proxy, socket.create_server(("127.0.0.1", PORT + 30)), cuts)
        result(program, f"127.0.0.1:{PORT + 30}")
        if not cuts:
            raise SetUpFailed("no connection was cut")
        taken, given = (abs(int(it)) for it in cluster.client().insist("MGET", "payer", "payee"))
        require(taken == given == 1, f"one payment of a coin has taken {taken} and given {given}")


judge(check)
