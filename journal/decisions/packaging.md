# Packaging

**Conclusion.** One short script packs the binary that has already been built, as a tarball and a Debian package. No flag that matters to speed lives in `.cargo/config.toml`, so `cargo install --git` compiles what `make unprofiled` does. The Helm chart is one StatefulSet.

## The problem

A studio had to compile RocksDB for half an hour and copy four files by hand. Two releases with different disk formats both called themselves 0.1.0. `cargo install --git` worked, but Cargo reads no `.cargo/config.toml` from the repository that it fetches, so RocksDB lost `-msse4.2 -mpclmul`.

## The flags

In RocksDB's sources those flags matter to `util/crc32c.cc`, and to a population count. Tables use XXH3 and there is no write-ahead log, so the CRC is computed only for the manifest and for values of 1 KiB or more, which go to blob files.

| option | why not |
|---|---|
| Document `CXXFLAGS=... cargo install`. | Whoever types the usual command gets the slow CRC, and is not told. |
| Put `rustflags` in the profile. | It needs a nightly Cargo. |
| Patch `librocksdb-sys`. | The repository would carry all of RocksDB. |
| **Compile that one file again in the storage crate's build script.** | Chosen. It relies on the linker taking no member of an archive whose symbols it already has. |

The flags are gone from `.cargo/config.toml`, so every build takes this one route, and a test reads RocksDB's own report that the fast CRC is linked.
On 2 KiB values, the library that one real `cargo install --git` compiled checksums 1.8 GB/s by itself, and 33 GB/s behind the build script's object, with the same results.
That binary made 11,407, 11,486 and 12,460 trades a second, in turn with 10,647, 10,260 and 11,412 for a release build from a checkout a few commits older. Three nodes and the load shared two busy cores, so this shows only that it is no slower.

Cargo cannot be made to optimise for a profile, so `make build` and `make dist` stay [faster](#what-the-profile-gains) than any `cargo install`.

## The package

- **A script over `dpkg-deb`, and not `cargo-deb` or debhelper.** Those want to own the build, and the release build is already the longest stage of the tests. Packing a finished binary takes about 13 s on two busy cores.
- **It never starts or restarts the node.** Debian's habit is to restart on upgrade, and unattended upgrades would then stop a majority at once.
- **The commit is stamped by the last crate's build script,** which watches the reflog. A commit therefore rebuilds only `tallyport-cli`. That is also why `INFO` has the version and not the commit.
- **The unit reads `/etc/tallyport/certs` in place.** `LoadCredential` copies the files once, so a renewal needed a restart. The guide has always left the key readable by root alone, so the unit itself gives the node's group the right to read it, at each start and reload. This came after the run below.

In a virtual machine with Debian 12 and systemd 252, the package installed with `apt-get`, and its unit served a trade over TLS. An upgrade left the same process running, a restart served at once, and a purge stopped the node and kept its files. No older systemd was run.

## The chart

| question | choice | what lost |
|---|---|---|
| How does a node learn its zone? | From the pod's own topology label, which needs Kubernetes 1.35. | A StatefulSet for each zone works everywhere, but three of them roll at the same time, and so stop majorities. An init container needs the right to read nodes. |
| Who runs `init`? | An ordinary job. | A post-install hook runs only after `--wait` has seen the pods ready, and none is ready before `init`. |
| Whom does a pod join? | Always the first three. | With every pod in the list, adding one would restart them all. |
| Where is the evidence kept? | In the host's `/dev/shm`, with a switch for clusters that forbid host paths. | An `emptyDir` makes every new pod a reboot. |

No container engine was at hand, so the image has not been built, and no Dockerfile linter was to be had. The chart was applied to a real API server, controller manager and scheduler (1.34.3, with the gate for topology labels on), with nine machines that existed only as objects.
Six pods went to six machines, two in each zone, and each got its zone's label. The budget allowed one eviction and refused a second. With `hostMounts=false`, the `restricted` standard admitted the pods.
Helm is built from its Go module for the tests, which costs 200 s of CPU once.

## What the profile gains

The training in `scripts/optimize` ran only the workloads, so it never reached pipelines of plain writes, TLS, history or a backup, and the compiler treats such code as cold. It now runs all four. What that addition gains by itself was not measured, since each build took half an hour.

These are both builds of `1c9518f6`, in turn, on a machine that was busy with other work. Each run was `SERVER_CPUS=0-2 CLIENT_CPUS=3 THREADS=1 NODE_FLAGS=--no-pinning scripts/bench peak --async --threads 1 --closed-loop --connections 768 --duration 8 --players 10000`.

| build | commits a second | CPU µs a commit |
|---|---|---|
| `make unprofiled` | 12,455, 14,100 and 13,942 | 155, 138 and 139 |
| `make build` | 14,946, 19,998 and 17,766 | 122, 103 and 114 |
