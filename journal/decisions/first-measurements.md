# The first full measurements

**Conclusion.** At the end of the first round of work, `peak` was within budget at 27,000 trades a second on 12 cores. This entry keeps those runs, and the first comparison of admission control.
[Performance](../../docs/performance.md) has the current figures.

Measured on 2027-01-01 at `88d49ff`, alternating with the [baseline](baseline.md) `dfa01fd` and one unreplicated PostgreSQL 15.
Three nodes, three replicas, fsync on and default settings use 12 cores of a 32-core AMD EPYC virtual machine, over loopback.
Every Tallyport run's answers were checked, and none was wrong. [Benchmarking](../../docs/benchmarking.md) has the workloads and rules.
One fix came later, to the deletion of vast hashes (`2022aed`), and these runs were not repeated on it.

Two things have changed in the method. Each node now has four cores of its own, as on separate machines, and so do the baseline's.
And background threads use Linux's idle scheduling class, which [needs root or `ulimit -e 20`](../../docs/reference/configuration.md).
Without it, an earlier build's read p99 at 22,000/s was [9.5 ms, against 6.0](log-latency.md).

| | aim | reached | baseline |
|---|---|---|---|
| `peak` within budget | 2,250 a core | 2,250 (27,000/s) in **two runs of three**; read p99 was 5.3 ms in the other. 2,580 in one of two | no rate tried here; 500 earlier |
| each round's best, over PostgreSQL's `swap` rate | 1.5 | 1.68, 1.91, 2.25 | |
| `swap`'s CPU, over PostgreSQL's | 0.6 | **missed:** 0.61, 0.67, 0.62; with `--threads 2`, 0.54 and 0.58 | 1.04, 1.05, 1.11 |
| `swap`'s rate, over PostgreSQL's, at p99 ≤ 25 ms | 1 | 1.66, 1.52, 1.59 | 0.83 to 0.92, with p99 over 25 |
| `drop` at 50,000/s on 18 cores, p99 | 100 ms | 8.4 ms, and 9.1 with a fee (one valid run each) | 15 ms |

## peak

![Read p99 against rate on peak](performance-peak.svg)

Reads leave the budget (5 ms) first. Transactions were well within theirs (25 ms) at 36,000 a second, with 9.3. These runs took 60 s each:

| round | offered and committed/s | p99, ms | read p99, ms | both, in the worst 10 s | CPU µs a commit | baseline: p99, read p99, µs |
|---|---|---|---|---|---|---|
| 1 | 27,000 | 7.6 | **5.3** | 8.5, 6.5 | 322 | **31**, **36**, 381 |
| | 22,000 | 6.0 | 3.8 | 7.3, 4.8 | 358 | |
| 2 | 27,000 | 6.1 | 4.0 | 10.6, 4.5 | 314 | 21, **23**, 377 |
| | 31,000 | 7.4 | **5.3** | 8.6, 6.9 | 290 | |
| 3 | 27,000 | 6.4 | 4.1 | 7.7, 5.2 | 315 | **27**, **31**, 372 |
| | 31,000 | 7.0 | 4.9 | 8.8, 6.7 | 291 | |

A round's second rate was raised after a pass and lowered after a miss. CPU for a commit falls as the rate rises, so compare it at one rate: 0.83 to 0.85 of the baseline's.
**There is little slack at 27,000.** On a host that other tenants were using, 7 s runs at `b4651ae` had a read p99 of 4.9 ms at 8,000/s, 7.2 at 16,000, 11.5 at 28,000 and 30 at 36,000.

There were 100,000 players, which fit in memory. Transactions went one at a time over about 520 connections, with tagged IDs, and reads over about 140, up to 64 pipelined, all to any node.

**Without pipelining, and with plain IDs,** 18,000/s was within budget in three runs of three (20 s, at `2022aed`): p99s of 12.3, 7.6 and 7.6 ms, read p99s of 3.8, 3.2 and 3.2, and 470 to 481 µs.
No higher rate was tried. Those gave the generator 10 threads. With its default of 3 or 4, earlier runs on such hosts were far over: a read p99 of 354 ms at 14,000/s (void, its generator being late),
48 at 12,000, and a transaction p99 of 81 at 18,000. The generator is the likely cause, but the two were not compared on one of those hosts; on an Intel machine both were within budget.

## swap

![Transaction p99 against rate on swap](performance-swap.svg)

Neither side pipelines. **The trades are not the same work:** Tallyport's client reads both inventories and sends them back under guards,
where PostgreSQL runs a stored procedure. Tallyport keeps three copies, and PostgreSQL one. PostgreSQL has the better p99, and its best rate with 64 workers.

| round: committed/s, p99 ms, CPU µs | Tallyport, 256 workers, 60 s | PostgreSQL, 64, 60 s | baseline, 192, 30 s |
|---|---|---|---|
| 1 | 21,666, 15.2, 486 | 13,069, 6.0, 800 | 11,808, **30.0**, 833 |
| 2 | 21,388, 16.3, 495 | 14,105, 5.3, 734 | 12,975, **27.4**, 772 |
| 3 | 21,906, 16.6, 471 | 13,766, 5.4, 755 | 11,463, **43.8**, 837 |

The plot is from an earlier sitting, at `b4651ae` with link-time optimisation. Its short runs flatter the baseline.
With `--threads 2` on each node, [not the default](read-tail.md#how-many-workers), both aims are met. In another sitting (25 s, 224 workers, at `2022aed`) that gave 17,583/s at 440 µs
and 16,242 at 471, against PostgreSQL's 12,793 at 816 and 12,689 at 818: **0.54 and 0.58** of its CPU. A first round, on a disturbed host, gave 15,539 at 510 against 9,402 at 964.

These peers are **from an earlier study on another machine** (12 cores, 15 s a point), and compare only with each other:

| | copies | best/s at p99 ≤ 25 ms | CPU µs at peak |
|---|---|---|---|
| PostgreSQL 15 | 1 | 17,994 | 549 |
| Redis 7.0, fsync always | 1 | 9,574 | 72 |
| three PostgreSQLs, two-phase commit with no coordinator log | 1 | 8,123 | 1,287 |
| FoundationDB 7.3, Redwood (perhaps limited by its driver) | 3 | 3,495 | 1,017 |
| etcd 3.4 | 3 | 1,871 | 3,379 |
| Apache Ignite 3.1 (a lower bound) | 3 | 1,612 | 5,492 |

## drop

On 18 cores with 2,048 connections, for 30 s. All kept up with 50,000 a second.

| p99 ms (CPU µs a commit) | plain | `--fee` | baseline, plain |
|---|---|---|---|
| a generator of 12 threads, on a disturbed host | 8.4 (197) | 9.1 (203) | 15.0 (251), for 15 s |
| **void:** its default threads, late for 3 to 9% of arrivals | 87, 157, 82 (181 to 190) | 90 (188) | 172, 65, 88 (260) |

`--bundle` was last run at `e1a06c6`, with a p99 of 54 ms.

## Overload

The figures in the other sections predate admission control. These compare it (`db4e2b5`) with the earlier design (`779f5c6`), on three nodes that share 12 cores.
The two builds ran alternately, three times each, for 4 to 12 seconds, and every run is shown. No answer was wrong.

| `scripts/bench` | | earlier | now |
|---|---|---|---|
| `drop --rate 100000 --async --fee --numbered --duration 12 --threads 6` | commits a second | 1,708; 1,684; 389 | 74,756; 81,871; 79,363 |
| | `OVERLOADED` p99, ms | 7,635; 6,750; 7,504 | 116; 152; 132 |
| `drop --async --bundle --numbered --closed-loop --connections 4096 --duration 4` | commits a second | 12,306; 12,473; 12,434 | 33,945; 32,424; 32,468 |
| | p99, ms | 3,703; 3,555; 3,523 | 672; 688; 680 |
| `peak --async --closed-loop --connections 4096 --duration 6` | commits a second | 75,184; 78,524; 79,250 | 70,349; 71,148; 69,137 |
| `peak --rate 25000 --duration 10` | CPU for a commit, µs | 333; 333; 324 | 336; 324; 338 |
| | trade p99, ms | 6.9; 5.7; 6.2 | 8.9; 5.8; 6.7 |
| | read p99, ms | 4.4; 3.6; 4.0 | 5.6; 3.9; 4.5 |

That admission control collapsed slowly in longer runs, and has been replaced. [The journal](pressure.md) has five-minute surges of both designs, and runs on 9 and 22 machines. At `db4e2b5` the best rate on calm traffic had fallen by about 10%, and one run at 25,000 a second missed the budget for reads.

The next table has single runs of slightly earlier builds, with surges of 6 to 9 seconds. The clients resend after a second of silence, and drop a request that is refused.
The aims are 80% of the best rate, and `OVERLOADED` within 100 ms. The second aim is missed in every row.

| workload | best rate | offered | committed | `OVERLOADED` p99 |
|---|---|---|---|---|
| `peak`, `ASYNC` | 64,472 | 130,000 | 53,585 (83%) | 226 ms |
| `peak`, `ASYNC` | 64,472 | 320,000 | 47,938 (74%) | 279 ms |
| the same, on another machine | 67,668 | 320,000 | 40,094 (59%) | 259 ms |
| `peak`, 10,000 plain connections | 49,474 | 200,000 | 34,124 (69%) | 293 ms |
| `drop --fee --numbered`, `ASYNC` | 87,945 | 200,000 | 95,333 (108%) | 219 ms |
| `drop --fee --numbered`, `ASYNC` | 87,945 | 500,000 | 81,184 (92%) | 461 ms |
| the same, 10,000 plain connections | not measured | 400,000 | 41,438 | not recorded |

On [nine machines](slow-nodes.md), one of three runs at five times capacity had not recovered 10 seconds after the surge, and `peak` took 7 to 12 seconds to clear the backlog of a pause or a death.

## Where the time goes

Four seconds of `perf record` on all nodes, during `peak` at 27,000/s on an Intel machine. Workers take 67% of the CPU, compaction 17%, the log's thread 9% and the engine's 6%.

| share | kind of work, by symbol |
|---|---|
| 38% | the kernel |
| 27% | Tallyport's own crates |
| 12% | RocksDB |
| 10% | copying, comparing and allocating |
| 12% | everything else, of which Raft and its log's library are 1 point |

[cpu-per-trade](cpu-per-trade.md), [fast-reads](fast-reads.md), [read-tail](read-tail.md), [staging](staging.md)
and [log-latency](log-latency.md) have the steps that led here, and those that failed.

## Other conditions

The first three are from earlier builds.

- [Five times more data than memory](larger-than-memory.md#the-rate-within-budget): 14,000/s was within budget for 25 s, which is the half that was aimed at, though no run in memory was made beside it.
  When [wallets and inventories themselves do not fit](heads-and-fields.md), a trade takes under two device reads and 15,000/s is sustained, but **the read budget is missed from about 5,000/s.**
- [Half an hour](endurance.md#half-an-hour-again) at 22,000/s was within budget as a whole. **The worst ten seconds missed** the aim of 100 ms, with 108; something stalls about every ten minutes. Memory stayed within its bound, and a receipt costs 80 to 90 bytes.
- [Receipts](receipt-order.md) whose IDs end in a UUIDv7 cost the engine about as much after 120 million as after 40. With other IDs they get dearer as they pile up.
- [A trade on 10,000 items](hash-layout.md) costs 0.9 to 1.05 times one on 10 if there are as many items in all, and 1.1 to 1.2 if there are as many players.
- [Losing a node](hand-over.md#the-budget-is-still-not-kept) at 19,000/s, twice: commits resumed within 0.75 s and no request failed. **The read budget is missed** in most seconds on two nodes,
  and for about 15 s as the third returns, when the worst second had 26 ms in one run and 45 in the other.
- [Twice the threads](endurance.md#twice-the-threads), from one to two, gave 1.76 and 1.82 times `swap`'s rate, where the aim was 1.7. **From three to six it has not been shown:** `peak` at 46,000/s on 24 cores had a read p99 of 7.1 ms.

## Reproducing it

You need Linux, 32 cores, jq, Go and PostgreSQL's server. For the baseline, set `BINARY` to a build of `dfa01fd`.

    make build
    scripts/bench peak --rate 27000
    scripts/bench peak --rate 18000 --duration 20 --pipeline 1 --plain-ids --threads 10
    scripts/bench swap --connections 256 --pipeline 1
    WORKERS=64 DURATION=60 scripts/peers/run-postgres
    SERVER_CPUS=0-17 scripts/bench drop --rate 50000 --duration 30 --connections 2048 --budget 100 --threads 12    # and --fee
    OUTAGE="6 15" scripts/bench peak --rate 19000 --duration 45
    perf record -F 999 -p "$(pgrep -d, -f 'tallyport node')" -- sleep 4    # during a run; then perf report --sort comm,sym

The plots vary `--rate`, or `--connections` from 64 to 320 (PostgreSQL's `WORKERS`, from 32 to 192).
The three rounds and the void drops shared one virtual machine. The other runs had others of the same kind, and each plot had one.
