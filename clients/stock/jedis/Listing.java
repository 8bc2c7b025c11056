import java.util.ArrayList;
import java.util.Arrays;
import java.util.Scanner;
import java.util.stream.Collectors;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.exceptions.JedisBroadcastException;
import redis.clients.jedis.exceptions.JedisException;

/** Jedis's ways of going over all keys of a cluster. ../README.md explains what it does. */
public class Listing {
  static Object run(RedisClusterClient redis, String way) {
    try {
      return switch (way) {
        case "scan" -> String.join(" ", redis.scanIteration(20, "*").collect(new ArrayList<>()));
        case "keys" -> String.join(" ", redis.keys("*"));
        default -> redis.dbSize();
      };
    } catch (JedisBroadcastException error) {
      return "error " + error.getReplies().values();
    } catch (JedisException error) {
      return "error " + error;
    }
  }

  public static void main(String[] hosts) {
    var seeds = Arrays.stream(hosts).map(HostAndPort::from).collect(Collectors.toSet());
    var config = DefaultJedisClientConfig.builder().clientName(System.getenv("CLIENT_NAME")).build();
    try (var redis = RedisClusterClient.builder().nodes(seeds).clientConfig(config).build()) {
      new Scanner(System.in).forEachRemaining(way -> System.out.println(run(redis, way)));
    }
  }
}
