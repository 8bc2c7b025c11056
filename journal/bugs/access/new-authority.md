# A new authority changed the admin's password

Until some user had been edited, each node took the admin's password from its own `admin.hash`, so new certificates changed it one node at a time.

**The cause.** `tallyport certs` makes a password along with each authority, and the table of users stayed empty until its first edit.

**The fix.** A secure node whose table has no admin offers the next edition, with the admin that it goes by, until some node's offer is taken. That happens just after `init`, and at the first start of a cluster from an earlier release.
Having `certs` copy the old hash was the other option. It would help only an operator who remembered to ask for that, and not one with an authority of their own.

**The cost.** A cluster that was secure keeps its admin if it is started without certificates, as one with any edited user always did.

**The test.** `a_new_authority_does_not_change_the_first_admins_password`.
