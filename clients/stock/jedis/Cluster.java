import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;

/** Jedis in cluster mode, with its default settings. ../README.md explains what it does. */
public class Cluster {
  /** A caller that waits for one of a pool's eight connections may never wake if their node stops. */
  static final Semaphore CONNECTIONS = new Semaphore(8, true);
  static volatile boolean isDone;

  /** Sends a command, and returns null unless its answer is final. */
  static <T> T attempt(Callable<T> send) throws Exception {
    CONNECTIONS.acquire();
    try {
      return send.call();
    } catch (JedisDataException error) {
      if (!error.getMessage().matches("(UNAVAILABLE|OVERLOADED|UNKNOWN) .*")) throw error;
    } catch (JedisException lost) {
      // The node could not be reached, or did not answer.
    } finally {
      CONNECTIONS.release();
    }
    return null;
  }

  /** Sends a command until its answer is final. */
  static <T> T insist(Callable<T> send) throws Exception {
    T reply;
    while ((reply = attempt(send)) == null) Thread.sleep(50);
    return reply;
  }

  static Void trade(RedisClusterClient redis, int caller) throws Exception {
    String payer = "jedis:%d:payer:{p%d}".formatted(caller, caller);
    String payee = "jedis:%d:payee:{p%d}".formatted(caller, caller + 1);
    for (int count = 1; !isDone; count++) {
      // Jedis routes by the arguments that are marked as keys.
      var words = new CommandArguments("TXN"::getBytes).key("{p%d}jedis:%d".formatted(caller, count));
      words.addObjects("ADD", payer, -1, "ADD", payee, 1);
      String ending = new String((byte[]) ((List<?>) insist(() -> redis.executeCommand(words))).get(0));
      boolean isSeen = Integer.toString(count).equals(insist(() -> String.valueOf(redis.get(payee))));
      String entry = count + ",";
      attempt(() -> redis.append(payer + ":log", entry));
      System.out.println(caller + " " + (isSeen ? ending : "misread") + " -");
      Thread.sleep(10);
    }
    return null;
  }

  /** No node says that a map is stale, so only a client that refreshes it follows the leaders. */
  static RedisClusterClient create(String host) {
    var builder = RedisClusterClient.builder().nodes(Set.of(HostAndPort.from(host)));
    String seconds = System.getenv("REFRESH_SECONDS");
    if (seconds != null) builder.topologyRefreshPeriod(Duration.ofSeconds(Long.parseLong(seconds)));
    return builder.build();
  }

  public static void main(String[] arguments) throws Exception {
    var threads = Executors.newCachedThreadPool();
    try (var redis = create(arguments[1])) {
      var callers = new ArrayList<Future<Void>>();
      for (int caller = 0; caller < Integer.parseInt(arguments[0]); caller++) {
        int number = caller;
        callers.add(threads.submit(() -> trade(redis, number)));
      }
      System.in.readAllBytes();
      isDone = true;
      for (var caller : callers) caller.get();
    } finally {
      threads.shutdown();
    }
  }
}
