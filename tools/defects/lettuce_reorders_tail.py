"""Lettuce moves a coin in a block with a TXID, and its connection is closed within that block. The caller then sends the
whole block again with its ID. Exactly one coin must have moved (P22 and P31).

The program only fixes the order of a race that lettuce_replays_block_tail.py meets by chance. Its DECRBY comes just before
Lettuce notices that the socket has closed. That write fails, so Lettuce queues it again, behind the EXEC.
The node took the EXEC for the end of the tail (core/redis/src/client/tail.rs), and ran the DECRBY by itself.
In the control, the DECRBY comes after Lettuce has noticed."""

from game_programs import lettuce, result
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
import io.lettuce.core.*;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.*;
import io.lettuce.core.resource.*;
import io.netty.channel.*;
import java.util.concurrent.*;

public class Main {
  static volatile RedisAsyncCommands<String, String> first;
  static final CompletableFuture<Object> ended = new CompletableFuture<>();

  static void begin(RedisAsyncCommands<String, String> redis) throws Exception {
    redis.multi().get();
    var id = new CommandArgs<>(StringCodec.UTF8).add("payment-1");
    redis.dispatch((ProtocolKeyword) "TXID"::getBytes, new StatusOutput<>(StringCodec.UTF8), id);
  }

  public static void main(String[] arguments) throws Exception {
    boolean isControl = arguments[1].equals("True");
    var race = new ChannelInboundHandlerAdapter() {
      boolean hasRead;

      public void channelRead(ChannelHandlerContext context, Object bytes) {
        hasRead = true;
        context.fireChannelRead(bytes);
      }

      public void channelReadComplete(ChannelHandlerContext context) {
        // A read that brings nothing has met the end of the stream.
        if (!hasRead && !isControl) CompletableFuture.runAsync(() -> first.decrby("payer", 1)).join();
        hasRead = false;
        context.fireChannelReadComplete();
      }

      public void channelInactive(ChannelHandlerContext context) {
        context.fireChannelInactive();
        if (isControl) first.decrby("payer", 1);
        first.incrby("payee", 1);
        first.exec().handle((reply, error) -> ended.complete(error));
      }
    };
    var client = RedisClient.create(ClientResources.builder().nettyCustomizer(new NettyCustomizer() {
      public void afterChannelInitialized(Channel channel) {
        if (first == null) channel.pipeline().addFirst(race);
      }
    }).build(), "redis://" + arguments[0]);
    first = client.connect().async();
    long number = first.clientId().get();
    var second = client.connect().async();
    begin(first);
    second.clientKill(KillArgs.Builder.id(number)).get();
    ended.get();
    first.ping().get();
    for (int tries = 0; tries < 20; tries++) {
      begin(second);
      second.decrby("payer", 1);
      second.incrby("payee", 1);
      try {
        System.out.println(second.exec().get().size());
        System.exit(0);
      } catch (ExecutionException error) {
        System.err.println(error);
      }
    }
    System.exit(1);
  }
}
"""


def check():
    with Cluster(size=1, shards=2, memory_mib=256) as cluster:
        result(lettuce(cluster.root, PROGRAM), cluster.address(0), CONTROL)
        taken, given = (abs(int(it)) for it in cluster.client().insist("MGET", "payer", "payee"))
        require(taken == given == 1, f"one payment of a coin has taken {taken} and given {given}")


judge(check)
