# Random numbers had seeds of 32 bits

Every seed from 2^31 up gave one sequence, and unseeded runs repeated after some tens of thousands.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** Seeds in milliseconds gave every player the same loot. About 18 of 400,000 tokens of 120 bits came twice.

**The cause.** Luau casts seeds and bounds to a C `int`, and each run was seeded through that function.

**The fix.** `math.random` is the same generator in Rust, with all 64 bits of a seed, and bounds of up to 2^53. A seed that fits in 32 bits keeps its sequence. `string.sub` and `string.byte` clamp their indexes, which had the same cast.

**The test.** `tools/defects/large_seeds_are_one.py` and `tools/defects/script_seeds_repeat.py`, `every_bit_of_a_seed_counts` and `a_small_seed_gives_the_numbers_that_luau_gives`.

**Wrong guesses.** None.

**The cost.** A call counts for about one turn of a loop more.
