# A change to any user refilled every rate

Each user's bucket now outlasts the editions of the users.

**Who found it.** An independent model's test of what the code assumes about the outside.

**How it showed.** 2,974 commands ran where 600 were allowed, beside 25 changes to another user.

**The cause.** The bucket lay with the compiled patterns, which each edition makes anew.

**The test.** `tools/defects/user_edits_refill_rates.py`.
