# An anchor's new leader never heard of an acknowledged commit

An acknowledged trade blocked its keys on a healthy anchor, if that shard changed leaders just as a participant lost its majority.

`tools/defects/forgotten_commit.py` showed it. The coordinator's word to the anchor had no answer, and was forgotten before the election had ended. The new leader then waited for the lost shard's vote. In two rounds, the record is logged before the client is answered.

It was fixed by [removing parallel commits](../simulator/parallel-commits.md). That entry has the tests, the wrong guess and the cost.
