# Redisson's rate limiter jammed after a lull

This bug is open: a script that must release thousands of permits passes the limit on CPU time, and so never releases them.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/limiter_jams_after_lull.py`, a limiter with 6,000 free permits allowed none of ten requests. 3,000 permits are enough, and 2,000 fail now and then.

**The cause,** as read from the code. The script's work grows with the permits that have lapsed, and each failed run leaves them all.

**No fix has been tried.** A costly script could run in slices. Any fixed limit jams the limiter at some rate.

**The test** is the script, which is expected to fail.
