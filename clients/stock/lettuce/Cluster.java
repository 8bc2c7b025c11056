import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisAdvancedClusterCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Lettuce in cluster mode, with its default settings. ../README.md explains what it does. */
public class Cluster {
  static final ProtocolKeyword TXN = "TXN"::getBytes;
  static volatile boolean isDone;

  /** Sends a command until its answer is final. */
  static <T> T insist(Callable<T> send) throws Exception {
    while (true) {
      try {
        return send.call();
      } catch (RedisCommandExecutionException error) {
        if (!error.getMessage().matches("(UNAVAILABLE|OVERLOADED|UNKNOWN) .*")) throw error;
      } catch (RedisException lost) {
        // The node could not be reached, or did not answer.
      }
      Thread.sleep(50);
    }
  }

  static Void trade(RedisAdvancedClusterCommands<String, String> redis, int caller) throws Exception {
    String payer = "lettuce:%d:payer:{p%d}".formatted(caller, caller);
    String payee = "lettuce:%d:payee:{p%d}".formatted(caller, caller + 1);
    for (int count = 1; !isDone; count++) {
      // Lettuce routes by the first argument that is marked as a key.
      var words = new CommandArgs<>(StringCodec.UTF8).addKey("{p%d}lettuce:%d".formatted(caller, count));
      words.add("ADD").add(payer).add(-1).add("ADD").add(payee).add(1);
      var ending = insist(() -> redis.dispatch(TXN, new OutcomeOutput<>(StringCodec.UTF8), words)).get(0);
      boolean isSeen = Integer.toString(count).equals(insist(() -> redis.get(payee)));
      try {
        redis.append(payer + ":log", count + ",");
      } catch (RedisException failed) {
        // A write without an ID must not be sent again.
      }
      System.out.println(caller + " " + (isSeen ? ending : "misread") + " -");
      Thread.sleep(10);
    }
    return null;
  }

  /** No node says that a map is stale, so only a client that refreshes it follows the leaders. */
  static RedisClusterClient create(String host) {
    var client = RedisClusterClient.create("redis://" + host);
    String seconds = System.getenv("REFRESH_SECONDS");
    if (seconds != null) {
      var refresh = ClusterTopologyRefreshOptions.builder().enablePeriodicRefresh(Duration.ofSeconds(Long.parseLong(seconds)));
      client.setOptions(ClusterClientOptions.builder().topologyRefreshOptions(refresh.build()).build());
    }
    return client;
  }

  public static void main(String[] arguments) throws Exception {
    var threads = Executors.newCachedThreadPool();
    try (var client = create(arguments[1]); var connection = client.connect()) {
      var callers = new ArrayList<Future<Void>>();
      for (int caller = 0; caller < Integer.parseInt(arguments[0]); caller++) {
        int number = caller;
        callers.add(threads.submit(() -> trade(connection.sync(), number)));
      }
      System.in.readAllBytes();
      isDone = true;
      for (var caller : callers) caller.get();
    } finally {
      threads.shutdown();
    }
  }
}
