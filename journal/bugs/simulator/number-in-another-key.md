# The check of the filtered feed took another key's value for a message

This was a fault of the simulator. In seed 8200228 of `8ef13f52`, the feed seemed to repeat message 276, although only one page ever held it.

**The cause.** The consumer took the first new value in each transaction for a message's number. A transaction that flushed all keys deleted the publishers' keys, so it rightly passed the filter. It also set `flag:{1}` to 276, over four seconds before that message was sent.

**The fix.** The consumer reads only the values of the publishers' keys. That is also stricter, since such a number could have hidden a missing message.
