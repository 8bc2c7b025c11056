# A pin made a worker spin on an expiry that was refused

A worker could spin while a snapshot was beginning, if an overdue key's lock had a full queue.

**How it showed.** In simulator seed 333200149 at `dffd4bf`, a worker asked for 2,000 turns in a row with no input. It went on serving meanwhile.

**Cause.** A pin waits for overdue keys to be deleted, and hurries the passes over their index. A deletion that is refused as busy makes the pass incomplete, so the pin at once began another.
[An earlier fix](../simulator/first-seeds.md) paused the passes while the batch was full, which is one reason for that refusal. In this seed the reason was that the key's lock had no room for another waiter.

**Fix.** After any such refusal, the index is not read again until one sweep later, however it is hurried.

**Test.** `a_pin_does_not_hurry_an_expiry_that_a_full_queue_refuses` fails without the fix. With the fix applied to `dffd4bf`, the seed passes.

**A wrong guess.** A reading of the code blamed commits that were waiting for room in the log. A replay that printed each refusal showed that there were none.

**Cost.** A pin can take 20 ms longer to begin after each refusal.
