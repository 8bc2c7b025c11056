# Cluster-mode clients cannot list keys by default

This bug is open: every node refuses `SCAN 0`, `KEYS` and `DBSIZE` from a cluster-mode client with its default settings.

**Who found it.** It is a known limit of the [design](../../decisions/listing-in-cluster-mode.md).

**How it shows.** A connection that names ioredis fetches the map and sends `SCAN 0`. It is told to take the name `all-keys`.

**The cause.** Every master has all keys, and a client that asks one master sends the same bytes as one that asks them all.

**Why it is open.** A client with several masters can be given only an error or [a risk of a wrong answer](../../decisions/listing-in-cluster-mode.md#why-default-settings-cannot-have-an-exact-answer). An attempt to share the keys out [found none](cluster-scan-counts-twice.md).

**The test.** `no_master_refuses_a_listing_from_a_client_with_its_default_settings` is expected to fail.
