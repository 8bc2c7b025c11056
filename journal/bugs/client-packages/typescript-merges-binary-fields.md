# TypeScript changed binary values and merged binary fields

The package decoded every reply as UTF-8, and replaced any other bytes.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** `HGETALL` listed one of ten items, and the value `000001c8` was read as `000001efbfbd`.

**The cause.** The package's decoding of values, and node-redis's decoding of a map's names, both lose bytes.

**The fix.** A value that is not UTF-8 is a buffer. A reply in which a map's name has a replacement character is asked for again, with maps as arrays. Such a name becomes a string with lone surrogates, which the package takes back as the same bytes.

**The test.** `typescript_merges_binary_fields` and "bytes that are not text can be read and given back".

**Wrong guesses.** Reading all maps as arrays would have changed the type of every reply that has one. Returning a `Map` only for binary names would have made `Object.entries` list nothing, without an error.

**The cost.** A hash with binary names is read twice.
