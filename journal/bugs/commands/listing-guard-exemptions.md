# Five kinds of request got the whole count from every master

A client's name, its library, a script, an ID and `INFO` each got round the rule that one master lists the keys.

**Who found it.** The first two were known limits of the guard. An independent model's review of the code suspected the other three.

**How it showed.** Three masters of 100 keys counted 300 between them for a script. Tests of a session had the name, the library and the ID answered by a second master, and the manual warned of `INFO`.

**The cause.** The guard guessed from a connection's name and library that it had only one master, and knew a listing by the name of the outermost command.

**The fix.** `SCAN 0`, `KEYS` and `DBSIZE` check [their connection's rule](../../decisions/listing-in-cluster-mode.md) as they are compiled, so blocks and scripts need no rule of their own, and `INFO` checks it too. The refusal leaves an ID unused, and a resend of one that has an outcome still gets it from any node. The name and the library [are still open](every-master-by-hand.md).

**The cost.** A script that lists keys on this port needs the name `all-keys`, redis-py or the lowest address.

**The tests** are `tools/defects/every_master_has_all_keys.py` and `only_one_of_a_clients_masters_lists_the_keys`.
