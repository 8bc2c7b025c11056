# A backup could not be stopped while its bucket was silent

A backup ignored `SIGTERM` for as long as a request to a silent bucket lasted, so a supervisor would kill it before it said which checkpoint was its last.

**How it showed.** With a bucket that answered 503, a stop took about 12 seconds where the manual says 5. That suggested that the time was looked at only between requests.
With a bucket that answered nothing, `s3_silent` found the command still running 20 seconds after the signal.

**The cause.** `object_store` gives each try 30 seconds, and by default goes on trying for three minutes. The store's own loop, which knows of the stop and of the minute after which a backup gives up, ran only after that.

**The fix.** The wait for a request looks at the stop once a second, and drops the request when the time has run out. That is as safe as `kill -9`, since the manifest is replaced only by compare-and-swap.
The library's tries end after a minute. Shorter timeouts alone were not tried, since they would fail large uploads on slow links.

**Also.** S3 answers a conditional upload of a deleted manifest with 404, which the library reports as a failed condition. The command blamed that on another run, and it says that the file has been deleted instead.

[Frozen nodes](stop-among-frozen.md) delayed a stop in the same way.

**The tests.** `s3_silent`, `a_request_that_gets_no_answer_ends_when_the_command_is_stopped` and `a_file_that_was_deleted_is_not_blamed_on_another_run` all failed before the fix.
