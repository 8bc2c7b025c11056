import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisAdvancedClusterCommands;
import java.util.Arrays;
import java.util.Scanner;

/** Lettuce's ways of going over all keys of a cluster. ../README.md explains what it does. */
public class Listing {
  static Object run(RedisAdvancedClusterCommands<String, String> redis, String way) {
    try {
      return switch (way) {
        case "scan" -> String.join(" ", ScanIterator.scan(redis, ScanArgs.Builder.limit(20)).stream().toList());
        case "keys" -> String.join(" ", redis.keys("*"));
        default -> redis.dbsize();
      };
    } catch (RedisException error) {
      return "error " + error;
    }
  }

  public static void main(String[] hosts) {
    String name = System.getenv("CLIENT_NAME");
    String options = name == null ? "" : "?clientName=" + name;
    var seeds = Arrays.stream(hosts).map(host -> RedisURI.create("redis://" + host + options)).toList();
    try (var client = RedisClusterClient.create(seeds); var connection = client.connect()) {
      new Scanner(System.in).forEachRemaining(way -> System.out.println(run(connection.sync(), way)));
    }
  }
}
