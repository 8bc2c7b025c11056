import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.codec.RedisCodec;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.CommandOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the reply to TXN, OUTCOME or PEEK.
 *
 * <p>If a connection breaks within a reply, Lettuce resends the command and feeds the second reply to the same
 * output. So this one starts afresh at each outcome's first word. It also keeps an error that a committed script
 * has returned as a value, where Lettuce's own outputs would fail the whole call.
 */
class OutcomeOutput<K, V> extends CommandOutput<K, V, List<Object>> {
  /** The finished elements of the array that is open at each depth. */
  private final Map<Integer, List<Object>> arrays = new HashMap<>();
  private Object value;
  private boolean hasValue;
  private boolean isEnding;

  OutcomeOutput(RedisCodec<K, V> codec) {
    super(codec, null);
  }

  private void take(Object next) {
    value = next;
    hasValue = true;
  }

  @Override
  public void set(ByteBuffer bytes) {
    isEnding = bytes != null && StringCodec.UTF8.decodeValue(bytes.duplicate()).matches("committed|aborted");
    take(bytes == null ? null : codec.decodeValue(bytes));
  }

  @Override
  public void set(long number) {
    take(number);
  }

  @Override
  public void set(double number) {
    take(number);
  }

  @Override
  public void set(boolean truth) {
    take(truth);
  }

  @Override
  public void setError(ByteBuffer line) {
    take(new RedisCommandExecutionException(StringCodec.UTF8.decodeValue(line)));
  }

  /** Lettuce calls this after each value and each array, with the number of arrays that are around it. */
  @Override
  public void complete(int depth) {
    if (depth == 1 && isEnding) arrays.clear();
    List<Object> array = arrays.remove(depth + 1);
    if (depth > 0) {
      arrays.computeIfAbsent(depth, it -> new ArrayList<>()).add(hasValue ? value : array == null ? List.of() : array);
    } else if (!hasValue) {
      output = array;
    } else if (value instanceof RedisCommandExecutionException refusal) {
      setError(refusal.getMessage());
    }
    hasValue = isEnding = false;
  }
}
