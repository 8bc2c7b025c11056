# What the studio features cost when unused

**Conclusion.** When they were added, TLS and users, the wider Redis commands, the console and snapshots together added 2 to 3% to a worker's instructions while unused.
That was close to their limit of 3%. It has not been measured again on later code.

TLS and users, Redis's wider commands, the console and snapshots may together slow the main job by 3% at most when nobody uses them.
Timing could not say: on our shared machines one build took from 425 to 566 µs a trade ([security](security.md)), and they have no hardware
counters. So we counted a real node's user-space instructions with callgrind, at each feature's commit and at its parent.

**Together the features add 2 to 3% to the worker thread's instructions, and 1 to 3% to the whole process's.** That is close to the limit, and
the noise reaches past it. But about half of a trade's CPU is spent in the kernel ([cpu-per-trade](cpu-per-trade.md), profiled on `swap`), where these
features add nothing to a trade, so we estimate 1 to 2% of its CPU. That last step is argued and not measured.

## The counts

Thousands of instructions for one transaction and five reads: the mean, and the least and most, of 13 to 16 runs of each build.
`±` is two standard errors. Nothing is subtracted, and nothing is scaled for the kernel.

| feature | commit | whole process: parent | commit | change | worker thread: parent | commit | change |
|---|---|---|---|---|---|---|---|
| TLS and users | 934f9f0 | 222.6 (219-228) | 221.6 (218-227) | -0.4% ±0.9 | 159.6 (158-162) | 158.7 (157-161) | -0.6% ±0.6 |
| sets, expiry, scans | cab1c99 | 226.3 (221-233) | 230.7 (227-238) | +1.9% ±1.0 | 163.6 (162-166) | 167.9 (166-170) | +2.6% ±0.6 |
| its follow-up | 1604d25 | 233.9 (230-239) | 231.7 (228-236) | -0.9% ±0.8 | 170.3 (168-172) | 169.5 (168-172) | -0.5% ±0.5 |
| metrics, console | a78e9e2 | 231.0 (224-235) | 233.6 (229-239) | +1.1% ±0.9 | 168.0 (165-170) | 170.4 (169-172) | +1.4% ±0.5 |
| snapshots, backup, retention | a99d6ac | 240.3 (238-245) | 238.1 (235-244) | -0.9% ±0.8 | 176.6 (175-179) | 175.4 (174-178) | -0.7% ±0.5 |
| **all five** | | | | **+0.8% ±1.9** | | | **+2.3% ±1.1** |

A second series, of 7 or 8 runs of each build, kept the data in memory (`TMPDIR=/dev/shm`). It was noisier, and came out worse:

| | 934f9f0 | cab1c99 | 1604d25 | a78e9e2 | a99d6ac | all five |
|---|---|---|---|---|---|---|
| whole process | -0.2% | +2.1% | +0.4% | +1.0% | -0.4% | **+2.9% ±4.3** |
| worker thread | -0.5% | +3.1% | -0.5% | +1.6% | -0.6% | **+3.0% ±1.9** |

- **TLS and snapshots make nothing faster.** Their gains are the compiler inlining postcard differently, which moves up to 1% either way.
  Counted as zero, the worker's total is 3.5% in the first series and 4.2% in the second.
- **Sets, expiry and scans cost most,** and no one function is to blame. In one pair of profiles, `memcpy` grew by 1,800 instructions and
  `clear_overdue` took 700, of which the follow-up removed 500.
- **The console's** own functions take a few hundred. Most of its row is the same change of inlining that the snapshots' commit undid.
  It also adds 170,000 instructions a second to an idle node.
- Other commits lie between the rows, and added more than the features did: the worker went from 160 to 175 thousand in all.

## Method

One node has one worker and eight shards, and holds 1,000 players. Each round sends `peak`'s mix over 192 connections: 32 transactions with IDs,
and 160 reads. The node is stopped while a round is sent, so it always finds the same batch. Counting is off during start and load, and covers 60 rounds
after 10 to warm up. The data fits in the memtable, so RocksDB neither flushes nor compacts. An idle node runs 2% as many instructions in the same time.

Our first try sent rounds as fast as they were answered, and the count followed the machine's load: 206 thousand in 3.9 s, and 211 in 5.6 s.
Rounds now start every 200 ms. That did not quiet the whole process, whose noise is mostly in how many rows reach the memtable, so the worker is shown
apart. All ten builds ran side by side, to meet the same load. Of 240 runs, 16 gave no count: a request was refused or timed out while warming up,
probably because valgrind was then translating all of the code again.

Save the script below as `count.py`, outside the tree. It needs valgrind and Python 3.9, and a run takes about 45 s.

    for commit in 934f9f0 cab1c99 1604d25 a78e9e2 a99d6ac; do for build in $commit^ $commit; do
        git checkout --detach $build && cargo build --release --bin tallyport
        for run in $(seq 16); do python3 ../count.py target/release/tallyport 7000; done
    done; done

## What it does not show

- Time. Instructions say nothing of cache misses, contended locks, a larger binary or p99.
- The kernel, compaction, reads from disk, followers, links between nodes, or mail between workers. TLS's branch on a peer's socket is never reached.
- Conflicts, or other sizes of batch. No player appears twice in a round, and a turn's fixed cost is shared by up to 192 requests.
- Today's code with the features taken out. The total is the product of five steps, each taken on the code of its day.

## The script

```python
import glob, os, random, signal, socket, subprocess as sub, sys, tempfile, time

binary, port = sys.argv[1], int(sys.argv[2])
PLAYERS, TRADERS, WARM, ROUNDS, PERIOD = 1000, 32, 10, 60, 0.2
rng = random.Random(1)
text = lambda size: rng.randbytes(size // 2).hex()
wallet, inv = "wallet:{%d}".__mod__, "inv:{%d}".__mod__
items = [[text(12) for _ in range(40)] for _ in range(PLAYERS)]
listings = []

def send(link, line):
    words = line.split()
    link.write(f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words))
    link.flush()

def reply(link):
    line = link.readline().strip()
    assert line[0] != "-" and line != "$-1", line
    if line[0] == "*": return [reply(link) for _ in range(int(line[1:]))]
    return link.readline().strip() if line[0] == "$" else line

def transaction(player):
    a, b, draw = player(), player(), rng.random()
    pay = lambda n: f"IF {wallet(a)} GE {n} ADD {wallet(a)} -{n}"
    if draw < 0.25:
        payees = [b] + [player() for _ in range(rng.randint(1, 6))]
        return pay(len(payees)) + "".join(f" ADD {wallet(p)} 1" for p in payees)
    if draw < 0.35 and len(listings) > TRADERS:
        key, fee = listings.pop(0), f"fee:{rng.randrange(64)}"
        return f"IF {key} EXISTS DEL {key} {pay(9)} ADD {wallet(b)} 8 ADD {fee} 1 HSET {inv(a)} {text(12)} {text(48)}"
    item = items[b].pop()
    take = f"HIF {inv(b)} {item} EXISTS HDEL {inv(b)} {item}"
    if draw < 0.45:
        listings.append(f"listing:{item}")
        return f"{take} SET listing:{item} {text(48)}"
    return f"{take} {pay(9)} ADD {wallet(b)} 9 HSET {inv(a)} {item} {text(48)}"

def read(player):
    draw = rng.random()
    if draw < 0.6: return f"GET {wallet(player())}"
    if draw < 0.8: return f"HGETALL {inv(player())}"
    if draw < 0.9: return f"GET filler:{{{player()}}}"
    return "MGET " + " ".join(wallet(player()) for _ in range(4))

def play(rounds):
    start = time.time()
    for done in range(1, rounds + 1):
        player = rng.sample(range(PLAYERS), PLAYERS).pop  # nobody twice in a round
        lines = [f"TXN {text(32)} {transaction(player)}" for _ in range(TRADERS)]
        lines += [read(player) for _ in range(5 * TRADERS)]
        node.send_signal(signal.SIGSTOP)  # so that the node finds the whole round waiting
        os.waitpid(node.pid, os.WUNTRACED)
        for link, line in zip(links, lines): send(link, line)
        node.send_signal(signal.SIGCONT)
        replies = [reply(link) for link in links]
        assert all(r[0] == "committed" for r in replies[:TRADERS]), replies
        time.sleep(max(0, start + done * PERIOD - time.time()))  # so that timers fire equally often

def control(*words):
    sub.run(["callgrind_control", *words, str(node.pid)], check=True, capture_output=True)

def count(part, work):
    control("--zero")
    work()
    control("--dump")
    lines = [line for thread in glob.glob(f"{home}/out.{part}-*") for line in open(thread)]
    return [int(line.split()[1]) / (ROUNDS * TRADERS) for line in lines if line.startswith("totals:")]

with tempfile.TemporaryDirectory() as home:
    host = f"127.0.0.1:{port}"
    node = sub.Popen(f"""valgrind -q --tool=callgrind --instr-atstart=no --separate-threads=yes
        --callgrind-out-file={home}/out {binary} node --dir {home}/data
        --listen {host} --peer-listen 127.0.0.1:{port + 1} --threads 1""".split())
    try:
        while sub.run(f"{binary} init --host {host} --nodes 1 --shards 8".split(), capture_output=True).returncode:
            time.sleep(1)
        links = [socket.create_connection(("127.0.0.1", port)).makefile("rw", newline="") for _ in range(6 * TRADERS)]
        for first in range(0, PLAYERS, 50):
            for link, p in zip(links, range(first, first + 50)):
                fields = "".join(f" HSET {inv(p)} {item} {text(48)}" for item in items[p])
                send(link, f"TXN load{p} SET {wallet(p)} 1000000 SET filler:{{{p}}} {text(2048)}{fields}")
            assert all(reply(link)[0] == "committed" for link in links[:50])
        control("--instr=on")
        play(WARM)
        start = time.time()
        busy = count(1, lambda: play(ROUNDS))
        seconds = time.time() - start
        time.sleep(6)
        idle = count(2, lambda: time.sleep(ROUNDS * PERIOD))
        print(f"{binary} process {sum(busy):.0f} worker {max(busy):.0f} idle {sum(idle):.0f} seconds {seconds:.1f}")
    finally:
        node.kill()
        node.wait()
```
