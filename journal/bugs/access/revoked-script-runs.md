# A queued script ran with revoked rights

A script that waited in a pipeline kept the rights that its user had when it was compiled.

**Who found it.** An independent model's test of rights.

**How it showed.** Ten seconds after a revocation, the user's script read and overwrote a wallet, while the `INCR` behind it got `NOPERM`.

**The cause.** A script carries a copy of its user to its leader. The check that each request gets as it leaves passed the script, and did not renew the copy.

**The fix.** That check gives each script the user's present rights. A script in its session is given them before each further request, so a right that has been granted counts too.

**The test.** `tools/defects/revoked_script_runs.py`, and in the simulator's `scenarios/scripts`, `a_queued_script_loses_and_gains_rights_with_its_user`.

**Wrong guesses.** None.

**The cost.** One pass over the steps of each write.
