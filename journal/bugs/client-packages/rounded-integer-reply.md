# The TypeScript client rounded a large integer reply

An integer reply near or beyond 2^53 came out of the TypeScript client as another number, so the outcome of a block could show a balance that never was.

**How it showed.** A block with an ID left a counter at 1152921504606846977. `outcome` for that ID gave 1152921504606846700. `insist` did the same with any integer reply. The values of a `TXN` are strings, and were always exact.

**The cause.** node-redis adds up the digits of an integer in a floating-point number.

**The fix.** The client asks node-redis for the digits. It makes a number of a safe integer, and a bigint of any other. To tell those digits from a string, it asks for strings as buffers, and decodes them itself.

**The test.** "an integer reply is exact, however large", in `clients/typescript/test/client.test.ts`.

**Wrong guesses.** None. An error in place of such a reply would have made that outcome unreadable for ever.

**The cost.** A caller may now get a bigint where it got a wrong number. The client's CPU time did not measurably change: about 14 µs for a `TXN`, and 30 µs for an `MGET` of 40 keys.
