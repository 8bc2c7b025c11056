"""Lettuce moves a coin and saves a profile of 200 KB in one block with a TXID, and never pauses. Its link carries
1 Mbit/s, and is reset once, within the block. After an error the caller sends the whole block again with its ID.
Exactly one coin must have moved. The control's profile has 40 KB.

P22 and P31. docs/clients.md: "If Lettuce resends the tail of a block with `TXID`, the node refuses it".

Cause: the hold on the first write ends after MAX_HOLD (core/redis/src/session/first_write.rs), even though input is
arriving steadily and is in the middle of a command. A tail that takes over a second to arrive runs command by command."""

import socket
import struct
import time
from contextlib import suppress
from select import select

from far_links import spawn
from game_programs import lettuce, result
from rig import CONTROL, PORT, Cluster, SetUpFailed, judge, require

BYTES, BYTES_PER_SECOND, SEGMENT = 40_000 if CONTROL else 200_000, 125_000, 1448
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
        redis.set("profile", "x".repeat(Integer.parseInt(arguments[1])));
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
            while data := (source := select([caller, node], [], [])[0][0]).recv(SEGMENT):
                if b"xxxx" in data and not cuts:
                    cuts.append(1)
                    # The rest of the block is lost on the way.
                    while data and not data.endswith(b"EXEC\r\n"):
                        data = caller.recv(1 << 20)
                    caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    break
                (node if source is caller else caller).sendall(data)
                time.sleep(len(data) / BYTES_PER_SECOND)

    for _ in range(100):
        spawn(carry, listener.accept()[0])


def check():
    with Cluster(memory_mib=512) as cluster:
        program, cuts = lettuce(cluster.root, PROGRAM), []
        cluster.settle()
        spawn(proxy, socket.create_server(("127.0.0.1", PORT + 30)), cuts)
        result(program, f"127.0.0.1:{PORT + 30}", BYTES)
        if not cuts:
            raise SetUpFailed("no connection was cut")
        taken, given = (abs(int(it)) for it in cluster.client().insist("MGET", "payer", "payee"))
        require(taken == given == 1, f"one payment of a coin has taken {taken} and given {given}")


judge(check)
