# A deleted user published and listened through a paused node

A node that had missed a revocation still sent that user's messages, and gave it messages that were published later.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/deleted_user_keeps_channels.py`, a node is paused for a second while `ACL DELUSER` is acknowledged. When it wakes, the user's message reaches a healthy node, and the user gets a secret.

**The cause.** The fence against nodes with older users let pub/sub through in both directions.

**The fix.** A worker drops the ops of a fenced node, and any round from a node with newer users than its own. A worker that takes up new users withdraws the messages that it has revoked, before it sends their round again.

**The test.** The script, and `a_revoked_message_is_neither_sent_nor_sent_again`.

**Wrong guesses.** The fence alone only delays the message, since its round is sent again under the new edition.

**The cost.** A node that stays behind for over 0.4 s counts as silent, and the subscribers who miss messages are closed. A fenced node still serves its own clients' messages to its own subscribers. No format changed.
