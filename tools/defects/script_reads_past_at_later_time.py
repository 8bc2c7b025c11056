"""A game server writes `TIME` to its heartbeat key without a break. Watchers run a script that reads that key and one
on another shard, and returns the heartbeat and `TIME`. The leader of the OTHER shard is paused for 0.4 s a few times.
A script is one moment, so it must see every heartbeat that was acknowledged before the time that it is told. Instead
it sees one that is 0.4 s old, and a live server looks dead (or a renewed lease, or an extended auction, looks over).
In the control nothing is paused, which keeps the error below the 100 ms that are allowed here. f4bd482c passes.

P134 (a script is one serializable transaction) and P11 (a pause never causes a wrong answer).

Cause (d5d086a1): after Stage::AwaitingTime the script runs again with a new time, but on the snapshot of its first run.
TimeOrder::note_run drops the checks of that older snapshot (`since >= at`), and a lone script that writes nothing, or
fails, has no steps that would check it."""

import bisect
import signal
import time

from rig import CONTROL, Cluster, SetUpFailed, at_once, failed, judge, require

NOW = "local time = redis.call('TIME') local now = time[1] * 1000 + math.floor(time[2] / 1000) "
BEAT = NOW + "redis.call('SET', KEYS[1], now) return now"
WATCH = NOW + "return {now, tonumber(redis.call('MGET', KEYS[1], KEYS[2])[1])}"


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        led = {cluster.locate(tag)[1]: tag for tag in cluster.tags}
        heartbeat, other, beats = led[0] + "heartbeat", led[2] + "settings", []
        cluster.client().insist("EVAL", BEAT, 1, heartbeat)
        end = time.monotonic() + 5

        def play(role):
            client, seen = cluster.client(), []
            while time.monotonic() < end:
                if role == 0:
                    time.sleep(0.6)
                    if not CONTROL:
                        cluster.processes[2].send_signal(signal.SIGSTOP)
                        time.sleep(0.4)
                        cluster.processes[2].send_signal(signal.SIGCONT)
                elif role == 1:
                    if not failed(beat := client("EVAL", BEAT, 1, heartbeat)):
                        beats.append((time.time() * 1000, beat))
                elif not failed(reply := client("EVAL", WATCH, 2, heartbeat, other)):
                    seen.append(reply)
            return seen

        seen = sum(at_once(play, range(8)), [])
        if min(len(seen), len(beats)) < 200:
            raise SetUpFailed("too few scripts ran")
        missed = [beats[n - 1][1] - beat for now, beat in seen if (n := bisect.bisect(beats, (now,)))]
        require(
            max(missed) < 100,
            f"{sum(it >= 100 for it in missed)} of {len(seen)} scripts missed up to {max(missed)} ms of heartbeats "
            "that were acknowledged before their TIME",
        )


judge(check)
