# The TypeScript client hid a field named `__proto__`

`HGETALL` through the TypeScript client left out a field named `__proto__`, so an inventory could hold an item that its listing did not show.

**How it showed.** Under faults, a program compared the listing of a constant hash with what had been written. One of its three fields was always missing. The same was so in the outcome of a block that held `HGETALL`.

**The cause.** node-redis makes an object of a RESP3 map by assigning to it. An assignment to `__proto__` makes no property, and does nothing at all if its value is a string.

**The fix.** The client asks node-redis for a `Map`, and makes the object with `Object.fromEntries`, which defines each property. Replies have the same shapes as before.

**The test.** "a hash is listed whole, whatever its fields are called", in `clients/typescript/test/client.test.ts`.

**Wrong guesses.** None.

**The cost.** The arrays and maps of each reply are copied once.
