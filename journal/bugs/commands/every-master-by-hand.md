# A program that asked every master by hand counted each key many times

Every master answered a plain redis-py connection. One way to the same count is still open.

**Who found it.** It was a known limit of the guard.

**How it showed.** Three masters of 100 keys counted 300 between them.

**The cause.** redis-py's cluster client was shown one master, so any node answered a connection that named that library. A plain connection sends the same bytes.

**The fix.** The library no longer counts. Only a client named `all-keys` [may list](../../decisions/listing-in-cluster-mode.md).

**What was tried before.** `6d7ae844` let only the lowest address answer, and was [undone](one-lister-for-all.md). A reply of `ASK` [breaks correct programs](../../decisions/listing-in-cluster-mode.md#two-attempts-to-end-the-exemptions).

**The tests** are `tools/defects/every_master_by_hand.py` and `any_node_lists_the_keys_for_a_client_that_has_one_master`.

**The cost.** A job that lists keys through redis-py's cluster client must now take the name, and gets an error that says so.

## What is left

A program can fetch a map without the name, and then give the name to a connection to each master. Each node then sees just what it would from a correct client whose map names that node, and which it must answer, however old the map is. So no node can tell, any more than if a program adds up the answers of every ordinary port.

`tools/defects/all_keys_named_late.py` and `a_program_that_names_its_connections_after_it_has_fetched_a_map_gets_each_key_once` are expected to fail.
