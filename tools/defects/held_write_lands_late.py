"""A new Lettuce connection sets `owner` to ann, while other callers on it upload 75 profiles of 20 KB over a link of
1 Mbit/s. There is no fault and no block. The node reads the SET at once. Its caller gives up after 5 seconds, and sets
`owner` to bob on another connection, which is acknowledged. The owner must stay bob.

P34 (a command is answered within 3 s of being read) and N5 (no attempt commits once 4 s old). Instead the first SET is
made 12 seconds after it was read, over the acknowledged one.

Cause: since a3d9c7ed, MAX_HOLD (core/redis/src/session/first_write.rs) does not count the time during which input ends
within a command, which on a full link is all of it. The hold's end then renews the deadline. The control changes the library's name."""

import socket
import time
from contextlib import suppress
from select import select

from far_links import spawn
from game_programs import lettuce, result
from rig import CONTROL, PORT, Cluster, judge, require

BYTES_PER_SECOND, SEGMENT = 125_000, 1448
PROGRAM = """
import io.lettuce.core.*;
import java.util.concurrent.*;

public class Main {
  public static void main(String[] arguments) throws Exception {
    var uri = RedisURI.create("redis://" + arguments[0]);
    if (arguments[1].equals("True")) uri.setLibraryName("other");
    var client = RedisClient.create(uri);
    var other = client.connect().sync();
    var shared = client.connect().async();
    var profile = "x".repeat(20_000);
    long began = System.nanoTime();
    var first = shared.set("owner", "ann").thenApply(it -> (System.nanoTime() - began) / 1_000_000).toCompletableFuture();
    RedisFuture<String> last = null;
    for (int n = 0; n < 75; n++) last = shared.set("profile:" + n, profile);
    Thread.sleep(5000);
    other.set("owner", "bob");
    last.get(50, TimeUnit.SECONDS);
    System.out.println(first.get());
    System.exit(0);
  }
}
"""


def proxy(listener):
    def carry(caller):
        with suppress(OSError), caller, socket.create_connection(("127.0.0.1", PORT)) as node:
            node.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := (source := select([node, caller], [], [])[0][0]).recv(SEGMENT):
                (node if source is caller else caller).sendall(data)
                time.sleep(len(data) / BYTES_PER_SECOND)

    for _ in range(100):
        spawn(carry, listener.accept()[0])


def check():
    with Cluster(memory_mib=512) as cluster:
        program = lettuce(cluster.root, PROGRAM)
        cluster.settle()
        spawn(proxy, socket.create_server(("127.0.0.1", PORT + 30)))
        millis = result(program, f"127.0.0.1:{PORT + 30}", CONTROL)
        owner = cluster.client().insist("GET", "owner")
        require(owner == b"bob", f"the first SET was answered after {millis} ms, and has replaced the later one: {owner}")


judge(check)
