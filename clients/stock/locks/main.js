// Prints what each lock or rate limiter allows: see clients/tests/test_locks.py.
const Redis = require("ioredis");
const { default: Redlock, ExecutionError } = require("redlock");
const { RateLimiterRedis, RateLimiterRes } = require("rate-limiter-flexible");

const allowed = (attempt, Refusal) =>
  attempt.then(() => 1, (why) => (why instanceof Refusal ? 0 : Promise.reject(why)));

async function main() {
  const redis = new Redis(Number(process.argv[2]), "127.0.0.1");
  const redlock = new Redlock([redis], { retryCount: 0 });
  const acquire = () => redlock.acquire(["js-lock:{ann}", "js-lock:{bob}"], 60000);
  const first = await acquire();
  const second = await allowed(acquire(), ExecutionError);
  await (await first.extend(60000)).release();
  console.log(`redlock 1 ${second} ${await allowed(acquire(), ExecutionError)}`);

  const limiter = new RateLimiterRedis({ storeClient: redis, points: 2, duration: 3600 });
  const hit = () => allowed(limiter.consume("js"), RateLimiterRes);
  console.log(`rate-limiter-flexible ${await hit()} ${await hit()} ${await hit()}`);
  redis.disconnect();
}
main();
