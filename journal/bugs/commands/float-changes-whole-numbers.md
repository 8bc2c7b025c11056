# `INCRBYFLOAT` changed large whole balances

`INCRBYFLOAT` and `HINCRBYFLOAT` added in double precision, so they rounded a balance above 2^53 even when they added zero.

**How it showed.** `SET mint 123456789012345678` and `INCRBYFLOAT mint 0` left 123456789012345680. `tools/defects/float_changes_whole_numbers.py` shows it.

**The fix.** The sum is made as Redis makes it on x86, in 80-bit floating point printed to 17 decimals. The arithmetic is in software (`rustc_apfloat`), because an intent is
evaluated by one leader and may be replayed by another, on any processor. Two plain integers are added exactly at any length. That is the one difference from Redis, which rounds beyond 2^64.
The step carries the increment as text, in a new variant. The old variant keeps its arithmetic, since a stored intent must write the sum that its client was told.

**The test.** `whole_numbers_are_added_exactly`. Besides, 100,000 random pairs of a value and an increment went to Redis 7.0.15 and to Tallyport, with long digits, exponents to 5,000,
hexadecimal and malformed text. No reply differed.

**What else was tried.** Exact decimal sums would be shorter, and would give 1000.1 where Redis gives 1000.09999999999999998. But programs compare with Redis, and a sum of `1e4000` and `1e-4000` has 8,000 digits.
The library's decimal parser gave the same answers, but a command took 0.6 ms with `1e4931` and 2.1 ms with 5,119 digits, and a block may have 1,000 of them. With one division of big integers they take 0.24 and 0.27 ms, the reply included.
