# The losers of races are refused in a surge, on idle machines

This bug is open: with 240 coordinators, a surge of races for hot keys falls to a hundredth of its rate of final answers, although its winners go on committing.

**How it shows.** In overload seed 900000100, each prize is raced for by 200 clients, who all write two shared keys as well, and packets take 3 ms. Offered five times its 2,600 answers a second, the cluster gives as few as 20 a second while no machine is a tenth busy. It is still not prompt three seconds after the surge. The seed is an expected failure in `tools/simulator/tests/overload.rs`, where its answers are checked.

**The causes.**

- Winners take turns on the shared keys, which can serve about 24 a second at that distance. The surge brings 65 prizes a second. So a prize is won about two seconds after its race, when nearly all of its losers have been answered `OVERLOADED` and have left. Those refusals are true, but they are not goodput. The commits themselves were 4 to 18 a second in the surge, against 12 to 14 at the best rate of answers.
- About half of the shared keys' turns are wasted. Coordinators disagree about the order of the two keys, since each hears only from a shard that its attempts reach, and forgets the other after three seconds. Their attempts deadlock, and wound each other.
- Clients that resend leave a backlog of prizes that nobody has won, and each of those needs a turn after the surge.

**What was tried.** None of these ended the fall.

- Remembering that a key is hot for as long as attempts that name it wait on other shards.
- Ordering every batch that had waited in an earlier attempt, or every batch that overwrites a key beside a hot one. The surge then kept 35% to 49% of the best rate, against 18%, but the best rate fell by a third, and the worst half second still had only 40 to 80 answers a second.
- Ordering the locks by shard alone, so that all coordinators agree. That halved the best rate.
- Trying the guards of queued racers again each time that their age doubles, admitting the newest first wherever a window is below one request, and believing in a race for three seconds. Alone or together, these kept 13% to 28%, and the worst half second had 10 to 40 answers a second.
- A [grace for wounded attempts](bug-wound-thrashing.md), which was kept for another reason.

**What is left to try.** Under overload the shared keys could serve the newest race first, whose losers are still there to be told. Wound-wait needs the oldest to go first, so that choice would have to be made before an attempt takes any lock.
