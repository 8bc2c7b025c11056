"""As shared_hostage.py, but each pipeline has 2,000 INCRs. By promise 4 every key on a shard that kept its
majority must be readable a few seconds later. The writes of a long pipeline share transactions that span shards
(core/redis/src/session/pipeline/batch.rs), since one round of consensus for each makes clients repeat them
(resent_pipeline.py). If the anchor of one was lost, keys on healthy shards were held. It is a race, tried three times."""

from hostages import read_after_increments
from rig import CONTROL, judge

judge(lambda: [read_after_increments(1 if CONTROL else 2000, most_reads=300) for _ in range(3)])
