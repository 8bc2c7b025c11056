# Exports, and encrypted backups

**Conclusion.** `tallyport export` reads a backup with the code that restores it, and turns about 200 MB of it a second on one core into 255 MB of JSON, in 34 MB of memory.
A backup is encrypted in the format of age, file by file, beneath all of its other code.

## The problem

An audit was one connection's `SCAN` in a snapshot, which any change of leader lost. Two billion keys would have taken from 12 hours to 5 days. A backup already is a snapshot at any moment, costs the cluster nothing to read, and divides by shard.
Named snapshots that followers serve were the other option. They were not built, since they would have to be logged and would hold old versions on every shard for as long as the slowest reader took.

## Exports

| question | choice |
|---|---|
| What is a part? | A range of slots, for `SCAN ... PART` too. A range of shards would change with each split, and a hash of the key would make every part read everything. Slots also keep a player's keys together. |
| What does a part check? | Only its own shards' files, and the small ones that list them. A quarter of a backup took 0.44 s of CPU where the whole took 1.56. |
| A key larger than memory | Its fields come before its head, which alone says what kind they are. They wait in a temporary file beyond 4 MiB, and the line is then written in pieces while other jobs wait. |
| A field whose name is not text | JSON has no such object. A second list of those fields would let a careless script miss them, so the whole value becomes an array of pairs, at which such a script fails. |
| A key that has expired but is not yet deleted | It is exported, with its time. The feed shows its deletion later, and a consumer that follows an export must have it until then. |

One core exported a backup of 173 MB, which had 60,000 players of `peak`, in 0.82 to 0.88 s of CPU with the `timing` build. That includes the pass that checks it. The `quick` build took 1.2 to 1.6 s, 1.7 with twelve seconds of changes to fold in, and 2.5 if it was encrypted.
The profile is flat. A quarter of it decodes pages into owned values, and a tenth writes text. So 300 MB/s needs a reader that borrows from its pages.

## Encryption

| option | verdict |
|---|---|
| The key file as age's passphrase for every file | Not built. Each file would cost a tenth of a second of scrypt, and a continuous backup writes thousands of parts a second. |
| The key file must be an age identity | Not built. People bring the output of `openssl rand`, or a passphrase. |
| A key derived from the file, and AES-GCM in a frame of our own | Not built. It would be faster, but the format would be ours to get right, and no other tool could open it. |
| A random identity for each backup, kept in `key.age` under the passphrase | Chosen. Any file will do as a key, scrypt runs once for each command, and nodes are sent a key that opens only that backup. |

The identity is X25519, which the library deprecates for want of safety against quantum computers. Its public half is never stored, so there is nothing for one to invert. The newer kind would add 1.5 KB to every part, and many parts are smaller than that.
age alone does not say who wrote a file, but only a holder of the public half can write one. The checksum inside each file binds it to its name and its backup.

An encrypted backup is decrypted twice, once to check it and once to read it. That took about a fifth of an export's CPU. age pads each header at random, so a part's place is known only once it has been encrypted, and a pack's name is never used twice.
