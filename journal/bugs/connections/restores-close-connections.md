# Small RESTOREs of large lists made a node hang up

Commands that compiled to megabytes joined their pipelines unchecked, until the node closed connections to free memory.

**Who found it.** An independent model's test of clients.

**How it showed.** In `tools/defects/restores_close_connections.py`, 300 clients each restore a list of 120,000 elements from 3 KB, and many get no reply.

**The cause.** A command that needs only the time was never compared with the room that its node has for blocks.

**The fix.** It is compared once it has compiled, and gets `OVERLOADED` if it does not fit.

**The test.** The script.

**Wrong guesses.** There were none.

**The cost.** A command that is refused has still been decoded. No format changed.
