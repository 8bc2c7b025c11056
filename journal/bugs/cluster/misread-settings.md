# Settings were misread in silence

`Rack1` and `rack1` were two zones, which put a majority of some shards in one rack, and `5M` was five months.

**How it showed.** `misread_settings` spells one rack in three ways, and asks history to be kept for `5M`.

**Zones.** Refusing capitals would stop nodes that run today, and folding the flag would leave the names that older nodes have stored. So placement compares names by their words in lower case, wherever they came from, and the planner then moves replicas apart as it does for any overlap.
Taking two zones for one can only narrow the choice of nodes, so the comparison errs that way. The first fix kept `rack1` and `rack-1` apart, since dropping separators would also join `1-11` and `11-1`. An independent check took that for the same bug, so a separator counts only between two digits, which joins the first pair and not the second. Host names are compared without case too.

**The rest of the kind.** Every flag was read again for a second meaning, and all now go through `shell/cli/src/values.rs`.

| typed | was | is |
|---|---|---|
| `5M` | five months | refused |
| `1 30m` | 130 minutes | refused |
| `--valid-for 6m` | six minutes | refused |
| `--copy-rate 100Mb` | 100 megabytes | refused |
| `--buffer 512` | 512 bytes | refused |
| `--join "a:1, b:2"` | a host called " b" | two hosts |
| `dir = "~/data"` | a directory called `~` | refused |
| a directory with a carriage return or quotes, from a file of variables | another, empty directory | refused |
| `--to s3:/backups` | a local directory | refused |
| an empty `TALLYPORT_NEW_CLUSTER` | a new cluster with an empty name | not given |
| a password file with a byte-order mark | a wrong password | the password |

A bad value in the configuration file is reported with the file's name. A misspelt variable is still ignored, since orchestrators set variables that begin with `TALLYPORT_` for their own ends.

**The tests.** That script, those in `values.rs`, and `zones_that_differ_only_in_case_or_punctuation_are_one`.
