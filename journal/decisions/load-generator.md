# The load generator and its check

**Conclusion.** The generator is open loop, tracks its own items so that its trades commit, and can check every coin, item and acknowledged ID afterwards.
As first built it hid a collapse under overload, which [offering-overload](offering-overload.md) corrects.

The generator must offer 60,000 transactions and 300,000 reads a second from the cores that the servers leave, and must not
flatter them. The figures here come from a 32-core machine at a load average of 30 to 60, so they show costs, not limits.
Alternatives are argued, not built, unless they have numbers.

**Cost.** One `mio` loop for each thread, commands encoded by hand and replies read in place; a general client allocates for each of an
inventory's 80 words. Measured: 0.4 cores for 10,000 transactions and 50,000 reads a second, 0.9 for 16,800 and 105,000, and 0.5 for
30,000 purchases. That suggests about 3 cores at the target. The target itself has not been reached, because the servers were starved first.

**Connections for reads.** A node answers a connection's pipelined reads from one snapshot, so few connections make big, cheap
batches. The first version had 36, each with one batch of up to 64 in flight. With one node paused, a batch took over 100 ms, and
reads stuck at 12,000 to 16,000 a second of 40,000 offered: the generator had become a closed loop without saying so. Now there are four
times as many, and three quarters of them take only full batches. In a repeat of that run, reads kept up with what was offered, two seconds after the pause began.

**Trades that commit.** A trade guards an item, so the generator has to know who holds what. Reading the inventory first would add a
read that the workload does not have. Instead each generator owns the items whose numbers fall in its share, and tracks them.
With buyer and seller drawn independently, an inventory's size is a random walk, and a popular player's would wander by hundreds in half an hour.
So of the two players drawn, the one with more items sells, which leaves the choice of keys alone. After 240,000 transactions among
2,000 players, with a node paused midway, inventories held 36 to 44 items and no guard had failed.

**Checking without a scan.** An item's bytes and its listing's key follow from its number, so the check can look in every place where it
could be, with one bit of memory for each item. IDs are recorded as a tag, a millisecond and a counter, from which the UUID is derived
again: 10.3 bytes each in that run. The record is a local file, because a cluster that loses a commit could lose a record kept in it too.

**Seeing a torn snapshot.** Four arbitrary wallets can hold any sum. One payout and one snapshot in 25 therefore go to circles of four wallets that only
pay each other. In `swap`, half a trade shows as one item in two inventories.

**Loading.** Each account is one `TXN` under a fixed ID. Plain `SET`s would save a receipt for each player, but one answered `UNKNOWN` may land
later, and bring back an item that has since been sold.

**`swap` is dearer here than for PostgreSQL.** PostgreSQL runs the exchange as a stored procedure. Tallyport has none, so a trade reads both
inventories and then sends each twice, as a guard and as the new value. Writing fresh bytes blindly would be cheaper, but would not be the same trade.
At 128 workers, 0.6% of trades found an inventory changed and started again.

**Compiling RocksDB once.** `cargo build`, `cargo clippy` and `cargo test`, all with `--release`, were seen to share one run of its build script.
So `make test` uses that profile throughout. A dependency that changes the features of `bindgen` or `cc` for tests alone would end that.
