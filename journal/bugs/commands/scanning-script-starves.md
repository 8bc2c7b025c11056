# A script that looped over `SCAN` starved

While other clients created keys, a script that scanned many pages before it wrote never finished.

**Who found it.** An independent model's test of the fix for scripts that list keys.

**How it showed.** In `tools/defects/scanning_script_starves.py`, the script got `ERR script waited for too many replies` after two seconds, as on `f4bd482c`.

**The cause.** Each page cost two runs from the top. So one try at 20 pages took 1.5 seconds even with no conflict, and any new key needs a second try, within a reservation that holds writers for half a second. The first guess, that it only reserved too late, was wrong.

**The fix.** Once a script goes on to a second page, each scan fetches three times as many names as it has had, and is cut into the pages that it asks for. The replies of those pages are guessed, so one read proves them all. A guess decides only what is read, as before. If a scan that ran ahead meets a lost shard, the script goes on page by page.
That took a try to 0.25 seconds, but three calls of five still starved, since the second try fetched the names again while the writers' patience ran out. A script now keeps the names of several scans for its next try, which is safe because every read asks for the keys that a scan has missed. All 38 calls then committed, each within half a second.

**The cost.** A script that stops early may have had up to four times its names fetched. If that reaches a lost shard, the script [waits for a moment](scan-waits-for-shard-beyond.md) although it did not need it.

**The tests** are in `tools/simulator/src/scenarios/scripts/scans.rs`. The script's verdict depends on the machine's speed.
