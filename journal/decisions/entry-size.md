# Why no log entry is too large to send

**Conclusion.** Everything that can be written to a log entry is counted against one bound, which is checked at compile time and asserted for every entry.
So no request, and no mix of requests, can make an entry that is too large to replicate.

**Problem.** Outside testers stopped a shard for good in two ways. A block of a few KB that wrote a counter and read 70 MB had its whole reply
logged in the transaction record. And 1,500 resends of one `TXN` with a 64 KB reply each logged the receipt again, in the record of its refusal.
Either entry was over the 64 MiB that a link would carry, and every later leader tried to send it again.

We had limits, but each guarded one path: a transaction's writes, one shard's outputs, and new work on a full batch. Nothing added them up.
So we listed everything that writes to a batch, and gave the sum a bound that is checked at compile time
([`entry_size.rs`](../../core/shard/src/limits/entry_size.rs)) and asserted when the entry is handed over.

| what | before | now |
|---|---|---|
| a commit's outputs | unbounded without an ID, since each participant could return 8 MiB | The coordinator adds them up and sends no `Decide` above 8 MiB. The record keeps them only up to 64 KiB. |
| a refused resend | the whole receipt | A few bytes that say "try again". The next attempt finds the receipt. |
| a resolve | Whether a hash was deleted row by row depended on what was cached, so a resolve could log more than its trial had. | It depends on the [head](large-values.md) alone, which the intent's lock keeps as it is. |
| a trial's estimate | left out the rows of the expiry index | an upper bound |
| an intent, and a page of a restore | not measured | measured, and refused above 32 MiB |
| refusals, pushes and releases | a few bytes each, without limit while the log was stalled | Above 48 MiB messages are dropped, as a network may drop them. |

## Options

These were argued, not built.

- **Cut a large batch into several entries.** A transaction's writes and its record must be in one entry, so the bound on one transaction is needed anyway,
  and the queue of finished entries would be a new thing to bound.
- **Keep a large reply in the record, up to 8 MiB.** That is safe to send, but records live for three seconds, in memory and in every new leader's ledger.
  The price of not keeping it is small: a write with no ID and a reply of over 64 KiB gets `UNKNOWN` if the anchor's answer is lost.
  Our first version said `UNKNOWN` as soon as a repeated `Decide` was answered without outputs. On a real cluster that small answer overtook the large one, and
  `SPOP` of 99,000 members got `UNKNOWN` with no fault at all. The coordinator now waits for the first answer until its deadline.
- **Answer a resend without logging anything.** A refused `Decide` must leave a record, or a late copy could commit after its receipt was retired.

## Memory

A reply that is no longer logged still takes memory until it is sent. So large replies count against the batch as if they were in it, and the pace of the log
bounds them. At first they counted towards "the batch is full", which turned away small writes too. Now large replies and large edits get half of a batch.
Replies of 1 to 64 KiB stay in their records, and may together take as much as the shard's cache. Beyond that such transactions are told to back off.
