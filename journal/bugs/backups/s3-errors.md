# A restore gave up on a busy bucket, and a backup waited for an expired token

A restore died after five seconds of 503s, and a continuous backup retried for ever with a token that had expired.

**The causes.** Only the backup's writes were retried. And `object_store` reports a 400 as a generic error, like a broken connection, which was taken for an outage.

**The fix.** The store itself retries, so every call of every command does. A status from 400 to 499 is final, except 408, 429 and the few codes of S3 that mean "try again". An expired token has its own message.
A restore waits without limit, since a second run begins from nothing. A bucket that has never answered is not waited for, since its address is more likely wrong than down.

**The tests.** `s3_slow_down`, `a_read_outlasts_a_bucket_that_asks_it_to_slow_down` and `an_expired_token_or_another_final_refusal_is_reported_and_not_waited_out` use mocks. Amazon's own service has not been tried.
