# A transaction finds a key present after its twin's expiry has had effects

This bug is open: a bid that locked its key just before the time can commit after a settlement that found the key's twin gone.

**Who found it.** An independent model's test of the core, with a record of requests. `46479ff47` has it too.

**How it shows.** In `tools/defects/twin_outlives_settlement.py`, `open` and `hold` expire together on two shards. A settlement guards on `hold` being absent, and bids guard on `open`. In 3 to 8% of auctions, a bid commits after the settlement, and reads its write. There is no fault.

**The cause.** Tearing is judged only among a request's own keys. The bid's intent keeps `open` from expiring, but not `hold`.

**What was tried.** In `c67027f76` the anchor refuses a Decide once the soonest time of the participants' keys may have passed, so the next attempt finds the key gone. The script then held for 30 seconds. But the manual says that a transaction which has locked a key finishes first, and six tests of the commit protocol require it. A count also names its sweep's time as the soonest, so it needed an exemption. The change was taken back.

**What to try next.** Refuse only when it matters. A commit could raise its shards' latest expiry to the one that it has seen, so that the bid is torn by today's rule when it meets the settlement's shard. That must survive an election, and cover a settlement that only reads.
