"""Redisson's RRateLimiter allows 6,000 logins in ten seconds. A rush takes them all, and then nobody asks for twelve
seconds. The next request must be allowed, as on Redis. Instead it fails, and so does every later one, for ever: the
limiter's script must go through the permits that have lapsed before it removes them, and is undone each time. About
2,000 lapsed permits are enough. In the control the rush takes 300.

P141, docs/clients.md: `make test` runs Redisson's RRateLimiter "unmodified", and no limit is given for it.
docs/reference/scripts.md allows "about 50,000 turns of a loop, or 2,000 commands, or 10,000 values read". This script
makes 6,000 turns and about ten commands, and reads 6,000 values.

Cause: MAX_SCRIPT_WORK (core/model/src/txn/step/script.rs) is spent by the reply of ZRANGEBYSCORE and one
`struct.unpack` for each permit, and a failed run makes no progress."""

from game_programs import result
from more_programs import java
from rig import CONTROL, Cluster, SetUpFailed, judge, require

RUSH = 300 if CONTROL else 6000
PROGRAM = """
import java.time.Duration;
import java.util.*;
import org.redisson.Redisson;
import org.redisson.api.*;
import org.redisson.config.Config;

public class Main {
  public static void main(String[] arguments) throws Exception {
    var config = new Config();
    config.useSingleServer().setAddress("redis://" + arguments[0]);
    var limiter = Redisson.create(config).getRateLimiter("logins");
    limiter.trySetRate(RateType.OVERALL, 6000, Duration.ofSeconds(10));
    int taken = 0, allowed = 0;
    for (int round = 0; round < Integer.parseInt(arguments[1]) / 20; round++) {
      var asked = new ArrayList<RFuture<Boolean>>();
      while (asked.size() < 20) asked.add(limiter.tryAcquireAsync());
      for (var answer : asked) taken += answer.get() ? 1 : 0;
    }
    Thread.sleep(12_000);
    String error = "";
    for (int tries = 0; tries < 10; tries++, Thread.sleep(500)) {
      try {
        allowed += limiter.tryAcquire() ? 1 : 0;
      } catch (RuntimeException thrown) {
        error = thrown.getMessage().split(":")[0];
      }
    }
    System.out.printf("[%d, %d, \\"%s\\"]", taken, allowed, error);
    System.exit(0);
  }
}
"""


def check():
    with Cluster() as cluster:
        program = java(cluster.root, "locks", PROGRAM)
        cluster.settle()
        taken, allowed, error = result(program, cluster.address(0), RUSH)
        if taken != RUSH:
            raise SetUpFailed(f"the rush took {taken} permits")
        require(allowed == 10, f"after a lull, a limiter with 6000 free permits allowed {allowed} of 10: {error}")


if __name__ == "__main__":
    judge(check)
