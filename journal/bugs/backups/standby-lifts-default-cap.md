# A standby dropped its operator's cap on strangers

The user `default` now gets the lower rate and the lower priority of the two sets of rules.

**Who found it.** An independent model's test of backups.

**How it showed.** After `ACL SETUSER default rate=100 priority=low`, the promoted standby had no cap.

**The cause.** The rules were compared only by what they grant.

**The test.** `the_tighter_caps_hold_whoever_chose_them`, and `tools/defects/standby_lifts_default_cap.py`.
