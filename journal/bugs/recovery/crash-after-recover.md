# A crash after a recovery left the shard map without a leader

One crash after `tallyport recover` could leave the shard map's new group with no members, so that no node could join and every shard stayed at one copy.

`tools/defects/crash_after_recover.py` showed it. A recovery always founds the map's group anew, usually on a node that held a replica of the old one.
The cause, the fix and the tests are those of [the same bug in a shard](crash-after-refounding.md). The fix cost nothing.
