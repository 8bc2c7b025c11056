# A crowd of guards on long strings committed nothing

In a long queue for memory, the newest request now gets every other turn.

**How it showed.** In `tools/defects/guard_crowd.py`, 20 clients committed 344 times a second with guards on strings of 1 MB, and 500 clients committed from none to eleven times a second. A small trade beside them waited for up to 1.8 seconds.

**The cause.** Once [long strings were shed](guard-memory.md), every request had to load its own, and waited for memory in order of arrival. Each had nearly run out of time when its turn came, so the engine read 3 GB a second for attempts that were then given up.

**The fix.** While more than 32 requests wait, the turns go to the oldest and the newest alternately. The oldest is never passed over twice, so nobody starves.

**The test.** `the_newest_request_in_a_long_queue_gets_every_other_turn`.

**Wrong guesses.** It looked as if a request's strings were shed before it could run. They are kept for as long as it loads.

**What remains.** The crowd commits only an eighth to a fifth as often as the few.

**The cost.** The oldest requests in a long queue wait up to twice as long.
