# Five kinds of request got the whole count from every master

A client's name, its library, a script, an ID and `INFO` each got round the rule that one master lists the keys.

**Who found it.** The first two were known limits of the guard. An independent model's review of the code suspected the other three.

**How it showed.** Three masters of 100 keys counted 300 between them for a script. Tests of a session had the name, the library and the ID answered by a second master, and the manual warned of `INFO`.

**The cause.** The guard guessed from a connection's name and library that it had only one master, and knew a listing by the name of the outermost command.

**The fix.** [Only the lowest address answers](../../decisions/listing-in-cluster-mode.md), whoever asks. `SCAN 0`, `KEYS` and `DBSIZE` check that as they are compiled, so blocks and scripts need no rule of their own. The refusal leaves an ID unused, and a resend of one that has an outcome still gets it from any node.

**The cost.** Nobody can list keys on this port while that node is down, or by a map from that time. Commands for slot 0 may take a hop more.

**The tests** are `tools/defects/every_master_has_all_keys.py` and `a_program_that_asks_every_master_by_hand_gets_each_key_once`.
