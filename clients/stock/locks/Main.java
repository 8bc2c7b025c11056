import io.github.bucket4j.BucketConfiguration;
import io.github.bucket4j.redis.jedis.Bucket4jJedis;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.redisson.Redisson;
import org.redisson.api.RateType;
import org.redisson.config.Config;
import redis.clients.jedis.JedisPool;

/** Prints what each lock or rate limiter allows: see clients/tests/test_locks.py. */
public class Main {
  static void print(String name, boolean first, boolean second, boolean third) {
    System.out.printf("%s %d %d %d%n", name, first ? 1 : 0, second ? 1 : 0, third ? 1 : 0);
  }

  public static void main(String[] arguments) throws Exception {
    try (var pool = new JedisPool("127.0.0.1", Integer.parseInt(arguments[0]))) {
      var twoAnHour = BucketConfiguration.builder()
          .addLimit(limit -> limit.capacity(2).refillGreedy(2, Duration.ofHours(1))).build();
      var bucket = Bucket4jJedis.casBasedBuilder(pool).build().getProxy("bucket".getBytes(), () -> twoAnHour);
      print("Bucket4j", bucket.tryConsume(1), bucket.tryConsume(1), bucket.tryConsume(1));
    }

    var config = new Config();
    config.useSingleServer().setAddress("redis://127.0.0.1:" + arguments[0]);
    var redisson = Redisson.create(config);
    try {
      var limiter = redisson.getRateLimiter("limiter");
      limiter.trySetRate(RateType.OVERALL, 2, Duration.ofHours(1));
      print("RRateLimiter", limiter.tryAcquire(), limiter.tryAcquire(), limiter.tryAcquire());

      var lock = redisson.getSpinLock("spin");
      boolean first = lock.tryLockAsync(1).get(), second = lock.tryLockAsync(2).get();
      lock.unlockAsync(1).get();
      print("SpinLock", first, second, lock.tryLockAsync(2).get());

      // The waiter sleeps for as long as the lease lasts, unless the release is published to it.
      var ordinary = redisson.getLock("ordinary");
      first = ordinary.tryLockAsync(0, 1, TimeUnit.HOURS, 1).get();
      second = ordinary.tryLockAsync(2).get();
      var waiter = ordinary.tryLockAsync(60, 60, TimeUnit.SECONDS, 2);
      Thread.sleep(300);
      ordinary.unlockAsync(1).get();
      print("RLock", first, second, waiter.get());
    } finally {
      redisson.shutdown();
    }
  }
}
