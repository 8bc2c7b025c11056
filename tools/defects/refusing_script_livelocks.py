"""24 clients add to the stocks of six materials, by INCRBY. One more runs a crafting script under an ID, with no hash
tags. It reads the stocks, and raises an error if one is too small. There is no fault.
It must be told "not enough". Instead it runs again and again, and gets OVERLOADED after two seconds.

docs/reference/scripts.md says that a script across shards "runs again, and waits for the keys or fields that changed, in
order of arrival", and commands.md that "A conflict is never a reason: the server waits or retries for you".

Cause: a script's failure stands only if a further read finds every value as the script saw it
(core/coordinator/src/tasks/write/failure.rs, handle_step_error and version_checks). But the failed attempt has by then given up
its reservations (core/shard/src/txn/reservations.rs, advance) and its intents. So the writers that were held back run just
before that read, and the failure looks outdated on almost every try.
The control asks for an amount that is in stock, so the same script commits."""

import collections

import many_callers
from rig import CONTROL, Cluster, SetUpFailed, judge, require, transient

CRAFT = """local least = math.huge
for _, key in ipairs(KEYS) do least = math.min(least, redis.call('GET', key)) end
if least < tonumber(ARGV[1]) then error('not enough') end
for _, key in ipairs(KEYS) do redis.call('DECRBY', key, ARGV[1]) end"""
MINERS, SECONDS = 24, 12


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        stocks = list({cluster.locate(f"stock:{n}")[0]: f"stock:{n}" for n in range(40)}.values())
        cluster.client().insist("MSET", *[word for key in stocks for word in (key, 10**6)])
        script = ("EVAL", CRAFT, len(stocks), *stocks, 1 if CONTROL else 10**9)

        async def turn(caller, count):
            if caller.number < MINERS:
                await caller("INCRBY", stocks[caller.number % len(stocks)], 1)
                return "add"
            replies = await caller.pipeline([("MULTI",), ("TXID", f"craft-{count}"), script, ("EXEC",)])
            return "refused" if transient(replies[-1]) else "answered"

        ports = [cluster.port + n % 3 for n in range(MINERS + 1)]
        seen = collections.Counter(result for *_, result in many_callers.run(ports, SECONDS, turn))
        rate = seen["add"] / SECONDS
        if rate < 100:
            raise SetUpFailed(f"this machine makes only {rate:.0f} adds a second")
        require(
            seen["refused"] < 2,
            f"beside {rate:.0f} adds a second, the script got {seen['answered']} final answers "
            f"and {seen['refused']} refusals in {SECONDS} s",
        )


judge(check)
