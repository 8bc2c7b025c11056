# `cjson.encode` refused numeric keys from 2^31 up

A table with such a key is now an object, as in Redis.

**Who found it.** An independent model's test of what the code assumes about the outside.

**How it showed.** A table whose keys were times in milliseconds failed with "excessively sparse array".

**The cause.** Redis keeps the highest key in 32 bits, so such a key makes no array there.

**The test.** `tools/defects/cjson_refuses_large_keys.py`.
