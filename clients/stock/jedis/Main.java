import java.util.Arrays;
import java.util.List;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/** Jedis, with its default settings. ../README.md explains the lines. */
public class Main {
  static String flatten(Object reply) {
    if (reply instanceof List<?> items) {
      return "[" + String.join(" ", items.stream().map(Main::flatten).toList()) + "]";
    }
    return reply == null ? "nil" : reply instanceof byte[] bytes ? new String(bytes) : reply.toString();
  }

  static CommandArguments words(String command) {
    List<String> words = List.of(command.split(" "));
    return new CommandArguments(words.get(0)::getBytes).addObjects(words.subList(1, words.size()));
  }

  static Object run(RedisClient client, String how, String rest) {
    var commands = Arrays.stream(rest.split("; ")).map(Main::words).toList();
    switch (how) {
      case "send":
        return client.executeCommand(commands.get(0));
      case "hash":
        return client.hgetAll(rest).entrySet().stream().map(Object::toString).sorted().toList();
      case "block":
        try (var block = client.multi()) {
          commands.forEach(block::sendCommand);
          return block.exec();
        }
      default:
        try (var pipeline = client.pipelined()) {
          var replies = commands.stream().map(pipeline::sendCommand).toList();
          pipeline.sync();
          return replies.stream().map(Response::get).toList();
        }
    }
  }

  public static void main(String[] arguments) {
    try (var client = RedisClient.create("127.0.0.1", Integer.parseInt(arguments[0]))) {
      for (String line : Arrays.copyOfRange(arguments, 1, arguments.length)) {
        String[] parts = line.split(" ", 2);
        try {
          System.out.println(flatten(run(client, parts[0], parts[1])));
        } catch (JedisDataException error) {
          System.out.println("error " + error.getMessage().split(" ")[0]);
        } catch (JedisConnectionException error) {
          System.out.println("lost");
        }
      }
    }
  }
}
